# An election can store its term at the same time as a vote

**Found by.** Reading the source of Ratis 3.3.0. `ElectionLockTest` then showed it: without the fix, a candidate's term rises while another thread holds the server's lock.

**Cause.** `LeaderElection.askForVotes` synchronizes on an adapter of the server, and not on the server (RATIS-2761). So the
start of an election, which raises the term and stores `raft-meta`, can interleave with a vote request or an append that does the same.

**Effect, by reading.** A request that changes a candidate's term or vote first makes it a follower, which ends its election. So its
vote for itself is never counted, and it does not vote twice while it runs. What can go wrong is the file: one of the two writes
fails, the file is torn, or the older value is written last.

| `raft-meta` afterwards | what covers it | test in `RecoveryTest` |
|---|---|---|
| unreadable | the member keeps its log and moves to a much higher term | `allMembersKeepTheirLogsAfterAVoteOnFullDisks` |
| an older term or vote, beside a current log | no start trusts the file: the member [polls the others](../../decisions/control-recovery.md), and votes only above their terms | `membersWhoseTermFileIsOlderThanTheirLogReuseNoTerm` |

The second case counts as an old disk, of which five members tolerate two.

**Options.**

| option | why not |
|---|---|
| Ratis 3.3.1 | Its `LeaderElection` is identical. It also stores the first configuration, and refuses to start if the supplied one differs before a configuration entry is applied |
| Taking the election's lock in `AppendSequencer` | The adapter is private to each election, and an election can start between reading it and the call |
| A patched copy of `LeaderElection` | 600 lines of a library to maintain, and it depends on the order of the class path |

**Fix.** An election changes nothing before one of its pre-vote requests has returned, and those pass through `RaftMessageFilter`. There `ElectionLock` replaces the
adapter, by reflection, with one that raises the term, steps down and becomes the leader under the server's lock, and only if the election is still the current one. That also closes a window that
the upstream fix leaves: an election thread that pauses after its last check could make a later candidacy the leader. A Ratis without those three fields fails at the first election, in every test.

Remove the class when a release has the fix.
