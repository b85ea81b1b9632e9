# A result stood unmarked under a text of another epoch

**Found by** the independent test of the console.

**Symptom.** After "Run on epoch 3", the editor still said `epoch: 2`.

**Cause.** The console compared only texts.

**Fix.** It also compares the result's epoch with that of the text's dry run, and marks a difference.

**Test.** `ConsoleTest.keepsTheEpochOfAFreeRunAndOfAHistoryEntryUnderAPin`.

**Cost.** None.
