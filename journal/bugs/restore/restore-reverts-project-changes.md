# A restore returned revoked tokens and exhausted budgets

**Found by** the independent tests of the operator's tools and of a real network's procedures; revocations were a documented
limit.

**Symptom.** After a restore, an exhausted project got results. Revoked tokens worked unless the administrator remembered them. A
later pin could not be created again, and the numbers of lost epochs were used twice.

**Cause.** Only control stored these.

**Fix.** Control keeps a register for each project, which workers and gateways journal, as they do each epoch's number. A restore
merges the versions in any order. With `--exhaust-budgets` it also revokes every token, since revocations may be missing too.
Revoking all tokens in every restore would be simpler, but would lock out every researcher for no reason.

The independent test of this fix found three gaps, now closed: a skipped node's late copy reopened a budget that `--exhaust-budgets`
had closed; a recovered raise undid an exhaustion on the restored control; and projects of release 0.2.0 had no copy.

For a command that is given while no worker or gateway runs, see [the administrator's copy](restore-loses-unjournaled-revocation.md).

**Tests.** `RestoreStateTest.recoversRevocationsExhaustionsGrantsAndEndedPinsInAnyOrder`, the tests after it, and `RestoreTest`.

**Cost.** Control's format is 3. Workers learn the projects' granted budgets. The backup's epochs expire at the first new one if a
later epoch was lost, unless they are pinned.
