# An election on full disks made control discard its logs

**Found by** the independent test of control and the ledger.

**Symptom.** After 45 s of full disks with one election, three or four members had quarantined intact logs, and none joined again.

**Cause.** Ratis renames its temporary `raft-meta` even if the write failed, which leaves 0 bytes. The next start took any unknown
failure for corruption.

**Fix.** An unreadable `raft-meta` is reset, and the log stays. A member whose term is below its last entry's then moves ahead by
a random step of at least 2^20. The term of the last entry, as first proposed, is not enough: if a majority forgets a term in
which a leader wrote to a minority, that term could get a second leader.

Storage is quarantined only after two failed starts, each followed by a successful write of 32 MiB. A quarantine with an empty
`raft-meta` is moved back if the member has received no entry since, which repairs a network that release 0.2.0 left in this
state.

**Tests.** `RecoveryTest.allMembersKeepTheirLogsAfterAVoteOnFullDisks` and `logsThatWereQuarantinedForAnEmptyTermFileReturn`.

**Cost.** One more election, and a second start before each quarantine.
