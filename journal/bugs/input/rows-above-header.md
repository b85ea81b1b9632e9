# Rows above the header were skipped

**Found by.** The independent test of the clients.

**Symptom.** Up to 29 records above the header were not stored. The receipt only counted skipped lines.

**Cause.** Every line above the header was taken for a title.

**Fix.** Such a line rejects the file if it has the header's number of cells, one word with a digit as its `record_id`, and
another value.

**Test.** `FormatSettingsTest.rejectsCompleteRowsAboveTheHeader`.

**Cost.** A title of that shape must be removed. A row whose id has no digit, or a space, is still skipped and counted in the note.
