# A gateway whose clock was ahead shortened the queries that it adopted

**Found by** reading the gateway for comparisons of two nodes' clocks.

**Cause.** An adopted query's remaining time was control's deadline minus the gateway's time. With a clock that was a minute ahead, a query without a debit had 2 s, and was then refused for free.

**Fix.** The remaining time starts at the adoption's time in the ledger. The delay between adoptions already used control's time.

**Test.** `QueryRunnerTest`. **Cost.** None.
