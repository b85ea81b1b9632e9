# After a restore, a new epoch lacked published batches

**Found by** the independent test of the operator's tools: the first epoch after a restore counted 60 persons instead of
45, with 20 withdrawn ones, under a current cut time.

**Cause.** The relink after `restore reset` took the batches that the backup had acknowledged. The recovered ones only
followed in a later epoch.

**Fix.** The first lease holder after the collection records every site's head in the register `linkage/restore-floor`.
While the latest epoch lacks a batch below that floor, no ordinary epoch is planned, and a relink takes all of them. The
floor is a register, so it outlasts `--no-epoch-wait` and a change of the lease. Control's state machine is unchanged,
so stored log entries keep their effect.

**Test.** `RestoreTest.restoreRecoversDebitsResultsBatchesIdempotencyKeysAndDenials`, `LinkageRegistersTest`.

**Cost.** A site with standby shares must have them for its recovered batches before the first epoch.
