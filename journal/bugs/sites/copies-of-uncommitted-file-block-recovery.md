# Committed files did not recreate lost segments after an interrupted upload

**Found by** the independent test of the separate batches for [copied rows](../epochs/copied-rows-defer-a-file.md). No release has this bug.

**Symptom.** After an interrupted upload and the loss of both replicas' newer segments, ingesting the committed files in their order failed.

**Cause.** The log had a batch of copies that only the interrupted upload could recreate.

**Fix.** The separate batches are reverted. A file and its copies are one segment and one log entry, so they are committed, deferred, published and recreated together.

**Test.** `LostSegmentTest.fileAndItsCopiesOfEarlierRowsAreDeferredAndRecreatedAsOneBatch`, `SharedIdentitiesTest.fileAndItsCopiesOfEarlierRowsAreOneBatch`.

The original reproduction kills the replica at the upload's first log entry, and assumes that the file is uncommitted then. That entry is now the file's own,
so the reproduction's order of commits is wrong. In the actual order, the files recreate all segments.

**Cost.** [Copied rows can defer a file](../epochs/copied-rows-defer-a-file.md) again.
