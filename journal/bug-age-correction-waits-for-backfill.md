# A daily file waited behind a deferred backfill whose ages it corrected

**Found by.** The independent test of the fixes of sites.

**Symptom.** A file with 20 withdrawals made a date a default, copied two rows of a deferred batch, and was deferred with it.

**Cause.** No epoch may have the copy of a row without the batch of its original.

**Fix.** Ages in a deferred batch are corrected by the first file after its publication. Copies for a shared identity still wait, and
over 2,000 copies can still defer their file: both need a batch of their own for the copies.

**Test.** `DefaultBirthDatesTest`.

**Cost.** Such a batch was published with those ages until that file. [Batches of copies](bug-copied-rows-defer-a-file.md) have replaced this fix.
