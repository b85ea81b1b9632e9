# Concurrent sharded fits had no common memory limit

**Found by** reading the fix for [a fit's units](fit-units-exhaust-heap.md).

**Cause.** A sharded query returned its memory permit before its Newton steps, although it still held its units and columns. That avoided a deadlock between shards, which `ShardOrder` has excluded since.

**Fix.** The units of all fits on a triple share [one limit](large-fit-waits-after-debit.md). A fit keeps the permit for its uncached columns until it ends. All shards have their permits before the debit, so a query in its Newton steps waits for no other query's memory.

**Test.** `SchedulingTest.unitsOfAllFitsTogetherStayWithinTheirPartOfTheLeastHeap`.

**Cost.** A fit whose uncached columns fill `query_memory_percent` runs alone on its triples until it ends.
