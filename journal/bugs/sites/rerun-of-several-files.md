# The rerun of `ingest` with several files was refused

**Found by.** The independent test of the clients.

**Symptom.** If Tuesday's file corrected a record of Monday's, the rerun stopped at Monday with `idempotency_key_required`, whose
advice would have undone Tuesday. A dry run answered `valid`.

**Cause.** The site sees one file, and cannot tell its retry from a reversal. A dry run did not look for an earlier upload.

**Fix.** The refusal lists the batches that changed the file's records, and a dry run gives a retry's batch id or the refusal. If all
those batches are later files of the command, applying the files again would give the stored records, so the command reports the first
receipt. It never sends a key. A file that the site now reads differently is still refused, so that its corrections are not skipped.

**Test.** `SiteTest.rerunOfSeveralFilesIsARetry`.

**Cost.** Such a rerun sends the later files twice. The dry run of a retry has the first upload's counts, as the real one does.
