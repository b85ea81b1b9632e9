# A Newton fit with a large cohort was debited and never answered

**Found by** the independent test of the fix for [a fit's units](fit-units-exhaust-heap.md). On 936,000 records and workers of 448 MB, every attempt of a model of 9 covariates failed after the debit. 0.2.0 answered it.

**Cause.** That fix limited a fit's units to 60% of the heap beyond 256 MiB. A cohort's size is secret until the debit, so any such limit can strike only afterwards. A refusal by the worst case would refuse the small cohorts of large networks.

**Fix.** The units no longer have to fit. After the capacities open, each batch's size is known. The leader reserves memory for the batches that fit into what other fits have left, without waiting, and tells its triple. The other batches keep only their input columns, which were limited before the debit. Each Newton step evaluates them again, and sums over one pass of units at a time. The sums are exact, so the result has the same bytes. The compactions open what they open in a rerun.

**Tests.** `FitPassProgramTest.recomputedUnitsOfEveryRouteGiveTheTotalsOfRetainedDenseUnits`, `AggregatorTest.fitsWhoseUnitsExceedAFollowersMemoryHaveTheSameOutput`. They replace the test of the removed limit, and an expected failure that required the units' size before the debit.

**Cost.** Units beyond `query_memory_percent` repeat their record circuit and compaction in each step, and their batches are no checkpoints for a rerun.
