# `ruvale ingest` waited an hour for a deferred batch, and then failed

**Found by** the review of the known issues.

**Cause.** The command waited for an acknowledgement, which a deferred batch gets only with its epoch.

**Fix.** The site answers as soon as the batch is deferred. The command prints the cause and the command that admits the batch, goes on
with its other files, and exits with 3. Status 0 would tell a script that the next epoch has the batch. The limit of deferred batches
is 1,000 instead of 100, and a batch behind it has the same receipt.

**Test.** `EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing`.

**Cost.** A new exit status.
