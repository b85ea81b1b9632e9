# A daily file waited behind a deferred backfill whose ages it corrected

**Found by.** The independent test of the fixes of sites.

**Symptom.** A file with 20 withdrawals made a date a default, copied two rows of a deferred batch, and was deferred with it.

**Cause.** No epoch may have the copy of a row without the batch of its original.

**Attempt, reverted.** Ages in a deferred batch were left to the first file after its publication. That published false ages without a warning,
which is worse than a delay that results show under `incomplete`.

**Status.** Open, as a case of [copied rows that defer a file](copied-rows-defer-a-file.md).

**Test.** `DefaultBirthDatesTest.correctsTheAgesOfADeferredBatchInABatchThatRequiresIt` checks the ages.
`fileDoesNotRequireADeferredBatchWhoseAgesItCorrects` shows the wait, and is expected to fail.
