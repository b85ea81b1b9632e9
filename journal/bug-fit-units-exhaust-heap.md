# A Newton fit ended the workers after its debit

**Found by** the independent test of the circuits' second evaluation. On 936,000 records and workers of 448 MB, a logistic model of 9 covariates ended workers of both triples with `OutOfMemoryError`. 0.2.0 answered it, and failed at 30 covariates.

**Cause.** A fit's units were held four times: for two evaluations, and again as a copy in parts. No limit counted them, and a part's size ignored the memory of the step's circuit.

## Fix

- A batch copies one part at a time, so the units take no more than in 0.2.0. A part has at most the 48 MiB of any other pass.
- The units of the whole shard count when a query is admitted. Without shards, the retained ones count until the fit ends.
- `UnitMemory` limits them to 60% of the heap beyond 256 MiB. Units of chunks without a capacity are checked before the debit, and all are counted as their batches finish.
- [Fewer batches](bug-batches-exhaust-heap.md) run on a small heap.

With a limit of 60% of the whole heap, 9 covariates were answered at 448 MB, but 30 still ended workers. The 256 MiB were then reserved, from a class histogram; with that reserve, the independent test of this fix saw the fit of 9 covariates debited and not answered at 448 MB, which is below the documented minimum of 2 GB.

## Still open

A cohort's size is secret until the debit. A refusal by the worst case would refuse small cohorts of large networks, which 0.2.0 answered. So a fit whose cohort turns out too large is debited, and waits for more shards or a larger heap.

A query with several shards returns its memory permit before the Newton steps, since holding it could deadlock. Several such fits near the limit can together still exhaust a heap; this follows from the code, and has no test.

**Tests.** `UnitMemoryTest`, `UnitPlanesTest`, `RedundantCircuitTest.unitsOfAFitWithoutACapacityAreKnownBeforeTheDebit`, and its counterpart with a capacity, which is expected to fail.

**Cost.** Each Newton step copies the units once for each evaluation. A fit whose units may fill `query_memory_percent` runs alone on its triple.
