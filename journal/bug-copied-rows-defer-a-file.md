# Rows that a site corrects by itself can defer a small file

**Found by** the independent test of the fixes for default birth dates and identities.

**Symptom.** The first file of 100 rows after an upgrade made the site store 2,500 earlier rows with a default name again. The batch
was deferred, with its withdrawals, until the site set a mix delay. A file also waits for a deferred batch of which it copies a row
with such a name. Results name the site under `incomplete` meanwhile.

**Cause.** The copies are rows of the file's batch, so they count as its volume, and it requires the batches of their originals.

**State.** Open, and not yet attempted. The fixes that caused it stay, since they replace merged patients and false ages by a delay with a
remedy. The likely fix commits the copies as a batch of their own, which a lost segment's upload must then recreate too.

**Test.** `SharedIdentitiesTest.copiesOfEarlierRowsDoNotMakeASmallFileLargeEnoughToBeDeferred`, expected to fail.
