# A secondary diagnosis replaced a missing principal one

**Found by** the independent test of the clients.

**Symptom.** `NA|E11.9|NA` had the principal diagnosis E11.9: 220 persons for 20.

**Cause.** Missing entries were skipped, and the first stored code is the principal one.

**Fix.** A cell whose first entry is missing and that has a later code is rejected, with both remedies. The stored form cannot express a missing principal code.

**Test.** `FileFormatsTest.namesLineColumnAndCauseOfInvalidCell`.

**Cost.** A list that starts with its separator, such as `|I50|E11|`, is rejected too: it has both readings.
