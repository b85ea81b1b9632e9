# A repeated `restore finish` waited for the next scheduled epoch

**Found by** the independent test of the operator's tools.

**Symptom.** The first call timed out, and a site uploaded a file. The second then waited for that batch, so all queries were refused until the next day's epoch.

**Cause.** Each call waited for every batch that was committed at its own start.

**Fix.** Control records the batch counts at the end of the collection, and the command waits for those.

**Test.** `RestoreStateTest.restoreAwaitsOnlyTheBatchesOfItsCollection`.

**Cost.** None.
