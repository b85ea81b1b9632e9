# A leader that reached only the other members stopped the network

**Found by** the independent check of recorded requests under partial partitions.

**Symptom.** Uploads and queries got 503 for as long as the links were down.

**Cause.** Only the leader answered, and it kept its majority.

**Fix.** After 2 s a client lets followers forward its requests, and watches a follower's state. Every 5 s one request tries all
members again. Moving the leadership instead would alternate for ever between two leaders that different clients cannot reach.

**Tests.** `ControlClusterTest.clientThatReachesOnlyFollowersWritesReadsAndWatches`.

**Cost.** None while the leader is reachable.
