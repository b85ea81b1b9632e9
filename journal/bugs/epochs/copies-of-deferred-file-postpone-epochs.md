# The copies of a deferred file postponed every site's epochs

**Found by** the independent test of the separate batches for [copied rows](copied-rows-defer-a-file.md). No release has this bug.

**Symptom.** A deferred backfill made a name a default, and the site copied 1,900 earlier rows. None of another site's next 8 daily files was published.

**Cause.** The batch of copies did not require the file's batch. With at most 2,000 rows it was acknowledged, and then singled out its site in every mix.

**Fix.** The separate batches are reverted. A file and its copies are one segment and one log entry, so they are committed, deferred, published and recreated together.

**Test.** `LostSegmentTest.fileAndItsCopiesOfEarlierRowsAreDeferredAndRecreatedAsOneBatch`, `SharedIdentitiesTest.fileAndItsCopiesOfEarlierRowsAreOneBatch`.

**Cost.** [Copied rows can defer a file](copied-rows-defer-a-file.md) again.
