# No stable leader for 30 to 50 s after a restart of all nodes

**Found by.** The [runs on separate machines](../../decisions/separate-machines.md), where five members and the gateways shared four cores.

**Reproduction.** 10 sites, with the five members and two gateways restarted under `taskset` on one core, and Ratis's log at INFO. Two cores did not show it.

| cause | evidence | fix |
|---|---|---|
| A member that was not ready 15 s after it joined restarted its Raft server. All five did so together, which dropped their TLS connections and their replay | The cold handshakes took 7 s, and the replay of 340 entries 10 s. The replay starts only when the first leader commits, and can have 10,000 entries | `StallTimer`: a new term or an applied entry is progress |
| Every waiting request of every node asked all members, starting again at 12 times a second with each retry | 31 clients took a fifth of a member's CPU time, in the threads that also do handshakes | `ProbePacer`: one round for all requests of a node, down to one a second |

| from the first join to a ready leader | seconds | leaders | restarts | load of the shared machine |
|---|---|---|---|---|
| before | 31, 31, 29 | 3, 4, 4 | 5 in each run | 38, 71, 100 |
| after | 17, 14, 21 | 3, 1, 3 | 0 | 40, 41, 150 |

The runs were not alternated evenly, other work shared that core, and the two fixes were not timed apart. What remains is the cold start itself: a first leader whose followers need over 450 ms for their first append still
steps down. A longer election timeout would slow every failover. Members on their own machines have four times the CPU of that run.

**Wrong guess.** The 10 s between an election and a ready leader looked like a stalled appender, since the leader had logged `INCONSISTENCY` replies. The followers had all entries after 1 s.
