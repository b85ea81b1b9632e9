# A result over all sites omitted a site without saying so

**Found by** the independent review of the promises, and the independent test of the clients: a CSV export had no warning
although its epoch lacked a large batch.

**Cause.** A site without a batch was only missing from `sites`. `incomplete` covered deferred batches alone, and `MeasureRows`
did not copy its warning into tables.

**Fix.** `incomplete` also names each site of the query that has no batch in the epoch, and every row of a table repeats its warning.

**Tests.** `QueryLifecycleTest.resultNamesOnlySitesThatContributed`,
`EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing`.

**Cost.** While a network has a site without data, each result over all sites has a warning. Naming `sites` avoids it.
