# A restore dropped a pin that was given after the backup

**Found by** the independent test of the operator's tools.

**Symptom.** A project had pinned an epoch of the backup. After a restore that followed the retention time, its queries ran on the newest epoch: 80 persons for 60.

**Cause.** Control expires epochs as soon as it starts on the backup, which is before `restore begin`. The recovered pin then named a deleted epoch.

**Fix.** Control keeps the entry of an expired epoch until the next publication. `restore begin` retains those epochs again, so that reset shufflers keep their files,
and no epoch expires while reports are collected. The end of the collection expires those that no recovered pin names.

**Tests.** `RestoreStateTest.recoversALaterPinOfAnEpochThatExpiredOnTheBackup`.

**Cost.** Control stores expired manifests, which have no records, until the next epoch. During the collection, shufflers can report the files of such epochs as missing.
A pin that only skipped nodes have is still lost if its epoch has expired.
