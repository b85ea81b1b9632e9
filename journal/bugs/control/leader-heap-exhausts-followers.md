# A larger heap at the first operator ended the other operators' workers

**Found by** the independent test of the fix for [large tables](../sites/batches-exhaust-heap.md). With 4 GB at the first operator and 1 GB at the others, a Cox table of 104 groups ended three workers with `OutOfMemoryError`, after its debit.

**Cause.** The leader schedules its triple, and took every limit from its own heap: the batches in flight, the running queries' columns, and the largest query.

**Fix.** Each follower sends its heap size as a session's first message, and the leader applies all limits to the smallest of the three.

**Tests.** `SchedulingTest.limitsFollowTheLeastHeapOfTheTriple`, `AggregatorTest.fitsWhoseUnitsExceedAFollowersMemoryHaveTheSameOutput`.

**Cost.** The leader waits for one more message, half a round trip at most. A triple with unequal heaps runs as much as its smallest allows, and refuses a query, for free, that only the first worker could hold.
