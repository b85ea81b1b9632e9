# An explicit encoding of plans

**Problem.** The plan's digest seeds the noise and is what a debit pays for. It hashed records by reflection, with their class names, and
expressions with the ordinal of their operator. A rename or a reordered enum thus ended every open paid query; two records
already needed their former names as tags. It also skipped null components, and left out `maxPersonCount`. And nothing in it changed
when a circuit or a sampler did, although an equal digest must open equal values.

| option | for | against |
|---|---|---|
| reflection, with an annotation for each tag | no field can be forgotten | a reordered component still changes the digest, silently |
| protobuf messages | a known format | a second copy of every record, and its serialization is not canonical by contract |
| **an encoder that names each field** | 200 lines that an auditor can read | a field can be forgotten |

The last one's risk is removed by a test that builds plans by reflection, changes each leaf in turn, and requires distinct digests.
The pinned digests are of those samples and not of compiled queries, so that a change of the compiler needs no new pin: it changes the plan, and so the digest.

Operators got explicit numbers that equal their former ordinals. The digest of an expression orders commutative operands, and so decides the
text of a column, under which workers store standby shares.

**An open query after an upgrade.** Keeping the old engine would let it finish, but means two engines to audit. Running it on the new engine
would open a second noisy value for one debit. So it ends with `plan_changed`: the gateway, the sites and the workers each compile it again and
compare the digest. `UnfinishedClusterTest` expected its open count to finish; it now expects that end, twice, without a second debit.
