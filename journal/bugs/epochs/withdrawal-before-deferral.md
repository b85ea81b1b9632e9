# A file of withdrawals waited for a backfill that was not yet marked as deferred

**Found by** the independent test of the [fix for withdrawals](lone-withdrawal-stays-counted.md), with the shufflers paused for 2 s.

**Cause.** The file overtook only batches that were already deferred. It required any other with the same withdrawal, and was deferred with it.

**Fix.** Under a schedule it overtakes every unacknowledged batch, except one of withdrawals alone, which may be its own earlier upload.

**Test.** `EpochScheduleTest.withdrawalOvertakesABatchThatMayStillBeDeferred`.

**Cost.** Such a repeated withdrawal is stored twice, and counts as `withdrawn`.

**Completion.** The independent test of the core sent a whole table whose only changes were withdrawals. Its batch stores withdrawals alone, but requires the
batches of its unchanged rows, and so can be deferred. Such a batch is now overtaken too. The same test has this case.
