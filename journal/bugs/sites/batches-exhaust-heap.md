# A large table ended the workers after its debit

**Found by** the independent test of the circuits' second evaluation. A Cox table of 104 groups on 400,000 persons ended workers of 1 GB with `OutOfMemoryError`, in both triples. 0.2.0 answered it.

**Cause.** A triple ran twelve full batches on any heap, and each holds about 100 MB. Ten were inside `ParityCounter` at once.

**Fix.** On a heap under 3.35 GB, a batch weighs more in the scheduler's window, so that the batches hold about 36% of the heap. Small batches keep their weight. [The smallest heap](../control/leader-heap-exhausts-followers.md) of the triple decides.

**Test.** `SchedulingTest.smallHeapRunsFewerFullBatches`. On a cluster with 1 GB, the query ended five workers before the fix, and was answered after it.

**Cost.** A heap of 2 GB runs 7 full batches at a time, and one of 1 GB runs 3. That query took 43 s on newly started workers and a machine with a load near 100; 0.2.0 took 4 s on warm ones.
