# A hung disk on control's leader stopped the network

**Found by** the independent test of the core, with a frozen file system.

**Symptom.** No upload or query was answered, and no other member took over.

**Cause.** Ratis commits only what the leader itself has flushed, but goes on sending heartbeats.

**Fix.** A leader whose log has unflushed entries and no flush for 5 s sends nothing more. Stepping down or restarting would need the disk.

**Test.** `RecoveryTest.leaderWhoseDiskHangsIsReplacedAndRejoins`.

**Cost.** A flush that takes longer than 5 s causes an election.
