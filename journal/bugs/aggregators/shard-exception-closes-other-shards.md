# An exception in one shard could close the files of the others

**Found by** reading, in the independent test of the write path. It was not seen on a cluster.

**Cause.** A runtime exception left `ShardStore.applyToShards`, which interrupts the concurrent operations. An interrupt closes a
`FileChannel` until the linker restarts.

**Fix.** Such an exception fails its own shard only, as an I/O error does.

**Test.** `ShardTest.runtimeExceptionInOneShardFailsNoOther`.

**Cost.** None.
