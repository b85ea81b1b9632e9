# Control reported a lost history that it had

**Found by** the independent test of the core, once, after a simulated power loss.

**Symptom.** A worker was refused with `control_history_lost`, and was unhealthy for a second. No entry was lost.

**Cause.** Followers serve the watches of clients that [cannot reach the leader](control-leader-unreachable.md), so a client can learn of an entry before the leader has
applied it. A read did not wait for that, and took the client's position for proof of a loss.

**Fix.** A read waits until the leader has applied its commit index.

**Test.** `ControlClusterTest.readIncludesAnEntryThatAFollowerAppliedBeforeTheLeader` delays the leader.

**Cost.** A read beside a write can wait a millisecond longer.
