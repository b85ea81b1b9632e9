# A restore of a site together with control dropped published batches

**Found by.** The independent test of network operations.

**Symptom.** With the documented backups of both, `restore finish` succeeded, and the newest epoch had 60 persons for
45, withdrawn ones included. By reading, a later denial was lost too.

**Cause.** The order and entries of the batches, and the copy of the policy, were outside `segments/`.

**Fix.** `BackupFiles` keeps them in `segments/`, as immutable files, so that a backup that copies only new files is
complete. An upload returns only after its entry is there. If control has ever been restored, a replica without its own
batch order is not ready while a segment is in no log, so an older backup fails closed.

**Test.** `SiteRestoreTest`.

**Cost.** One small synced file for each batch. A failed upload in a backup has to be moved away by hand after a restore
of control.

A later test started the replicas before `restore begin`, which skipped that check. It now always applies to a directory that has
committed segments, but neither an order nor log entries.

That missed a site of which control's backup has no batch, whose segments look like a failed first upload. A replica that
starts with segments, but without an order or a position in control's log, now records that in `segments-restored` until the check
passes. By reading, the scrub also deleted such segments, and now deletes nothing while the log is empty or behind a
log entry in `segments/` (`SegmentScrubTest`).
