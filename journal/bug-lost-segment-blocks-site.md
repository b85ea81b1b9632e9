# A site whose backup lacked one batch was down for good

**Found by.** A review of the documented limits.

**Symptom.** With both copies of a segment lost, the replicas served nothing, and refused the file that would replace
it.

**Cause.** A replica that was not ready took no upload.

**Fix.** A segment is a function of the file, its format and the earlier rows. A replica that cannot obtain the next
segment parses an upload against those rows, and keeps the result only if it has the committed digest. Epochs and stored
shares therefore stay valid.

**Test.** `SiteTest.uploadRecreatesABatchThatBothReplicasHaveLost`.

**Cost.** It needs the original file, and a release that writes the same bytes for it. Without either, the site stays
down.
