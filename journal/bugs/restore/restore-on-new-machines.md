# A backup of control could not start on new machines

**Found by** the independent test of the operator's tools.

**Symptom.** With three of five members under new names, no leader was ever elected.

**Cause.** Ratis takes its members from the log, and only a leader changes them.

**Fix.** A member with a complete disk whose description lacks a majority of the stored members, and has at least as many, starts
with the description's. Recovery still admits no group with a majority of empty disks, so this takes effect only where an operator
has copied a backup. No new command is needed.

**Tests.** `RecoveryTest.backupStartsOnMembersWithNewNames` and `minorityOfStoredMembersDoesNotStartWithEmptyReplacements`.

**Cost.** None.
