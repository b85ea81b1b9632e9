# DuckDB failed in the oracle's parallel aggregate

**Symptom.** In one of two full test runs, a query of `StudiesTest` ended in the oracle with "Attempted to dereference unique_ptr that is NULL". DuckDB
then invalidated its database, so the 42 later cases failed too. The same query had passed in the other run.

**Cause.** The stack's addresses in DuckDB 2.0.0 resolve to `PartitionedTupleData::Combine` under `RadixPartitionedHashTable::Combine`, where a thread adds its
hash table to those of the others. The machine had a load average over 130. It was not reproduced, so a race is inferred, not shown.

**Change.** The oracle of `CheckedCluster` runs on one thread, which leaves nothing to combine. Its queries and comparisons are the same.

**Still open.** `bench`, `verify` and the evaluations use all cores, and would end with that error, not with a wrong verdict.
