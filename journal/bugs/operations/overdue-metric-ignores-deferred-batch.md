# The alert for overdue batches could not fire for a deferred one

**Found by** the independent test of the operator's procedures: `ruvale_site_overdue_seconds` was 0 while a backfill stayed `committed`.

**Cause.** Control took the time of the first batch after the epoch's watermark, and a deferred batch is below it.

**Fix.** It takes the time of the first batch that the epoch lacks.

**Test.** `ControlStateTest.epochLacksOnlyUnpublishedRowsOfADeferredBatch`.

**Cost.** `epoch_lag_seconds` now also grows while a batch is deferred.

The script that first showed it no longer reaches a deferral: the rule for mixes now publishes its backfill. The independent test of histories
confirmed that, and showed the metric rising with a larger backfill.
