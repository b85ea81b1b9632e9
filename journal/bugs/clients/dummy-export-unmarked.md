# An export of dummy data looked real

**Found by** the independent test of the console.

**Symptom.** Only the name of the CSV file differed.

**Cause.** Tables omitted the result's `dummy_data`.

**Fix.** Every row repeats it, in all clients.

**Test.** `QueryOutputTest`, `ConsoleTest.runsAStudyOnDummyDataWithoutADebit`.

**Cost.** Tables of dummy data have one more column than real ones.
