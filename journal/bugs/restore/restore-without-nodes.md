# Nodes that a restore skipped left wrong counts and lost results

**Found by** the independent test of the operator's tools.

**Symptom.** After `restore finish --without` for a whole site, queries counted persons that it had withdrawn since the backup. A
skipped gateway never returned its results.

**Cause.** Control accepted reports only during the collection, and forgot which sites had sent none.

**Fix.** A skipped node reports after its reset. Control takes its results for the debits that it knows. It refuses new queries of
a site without a report, and then until an epoch has all batches that the site had when it reported.

**Tests.** `RestoreStateTest.skippedSiteIsRefusedUntilAnEpochHasItsLostBatches` and
`skippedGatewayReturnsTheResultsOfRecoveredDebitsLater`.

**Cost.** Queries over all sites wait for a skipped site.
