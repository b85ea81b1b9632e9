# A restarted control member could stay out of the group

**Found by** new tests of control, while looking for a member that once stayed unready for 120 s and a log writer that
once failed after a snapshot.

**Symptom.** A member with a higher term than the leader's never rejoined. Another rejected every snapshot notification until its
watchdog restarted it.

**Cause.** - Each start makes the leader restart that member's appender. Ratis then treats it as a new member, ignores its term
(RATIS-2646), and tells it to install a snapshot. - That snapshot can end before the member's log. Ratis moves its writer back but
keeps the later entries (RATIS-2902), even if they contradict the snapshot. - During a download, Ratis rejects any notification
with a lower index.

**Fix.** The leader adopts a follower's higher term. No snapshot is downloaded while the leader's log starts at 0, and the index
of a notification never falls during a download. A snapshot that ends before the log is loaded by a restart, and a start discards
a log that contradicts its snapshot.

RATIS-2719, a deadlock between closing the log and evicting its cache, is not worked around. It was never seen here.

**Tests.** `RecoveryTest.followerWithAHigherTermRejoinsALiveLeader` and
`memberDiscardsALongerLogThatContradictsItsDownloadedSnapshot`. The notifications have no test of their own:
`leaderWithACorruptLogSegmentRepairsItselfForALaggingFollower` showed the stall.

**Cost.** One election when a member returns with a higher term.
