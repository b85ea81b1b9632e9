# Limits of control and gateways

The review of the documents against the brief listed these limits. None gives a wrong answer or loses confirmed data within the
stated failures. This records why each stays.

| limit | what was considered | why it stays |
|---|---|---|
| A debited query can end without a result: `plan_changed`, `site_declined`, `epoch_expired`, `query_abandoned`, `internal_error` | A refund | Aggregators open noisy capacities directly after the debit, and a gateway can have the output before it stores it. Control cannot know that nothing was seen, so a refund could exceed the budget. Finishing instead would need the old plan, or data that a site has withdrawn from the project. Sending the query again never adds to its debit |
| A site that fails after the debit gives a refusal with `"debited": true` | Debiting later | The brief requires the debit before anything is opened. The inputs are fetched before it, so this needs a second failure, which makes the attempt fetch again |
| While two of five members are down, a third cannot start; a member of three needs both others | Letting a starting member trust its disk | A member cannot tell a crash from an old disk. With two members silent, the two that answer may both lack an entry that the starting one and the silent ones had committed. Robustness comes before availability |
| A query is debited up to 10 s after its `timeout` | Checking the deadline in the debit | The client still waits then, for 20 s, and gets the result |
| Clock errors move deadlines, leases and retention | Logical time | The lease is fenced by a token, so no answer depends on a clock. Retention is a promise in real time, which needs one |
| An empty member can download two snapshots; a lightly loaded gateway refuses a burst early; a lost triple aborts the others' batches | | These cost time or a free refusal, and no answer |
| Ratis 3.3.0 can deadlock between closing its log and evicting its cache (RATIS-2719) | An upgrade | No release has the fix, and it was never seen here. It would stop one member, which the other four tolerate |

## Tests whose workloads had changed with the product

| test | change | outcome of the review |
|---|---|---|
| `ResearcherClientsTest` | the query's timeout rose from 9 to 12 s, and the count of retries got one of slack | The slack was for copies that a starting client repeats. The test now counts idempotency keys, and has the exact bound again. The timeout is the length of its script, and no bound |
| `QueryQueueTest` | a third concurrent query is no longer a background query | The rule changed on purpose, and the test has a case on each side of the new one |
| `MachineTest` | the workers' heap share rose from 25-30% to 30-35% | The range is as narrow as before, and restates a chosen setting |
| `StoredFormatsTest` | `ledger/origin` may have a new modification time | A journal refreshes that time on purpose. The content is still compared |
