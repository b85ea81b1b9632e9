# A shuffler with a full disk declared intact files lost

**Found by** the independent test of the core: after it took the lease, all records were relinked and every person id
changed.

**Cause.** Fetching a peer's file needs local space, and any failure of the load counted as a loss.

**Fix.** The load fails instead if its cause is a full disk, or if the node cannot write a file of one byte. The holder
then resigns.

**Test.** `PublishedStateTest`.

**Cost.** None.
