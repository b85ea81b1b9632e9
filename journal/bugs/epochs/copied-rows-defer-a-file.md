# Rows that a site corrects by itself can defer a small file

**Found by** the independent test of the fixes for default birth dates and identities.

**Symptom.** The first file of 100 rows after an upgrade made the site store 2,500 earlier rows with a default name again. The batch
was deferred, with its withdrawals, until the site set a mix delay. A file also waits for a deferred batch of which it copies a row
with such a name. Results of later epochs name the site under `incomplete` meanwhile.

**Cause.** The copies are rows of the file's batch, so they count as its volume, and it requires the batches of their originals.

**Status.** Open. The file is durable, its receipt says `deferred`, and a mix delay publishes it. A file of withdrawals alone copies nothing, and is never deferred.

**Attempt, reverted.** The site committed the copies before the file, as batches of their own. The copies depend on the file's rows, but were committed
and published independently of them. That caused [a wrong count](../sites/uncommitted-file-changes-results.md),
[postponed epochs at all sites](copies-of-deferred-file-postpone-epochs.md) and [a failed recovery](../sites/copies-of-uncommitted-file-block-recovery.md), each worse than this bug.

Two parts of the attempt remain. A row is out of date if its own batch's footer says so, and a file that repeats a copied row requires only the original's batch.

The rule that left a deferred batch's ages to a later file also stays removed. The independent test of the core found two bugs in it.
It also skipped batches that were merely unacknowledged, so `ruvale ingest a.csv b.csv` published 32 false ages without a warning. And such a file could not
recreate its lost segment, since the log did not record which batches it had skipped.

| rejected | why |
|---|---|
| a limit on the copies in each file | 1,900 copies beside 100 rows postpone every site's epoch, and 10 copies a day leave 2,500 false ages for 250 days, unmarked |
| the copies after the file | after a crash between the commits, results would have false ages and no `incomplete` |
| copies that do not require their original's batch | an epoch would have a record, through its copy, without the rest of its file |
| copies that do not count as the site's volume | linkers see them as new encodings of one site, which the mix rule exists to limit |
| copies that are never due | 31 copies might never fit beside a small site's files |

**Not tried.** One command of control that commits the file's batch and then a batch of copies that requires it. Results would also have to
name the site under `incomplete` whenever an epoch has the first without the second.

**Test.** In `SharedIdentitiesTest`, `copiesOfEarlierRowsDoNotMakeASmallFileLargeEnoughToBeDeferred` and `fileDoesNotRequireADeferredBatchWhoseRowsItCopies` are expected to fail,
as is `DefaultBirthDatesTest.fileDoesNotRequireADeferredBatchWhoseAgesItCorrects`.
