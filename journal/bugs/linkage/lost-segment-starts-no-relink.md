# The loss of both copies of a segment started no relink

**Found by** the independent test of the write path: new epochs named the lost file, and no aggregator became ready.

**Cause.** Only loading an epoch found a loss, and a running holder does not read old segments.

**Fix.** The [shufflers' reports](../restore/returned-files-not-loaded.md) show the loss, and the holder starts the relink.
Loading the epoch again does not confirm a loss: it succeeds while the shufflers have the deleted files mapped. A file that its owner has found corrupt counts as missing.

**Test.** `EpochFailoverTest.leaseHolderNoticesLostFilesAndLoadsThemWhenTheyReturn`.

**Cost.** If both owners of a file are down for `recovery_timeout_seconds`, epochs now wait for a relink or for an
owner.
