# A site's audit could omit queries after a restore

**Found by** a reading of the restore, during the independent test of the operator's tools.

**Symptom.** `site audit --since` stopped at the first page of 100 queries that were all older, although recent ones followed.

**Cause.** A restore adds queries to the history in the order of the nodes' reports.

**Fix.** A recovered entry has the time of its recovery, and paging ends by that time.

**Test.** `RestoreStateTest.historyTimesNeverRiseTowardsOlderEntriesAfterARestore` checks the order on which the paging relies.

**Cost.** An audit of a period with a restore reads all recovered entries.
