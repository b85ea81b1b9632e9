# An election can store its term at the same time as a vote

**Found by.** Reading the source of Ratis 3.3.0. No run has shown it.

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
| Taking the election's lock in `AppendSequencer` | The adapter is private to each election, and is created by Ratis |

Nothing was changed in the product. Upgrade when a release has the fix.
