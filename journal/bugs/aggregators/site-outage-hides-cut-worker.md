# After a site's outage, a query no longer avoided a worker that could not reach it

**Found by** reading, in the independent test of epochs.

**Symptom.** With a layout that needs several shards, a query that had waited through an outage could be refused although enough triples reached the site again.

**Cause.** Each attempt added the reporting worker's triple to those to avoid. Once too few were left, the selector avoided none, and the set never shrank.

**Fix.** A failure of an attempt that had to use such a triple starts a new set.

**Test.** `TripleSelectorTest.workerThatCannotReachASiteIsAvoidedAfterAnOutageOfThatSite`.

**Left as it is.** A shard that is too large readmits all excluded triples. That costs time only: more triples are the one way to smaller shards, and the next speed samples exclude a slow one again.
