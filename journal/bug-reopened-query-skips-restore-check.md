# A paid query could run again while a skipped replica might hold a denial

**Found by** the independent test of the operator's tools, by reading.

**How it showed.** In a test of control's state, a restore skipped a replica. New queries of its site were refused, but a paid one without a result was reopened.

**Cause.** Reopening checked the site's policy, and not whether that policy might be lost.

**Fix.** It applies the check of new queries. The query stays paid, and is reopened for free after the report if its epoch is still retained.

**Test.** `RestoreStateTest.paidQueryIsNotReopenedWhileASkippedReplicaMayHaveADenial`.

**Cost.** Such a query waits for the replica, and its epoch can expire meanwhile.
