# After a restore, a failed first upload kept a new site from starting

**Found by.** A review of `BatchRecovery`; not seen on a cluster.

**Symptom.** By reading: the replica named the upload's segment as a possibly lost batch, and was not ready until it was moved away.

**Cause.** A directory without a batch order counted as a restored backup, and the order began with the first commit.

**Fix.** A replica creates the empty order before it stores an upload's segment.

**Test.** The last step of `SiteRestoreTest.twoEmptyReplicasConfirmNoWriteUntilTheirBackupIsRestored`.

**Cost.** One synced directory entry, once.
