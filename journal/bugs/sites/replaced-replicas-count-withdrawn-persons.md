# Replacement replicas after a restore counted withdrawn persons

**Found by** the independent test of the operator's tools.

**Symptom.** A site that a restore had skipped returned on new replicas, from a backup of `segments/`. Once the old replicas were removed,
queries counted 120 persons for 100 until the next epoch.

**Cause.** The [earlier fix](../restore/restore-trusts-lagging-replica.md) took a removal as the replica's report, and so required only the batches that control had then.

**Fix.** A removal transfers the wait to every replica of the site that has not reported. Each reports after it has committed its lost batches,
and queries need an epoch with those. A site whose remaining replicas have all reported is admitted at once, as before.

**Tests.** `RestoreStateTest.replacementsOfARemovedReplicaAreAwaitedWithTheirBatches`.

**Cost.** The site's queries wait until the new replicas run. Log entries that expire state or advance a restore also name each replica's site.
