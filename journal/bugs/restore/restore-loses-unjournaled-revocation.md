# A restore undid a revocation that was given while only control ran

**Found by** the independent test of the restore's fixes.

**Symptom.** An administrator stops the workers and gateways, as in an incident, and revokes a token or exhausts a project. After a restore of control from an earlier backup, the token and the budget were back.

**Cause.** Only workers and gateways kept a second copy of these commands.

**Fix.** `project revoke` and `project exhaust` also store the project in the administrator's profile, and `restore finish` sends those copies to control, which merges them like a journal's. The first version repeated the commands instead, and its independent test showed two gaps: a project that was created after the backup, and a grant that was repeated before `restore finish`. Lost grants and pins fail closed, and are not stored. `project show` now uses an administrator's certificate before a token, which `--exhaust-budgets` revokes.

**Tests.** `RestoredRestrictionsTest.restoreRepeatsCommandsThatWereGivenWhileOnlyControlRan`. `RestoreTest` deletes the profile's copies, so that it still tests the journals.

**Cost.** The profile must be writable. Several administrators must merge their `restrictions/` before a restore.
