# The loss of a worker ended a paid query as `invalid_query`

**Found by** the independent test of the paths that start at larger sizes.

**Symptom.** A wide query was debited on two triples. One worker died, and the query failed for good with "use fewer values".

**Cause.** The memory limit applied to one shard's uncached bytes. Those grow when a triple is lost or a cache is cold, and
the gateway took the refusal for a property of the query.

**Fix.** The limit now ignores the caches. The refusal is final only before the debit, and only if the attempt had a whole group
of triples. Otherwise the gateway readmits excluded triples, and waits as it does for a missing operator.

**Test.** `ShardedWorkersTest.queryThatFitsOnlyAllTriplesIsNotInvalidWhileTwoAreLost`.

**Cost.** A query that fitted only while other queries kept some of its columns cached is now refused, for free.
