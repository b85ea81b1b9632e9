# An upload during a restore took the place of published batches

**Found by.** The independent test of the operator's tools.

**Symptom.** A replica with an empty disk accepted control's backup and committed a batch at the sequence number of a
published withdrawal. The count was then 63 for 48.

**Cause.** Its peer refused the old control, but still stored the second copy, which is all that a commit needs.

**Fix.** A peer stores a copy only after its own recovery, and if control has all its batches. While a restore collects,
a site answers retries but takes no new upload.

**Test.** `SiteRestoreTest`.

**Cost.** One read of control for each copy, so a replica that cannot reach control stops its site's ingest, as a
stopped one does.
