# A restore trusted a replica that had been down

**Found by** the independent test of the operator's tools.

**Symptom.** After `restore finish --without` for some replicas of a site, a project that the site had denied got results. With three
replicas, withdrawn persons were counted again: 120 for 100.

**Cause.** One report sufficed for a site. But a policy can be on one replica and a batch on two, and the reporting one had been down then.

**Fix.** A site is refused until every skipped replica has reported. That now holds for the backup's older epochs too, since a lost denial covers them.
The independent test of this fix showed that a replica which was then removed blocked its site for ever; its removal now counts as its report.

**Tests.** `RestoreStateTest.siteIsRefusedAtEveryEpochUntilItsLastSkippedReplicaHasReported`, `siteIsAdmittedOnceItsSkippedReplicaIsRemoved` and
`RestoredRestrictionsTest.restoreRepeatsCommandsThatWereGivenWhileOnlyControlRan`.

**Cost.** After such a restore, queries of the site wait until the skipped replica is reset and started, empty if need be.
