# A hung disk on one shuffler or linker stopped all epochs

**Found by** the independent test of the core, which froze one node's file system.

**Cause.** The node still answered pings and renewed its lease, and calls to it time out only after 5 or 10 minutes.

**Fix.** Shufflers and linkers sync a probe file every 2 seconds. Once a write has hung for 30 seconds, the node has the
error `disk_stalled`, so its peers treat it as down, and it lets the lease expire. A shorter limit could mistake the
write-back of an initial load for a fault.

**Test.** `DiskProbeTest`. No test of the suite freezes a file system.

**Cost.** Epochs wait for up to about 40 seconds first.
