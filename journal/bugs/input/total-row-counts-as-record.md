# A row of totals could count as a record

**Found by** the independent test of the clients, in a dry run.

**Symptom.** A last row labelled `Summe` or `Total (2 rows)` became one more person, with the sum as its values.

**Cause.** Only six exact English labels were rejected.

**Fix.** The German labels are rejected too, and each label with a count or a remark in parentheses, and the row count that SQL clients print. A label in another language is a valid `record_id`, and still passes.

**Test.** `FileFormatsTest.rejectsARowOfTotals`; `rejectsARowOfTotalsInAnotherLanguage` is expected to fail.

**Cost.** None.
