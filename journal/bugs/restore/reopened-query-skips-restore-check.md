# A paid query could run again while a skipped replica might hold a denial

**Found by** the independent test of the operator's tools, by reading.

**How it showed.** In a test of control's state, a restore skipped a replica. New queries of its site were refused, but a paid one without a result was reopened.

**Cause.** Reopening checked the site's policy, and not whether that policy might be lost.

**Fix.** It applies the check of new queries. The query stays paid, and is reopened for free after the report if its epoch is still retained.

**Test.** `RestoreStateTest.paidQueryIsNotReopenedWhileASkippedReplicaMayHaveADenial`.

**Cost.** Such a query waits for the replica, and its epoch can expire meanwhile.

**Still open** for a query that is paid and open in the backup; found by reading, and shown only in control's state. A gateway adopts it without that check, and the workers apply control's policy, which lacks the denial.
The site's other replica serves it if it lacks the denial too, and cached shares need no replica. The site had allowed the query at its debit, and the budget is not exceeded.
But the HTTP API's reference says that such a query fails as `site_declined`, so this is a bug. No fix was tried.
`RestoreStateTest.openPaidQueryIsNotAdoptedWhileASkippedReplicaMayHaveADenial` is expected to fail.
