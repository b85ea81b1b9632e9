# A second restore reopened an exhausted budget

**Found by** a reading of the restore, during the independent test of the operator's tools.

**Symptom.** A node was skipped in a restore with `--exhaust-budgets`. In the next restore it sent a lost grant, and the project could spend it, although its debits were missing.

**Cause.** That option did not record when it had exhausted a project, so the grant did not count as an earlier one.

**Fix.** It records the time, as `project exhaust` does. Two grants in one recovered entry now also both count towards the period's cap (`RestoreStateTest.bothGrantsOfOneRecoveredCopyCountTowardsTheCap`).

**Test.** `RestoreStateTest.secondRestoreDoesNotReopenABudgetThatTheFirstExhausted`.

**Cost.** None.
