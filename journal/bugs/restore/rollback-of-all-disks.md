# A rollback of all disks goes unnoticed

**Found by** a review of the restore.

**Symptom.** If every node returns to a copy of its disk from one moment, later debits and batches are gone, and no node refuses.

**Cause.** The network's whole state is then one that it really had.

**Why the nodes cannot tell.** Each node sees exactly what it would after a plain stop and start at that moment, which must succeed.
Only a witness outside the rolled-back disks can tell the two apart. Clocks are none, since a network may be stopped for any time.
Clients could be, but a researcher who wants budget back would withhold the evidence, and an administrator's profile would notice only at its next command, after the budget is spent again. One node with a current disk suffices:
it refuses with `control_history_lost`. The brief's organizations are independent, so they share no snapshot.

**Fix.** That was first taken for a reason to do nothing. Control members and profiles now keep [witnesses](../../decisions/rollback-witnesses.md), and control halts.

**Test.** `RestoredRestrictionsTest.rollbackOfAllDisksHaltsTheNetworkUntilARestoreExhaustsTheBudgets`.
