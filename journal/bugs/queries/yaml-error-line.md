# A tab was reported on the line before it

**Found by** the independent test of the console.

**Symptom.** The editor marked line 7 for a tab on line 8.

**Cause.** Jackson reports the position of the last valid token.

**Fix.** A scanner's error uses the scanner's own position.

**Test.** `ConsoleTest.marksAnInvalidLineAndRefusesAQueryAboveTheBudget`.

**Cost.** None.
