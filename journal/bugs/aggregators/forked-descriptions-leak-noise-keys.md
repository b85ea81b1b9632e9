# Forked descriptions gave one operator all three noise keys

**Found by** a second reading of the committees' code. One description retires a and admits e with share index 0, so e gets the keys 0 and 2. A fork retires d and gives e index 2, and a worker with it wraps key 1 to e.

**Cause.** A worker wrapped by its own description alone. The comparison with control ran in a listener, concurrently, and ignored operators that control had not recorded.

**Fix.** The [two rules](../../../docs/design/committees.md#share-indexes). The comparison with `network/order` alone would not do: a restore of control rolls back both the order and the register. So a worker's file now keeps every entry that it has seen.
Standby shares need no change, since their seeds depend on the ordered names of the operators.

**Also.** In a committee with a substitute, one key has a single holder, and its replay read the same bytes. A flipped bit gave other noise for the life of the process, and could be wrapped to a new operator. Each read of a stored secret now verifies a checksum.

**Tests.** `NoiseKeyStoreTest`, `BatchEvaluationTest.sharingsOfForkedDescriptionsHaveNoShareInCommon`.
