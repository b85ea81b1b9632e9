# Different queries had one name in the history

**Found by** the independent test of the console.

**Symptom.** The count template had the same name for three diagnoses.

**Cause.** A summary ended after 80 characters, and omitted `cohort` beside an index condition.

**Fix.** It has both conditions, and up to 240 characters. Queries that differ elsewhere need a `title`.

**Test.** `ConsoleTest.keepsTheQueryIdAndADistinctNameOfEachHistoryEntry`.

**Cost.** None.
