# Two empty replicas confirmed writes against a backup of control

**Found by.** A review of the fix in `journal/bugs/restore/site-write-on-control-backup.md`.

**Symptom.** If control's backup had no batch of the site, its two empty replicas confirmed each other. A withdrawal was
`published` as unknown, and the site's backup then brought the record back. A new batch took the place of a lost one, and a policy
change erased a lost denial. Both replicas also reported to the restore, which then finished without their batches.

**Cause.** Such a site looked exactly like a new one.

**Fix.** The site's first start writes `segments/site-initialized`, and then a register in control. Once the register exists, a
replica gets the file only from a backup, from a peer that has it, or with a committed batch. Without it on either replica,
uploads are refused, a policy change counts as unconfirmed, and the restore waits for the site. Creating the file by hand is the
explicit way to start without records. A backup that is copied into a running replica blocks its uploads until a restart, and a log entry
that contradicts control is neither overwritten nor skipped.

A backup of control from before that first start has no register. No replica creates the file while a restore awaits it, but before
`restore begin` nothing at the site or in control differs from a new site. A shuffler knows better: it has seen later entries, and refuses that control.
So a site counts as new only after it has seen the shufflers' lease renewed, which needs no clock and no connection to a shuffler.

**Status.** The set-up now [declares a site new](../../decisions/rollback-witnesses.md#a-new-site), which replaced the wait for the lease. Until then it was open if a shuffler also has an empty or equally old disk, and runs before `restore begin`: all three roles then have the disks of a new network.
A site without batches therefore refuses a file of withdrawals alone, which a new site has no use for. A file with an addition is exactly a new site's first load,
also if it has withdrawals, as a table with deleted rows does. Refusing it would refuse every first load.

**Test.** `SiteRestoreTest.twoEmptyReplicasConfirmNoWriteUntilTheirBackupIsRestored`. `emptyReplicasCommitNoBatchOnAControlFromBeforeTheirFirstStart` has the empty shufflers.

**Cost.** One call to the peer for a site's first batch. A site without batches that loses all disks needs the manual step.
