# Another cluster took the ports of `cluster init`

**Found by** about 1 of 80 starts of the independent tests, which ran side by side.

**Symptom.** `cluster start` failed, because another cluster was listening on its ports.

**Cause.** The guard sockets of the chosen ports closed when `cluster init` ended, before the nodes bound them.

**Fix.** `cluster init` also links its port groups to the cluster's directory, in the temporary directory. Later allocations take such a group only if no other is free, so a stopped cluster keeps its ports too.

**Tests.** `PortAllocatorTest`.

**Cost.** A symbolic link for each 128 ports. Another user's clusters are not seen.
