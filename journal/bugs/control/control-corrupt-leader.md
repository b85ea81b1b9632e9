# One flipped bit on control's leader was never repaired

**Found by** the independent test of control and the ledger.

**Symptom.** A healthy follower installed the leader's corrupt snapshot and quarantined its own disk, 38 times in 120 s. A corrupt
table made results unreadable while the leader stayed ready.

**Cause.** Files were verified only at a start, and a download not at all.

**Fix.** A download is opened and verified before it is installed. If that fails, both members verify their own snapshots. A
failed verification, an hourly one included, or a failed read of the state or of a log segment restarts the member, whose start
replaces the storage. It waits until enough others answer for it to rejoin empty. Refusals no longer show a path.

**Tests.** `RecoveryTest.leaderWithACorruptSnapshotRepairsItselfAndItsFollowerKeepsItsDisk`,
`leaderWithACorruptLogSegmentRepairsItselfForALaggingFollower` and `memberRepairsItselfAfterAReadOfACorruptTable`.

**Cost.** Each member reads its snapshot once an hour, and once more after a download.
