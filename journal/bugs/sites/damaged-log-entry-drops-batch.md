# A restored site dropped the batches after a damaged log entry

**Found by.** The independent test of the operator's tools.

**Symptom.** With one flipped bit in the backup's last `log-entry-*`, and replicas that started before `restore begin`, the restore
succeeded, and 20 withdrawn persons counted again.

**Cause.** Before `restore begin`, a backup with any readable entry was not checked for segments that no log names.

**Fix.** Every directory without a batch order of its own is checked. One that receives an upload creates its order first.

**Test.** `SiteRestoreTest`.

**Cost.** A failed upload in a backup has to be moved away by hand, also when control was not restored.
