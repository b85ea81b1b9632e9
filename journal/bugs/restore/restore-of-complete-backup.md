# The restore of a backup that lacked nothing could only exhaust all budgets

**Found by** the independent test of the operator's tools.

**Symptom.** With a backup of a stopped network, as before an upgrade, `restore finish` said that debits may be missing, although every disk was intact.

**Cause.** The proof that a journal starts before the backup needs a node that has seen a lost entry.

**Fix.** Without such a node, every worker is listed as outdated, and `--confirm-disks` completes it. No automatic proof exists: the state is the same as if every node had started empty on the restored control.

**Test.** `RestoreStateTest.confirmedWorkerIsCompleteIfTheBackupLacksNothing`.

**Cost.** None.
