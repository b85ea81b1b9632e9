# `last_batch_at` gave the time of a batch that the epoch lacked

**Found by** reading, in the independent test of the cluster under load.

**Cause.** An epoch's watermark can end with a deferred batch, and the gateway reported the watermark's commit time.

**Fix.** In that case control also records the time of the last batch that the epoch has, and results use it. At an epoch of release
0.2.0 without that time, the site is left out of `last_batch_at`.

**Test.** `LedgerTest.epochWithPartOfABatchIsRefusedExceptInAStoredLogEntry`.

**Cost.** None.
