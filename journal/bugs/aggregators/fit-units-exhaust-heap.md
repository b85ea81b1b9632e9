# A Newton fit ended the workers after its debit

**Found by** the independent test of the circuits' second evaluation. On 936,000 records and workers of 448 MB, a logistic model of 9 covariates ended workers of both triples with `OutOfMemoryError`. 0.2.0 answered it, and failed at 30 covariates.

**Cause.** A fit's units were held four times: for two evaluations, and again as a copy in parts. No limit counted them, and a part's size ignored the memory of the step's circuit.

## Fix

- A batch copies one part at a time, so the units take no more than in 0.2.0. A part has at most the 48 MiB of any other pass.
- [Fewer batches](../sites/batches-exhaust-heap.md) run on a small heap.
- The retained units have a limit, and a fit [computes the others again](large-fit-waits-after-debit.md).

**Tests.** `UnitPlanesTest`, `RedundantCircuitTest.unitsOfAFitWithoutACapacityAreKnownBeforeTheDebit`.

**Cost.** Each Newton step copies the units once for each evaluation.
