# A sharded table ended a worker of 1 GB

**Found by** the independent test of the fix for [unequal heaps](../control/leader-heap-exhausts-followers.md). A Cox table of 104 groups on two shards ended up to three workers of 1 GB with `OutOfMemoryError`, also with equal heaps. The rerun on the other triple answered.

**Cause**, by reading and without a heap dump. A batch's weight followed its sent bytes, and a shard's batches are smaller. But a small batch can hold a whole pass of `ParityCounter` too, so more of them ran than the heap held.

**Fix.** On a heap under 3.35 GB, a batch counts as full from fewer bytes: from about a third at 2 GB, and a quarter at 1 GB.

**Test.** `SchedulingTest.smallHeapCountsAShardsSmallerBatchesAsFull`, which checks only the weights. On a cluster, the query then ended no worker in four runs, two of them with equal heaps. The weights remain an estimate of memory, and no bound.

**Cost.** Such a heap runs up to four times fewer small batches at a time.
