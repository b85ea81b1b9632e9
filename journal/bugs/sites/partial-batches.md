# Results counted a random part of a deferred batch

**Found by** the independent review of the promises, then reproduced on a cluster: a backfill of 6,000 persons was
counted as 2,197 and, one epoch later, as 3,461. A late first load would have stayed so for about three years.

**Cause.** By design, each epoch took as many rows of a deferred batch as the rule for mixes allowed, and the result
only had a warning. The brief allows a complete result or a refusal.

**Fix.** An epoch has a deferred batch whole or not at all (`BatchSelection`). The code that cut batches into parts is
gone, with the estimate `expected_by` and the order that put a batch's withdrawals first.

| option | why not, or why |
|---|---|
| mix the parts, but hide them from layouts | a hidden record can join two visible ones, so clusters would need two views of the linkers' state |
| strict order: later batches wait behind a deferred one | the smallest change, but a patient's withdrawal would wait for the site's consent to a disclosure |
| whole batches, only where a mix has room | a mix has 15% of room, so not even one missed daily file would ever get in |
| **whole batches; ordinary ones are due** | a backlog of daily files postpones the epoch until it fits, and a backfill postpones nothing |

An epoch that release 0.2.0 stored with part of a batch stays readable, and its stored results keep their bytes. The rest
of the batch is one deferred batch. Control refuses a new query that needs the site at such an epoch. The gateway asks for
that check in the request, because a stored log entry must keep its effect when it is replayed.

**Tests.** `EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing`, `BatchSelectionTest`,
`LedgerTest.epochWithPartOfABatchIsRefusedExceptInAStoredLogEntry`. `ruvale verify` now reports an epoch with part of a batch
(`HistoryCheckerTest.detectsAnEpochWithPartOfABatch`).

**Cost.** A backfill, a late first load or a monthly file of over 2,000 rows no longer advances by itself: unless other sites
send as much, it waits for its site's mix delay, and the linkers then learn its site. Its own withdrawals wait with it.
A backlog lengthens postponements: the simulated year has 41 epochs and a mean wait of 4.6 days, against 47 and 3.8.
