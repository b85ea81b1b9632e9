# A file was `published` while its unchanged rows were not

**Found by** the independent review of the promises; a recorded history then had four such files.

**Cause.** A site stores only the rows that differ from its committed batches, the deferred ones included. The file's own batch
overtook the deferred batch that held its other rows. A file without changes took the status of the last batch alone.

**Fix.** A batch lists the unpublished batches that store one of its unchanged rows (`required_sequences`). If one is deferred, so
is the batch, and no epoch takes it first. A file without changes has no entry in control, so it counts as deferred while any earlier batch is.
Batches of release 0.2.0 have no such list.

**Tests.** `EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing`,
`BatchSelectionTest.batchIsNeverTakenWithoutOneThatItRequires`.

**Cost.** A site that sends its whole table each day waits with all of it behind a backfill. Control and the shufflers learn
which unpublished batches a file overlaps.
