# An uncommitted file changed published results

**Found by** the independent test of the separate batches for [copied rows](../epochs/copied-rows-defer-a-file.md). No release has this bug.

**Symptom.** A file ended a default name, and its replica was killed during the upload. The next epoch had no row of the file and no `incomplete`,
but counted 21 persons instead of 40.

**Cause.** The site committed the copies of earlier rows, which assume the file's rows, before it committed the file.

**Fix.** The separate batches are reverted. A file and its copies are one segment and one log entry, so they are committed, deferred, published and recreated together.

**Test.** `LostSegmentTest.fileAndItsCopiesOfEarlierRowsAreDeferredAndRecreatedAsOneBatch`, `SharedIdentitiesTest.fileAndItsCopiesOfEarlierRowsAreOneBatch`.

**Cost.** [Copied rows can defer a file](../epochs/copied-rows-defer-a-file.md) again.
