# After a restore, a published batch was deferred again

**Found by** the independent test of the operator's procedures: `restore finish` timed out, and the next epoch counted
225 of 3,000 persons.

**Cause.** Recovered batches were judged by the rule for mixes as if they were new.

**Fix.** The [restore's floor](restore-publishes-epoch-without-batches.md) has every recovered batch, and the relink
applies no rule to them.

**Test.** `LinkageRegistersTest` and `RestoreTest` cover the floor.

**Cost.** Nothing that survives a restore says which batches had been published. So the relink also takes those that
were still postponed or deferred, without their site's consent. It shuffles them among all records under a new salt,
which hides a small batch, but not a first load: see the relink in the threat model's late first loads.
