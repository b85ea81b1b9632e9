# An empty linker was ready before it had its shards

**Found by** the independent test of the operator's procedures: replacing the linkers in turn, each after `/health` 200,
lost both copies of shards.

**Cause.** A linker was ready once it had read its own disk.

**Fix.** A linker that starts empty while a peer has shards reports the error `shards_missing`, until the lease holder
finds nothing left to copy to it. Shufflers still use it meanwhile, since they start those copies. Asking the peers
keeps a new or restored network from waiting for a lease holder.

**Test.** `EpochFailoverTest.linkersThatAreReplacedOnceReadyLoseNoShard`.

**Cost.** Replacing a linker needs a running shuffler.
