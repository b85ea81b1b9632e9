# A test of the shard size limit failed in a third of all layouts

**Found by** a run of the full suite.

**Symptom.** `ShardedWorkersTest.queryThatFitsOnlyAllTriplesIsNotInvalidWhileTwoAreLost` sometimes got `invalid_query` with all
three triples up.

**Cause.** The test assumed that a shard has at most 37% of the layout. Its layout has 35 chunks of 116,160 slots in all, and the
largest, 64 persons of 256 slots, has 14% of them. A segment's digest sets the key of its first slice. In a measured run the shards had
38,080, 32,064 and 46,016 slots, in 11, 12 and 12 chunks. Computed for all 256 first keys, shard 0 has 29,696 to 47,424 slots.
A query of 25 columns fits 42,949, so the worker was right to refuse it for 86 of the 256 keys.

The search also showed a fault in the product. To decide whether such a refusal is final, the gateway read the triples' halving counts
after the attempt. If a slow triple had recovered meanwhile, a query that fits equal shards was refused as `invalid_query`, for free.

**Fix.** The gateway decides by the attempt's own halving counts. The test's query has 20 columns, which fit 53,687 slots: more than
shard 0 has for any key, and less than half of the layout, so one triple never suffices. `docs/design/scheduling.md` states the skew. It is
small at the default `batch_slot_count`, where a layout that needs two shards has over 30 chunks of similar size.

**Test.** `TripleSelectorTest.attemptWithAHalvedShardIsNotWholeAfterItsTripleHasRecovered`. With 20 columns two triples suffice in some
layouts; `TripleSelectorTest.groupIsWholeOnlyWithAllOfItsTriples` covers the loss of a single triple.

**Cost.** None.
