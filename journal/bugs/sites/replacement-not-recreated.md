# The file of a replacement did not recreate its lost segment

**Found by** the independent tests of the clients and of epochs.

**Symptom.** Both replicas lost the segment of a `--replace-lost-batch` file. The same command then failed with "has not caught up". Only the command without the option recreated it.

**Cause.** A replacement's retry read its receipt from the segment, and so waited for the rows that were missing.

**Fix.** If the missing batch is that replacement, the upload recreates it, as any other does.

**Test.** `LostSegmentTest.siteReplacesItsRecordsAndResultsNameTheLossUntilItIsMadeUp`.

**Cost.** None.
