# A site whose backup lacked one batch was down for good

**Found by.** A review of the documented limits.

**Symptom.** With both copies of a segment lost, the replicas served nothing, and refused the file that would replace
it.

**Cause.** A replica that was not ready took no upload.

**Fix.** A segment is a function of the file, its format and the earlier rows. A replica that cannot obtain the next
segment parses an upload against those rows, and keeps the result only if it has the committed digest. Epochs and stored
shares therefore stay valid.

**Test.** `SiteTest.uploadRecreatesABatchThatBothReplicasHaveLost`.

**Without the file**, or a release that writes the same bytes for it, `--replace-lost-batch` commits one file as all the site's records.
Skipping only the lost batch was rejected: the records that it withdrew would be live again, and its corrections undone. The entry's
`discarded_row_count` makes the earlier rows empty withdrawals at the site, forces a relink, and changes the id of the standby layout.
Control and the workers refuse the site at earlier epochs, whose values no longer exist. `lost_record_count` puts it under `incomplete`.
`LostSegmentTest` runs this under a schedule, with cached columns and standby shares, and then restores control from before the loss.

**Cost.** A relink of the network, during which queries of the site are refused. The loss is estimated from counts, so withdrawn records count
as lost, and new ones as recovered. It still takes the site's key and two running replicas: no other party may void a site's records.
