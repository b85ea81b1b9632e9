# Rows that a site corrects by itself can defer a small file

**Found by** the independent test of the fixes for default birth dates and identities.

**Symptom.** The first file of 100 rows after an upgrade made the site store 2,500 earlier rows with a default name again. The batch
was deferred, with its withdrawals, until the site set a mix delay. A file also waits for a deferred batch of which it copies a row
with such a name. Results name the site under `incomplete` meanwhile.

**Cause.** The copies are rows of the file's batch, so they count as its volume, and it requires the batches of their originals.

**Fix.** Under a schedule the site commits the copies first, as batches of their own (`CopyBatch`): one for the rows of batches that are or may
be deferred, and one for the rest. The file is then compared with the log again and has nothing left to copy. The copies are ordinary batches to
the shuffler, so the rule for mixes is unchanged. Whether a row is out of date now depends on its own batch's footer, not on the
previous batch's, so a crash between the commits leaves nothing that the next upload does not repair. A file that repeats a copied row requires only
the original's batch. The same upload recreates a lost segment of copies.

This removed the rule that left a deferred batch's ages to a later file. The independent test of the core found two more bugs in that rule.
It also skipped batches that were merely unacknowledged, so `ruvale ingest a.csv b.csv` published 32 false ages without a warning. And such a file could not
recreate its lost segment, since the log did not record which batches it had skipped.

| rejected | why |
|---|---|
| a limit on the copies in each file | 1,900 copies beside 100 rows postpone every site's epoch, and 10 copies a day leave 2,500 false ages for 250 days, unmarked |
| the copies after the file | a retry of the committed file would have to commit them too |
| copies that are never due | 31 copies might never fit beside a small site's files |

**Test.** `LostSegmentTest.fileDoesNotWaitForItsCopiesOfEarlierRowsAndRecreatesTheirSegment`, `SharedIdentitiesTest`, `DefaultBirthDatesTest`.

**Cost.** Up to two more batches, and recounts, for such an upload. Over 2,000 copies can still need the site's mix delay: the linkers recognize their
tokens, so they single out the site like any other corrections. Results name the site under `incomplete` until then. Copies that are acknowledged
count as the site's volume, so they can postpone an epoch or make a file of over 2,000 rows due, as another file of their size would.
