# A lease holder that lost some links stopped all ingest

**Found by** the independent test of the cluster under load, which cut the holder off from the sites, or from the
linkers.

**Cause.** Waiting for a node was no failure, so the holder kept its lease.

**Fix.** It resigns once another shuffler, which also reaches control, has for 8 seconds reached a node that holds up
its work. If nobody reaches the node, it stays, so a site's outage moves no lease.

**Test.** `EpochFailoverTest.leaseHolderThatCannotReachASiteHandsOver`.

**Cost.** If each shuffler lacks another link, the lease alternates while batches wait, and each change discards a
running relink.
