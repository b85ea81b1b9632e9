# The history checker reported a batch with age corrections as partial

**Found by** the independent test of the core, by reading.

**Symptom.** Once a site corrected an earlier age, `ruvale verify` reported each later epoch as "no sequence of whole batches", and looked for planted identities in the wrong rows.

**Cause.** It took a batch's size from its file, but the site adds its corrections to the batch.

**Fix.** A batch's size includes the corrections that the site's row order lists for it. The oracle verifies each of those against the files.

**Test.** `HistoryCheckerTest.countsAgeCorrectionsAsRowsOfTheirBatch`.

**Cost.** None.
