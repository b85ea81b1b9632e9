# A restore that lost an epoch expires the backup's epochs early

**Found by** the independent test of the operator's tools, by reading.

**How it shows.** After the first epoch that follows such a restore, a query of an unpinned epoch of the backup is refused for free as `epoch_expired`, also inside its retention time.
Stored results and pinned epochs are not affected.

**Cause.** The retention window has no gap, so it starts after the numbers of the lost epochs.

**Still open; no fix was coded.** An epoch's retention starts at its successor's publication, whose time no journal has. Counting from the restore instead would keep
the backup's last epoch queryable for longer than `epoch_retention_seconds` after a published withdrawal, which is worse. A fix needs that time in the journals, and a window with gaps.

**Test.** `RestoreStateTest.epochOfTheBackupIsRetainedAfterARestoreThatLostALaterOne` is expected to fail.
