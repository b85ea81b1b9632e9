# A skipped node's grant reopened an exhausted budget

**Found by** the independent test of the operator's tools, by reading.

**Symptom.** A project was exhausted after a restore. A skipped node then reported an earlier grant that only it had, and the project could spend it.

**Cause.** The exhaustion covered the grant, but only the end of the collection charged such an amount.

**Fix.** A late copy of a project is charged at once.

**Tests.** `RestoreStateTest.lateGrantDoesNotReopenABudgetThatWasExhaustedAfterTheRestore`.

**Cost.** None.
