# A restore of control that keeps the promises

## Problem

Following the manual with a site that keeps standby shares did not finish: step 5 waited for an epoch,
which needed the workers that step 6 started. The test had not followed the manual. Beyond that, a restore
lost every later debit and result, so an administrator had to exhaust all budgets and work out what was
left. Recovered batches had no idempotency key, so a retried upload could bring withdrawn records back.
Site denials reverted, and epoch numbers were used again.

## Options for debits

| option | verdict |
|---|---|
| exhaust all budgets, then raise by hand | safe only if the arithmetic is; kept as the fallback when no operator's journals are complete |
| ship control's log to a second place continuously | another replica with the same failure domain problem, and it still loses the tail |
| gateways journal their debits | one copy of each, and anyone may run a gateway |
| **workers journal each debit that they confirm** | three copies at three organizations, written before any share leaves |

Gateways journal results as well, since only they see them. A result cannot be recomputed: its epoch is
lost, and the noise depends on the epoch's content.

A failed journal write does not fail the query. It deletes the journal's `origin` file, which needs no
free space, so that a restore knows the journal to be incomplete. Failing would let one full disk stop a
network with one worker for each operator.

## What was wrong in the first design

- Nodes were to send the entries above the backup's last index. That index is unknown: a restored control
  appends entries at once, also for the commands that it refuses. Nodes now ask for the last index of each
  entry's proposer, which is the test that `control_history_lost` uses.
- A recovered query on lost epoch 7 would have been rerun for free on a new epoch 7 with other content:
  a second noise draw for one debit. New epochs now skip the numbers that recovered queries name, so no
  shuffler gets the lease until all reports are in.
- Copying the backup's last epoch to the higher number avoided a gap, but published an epoch without
  acknowledged batches, and failed for a backup without an epoch.
- Reports after the end of the collection were dropped from the design, because their epoch numbers may
  be in use again by then. If one operator is complete, they add no debit.
- Raising a project's total to spent plus reserved granted budget that nobody had granted. `restore begin`
  refunds the backup's reservations first.

Site policies need no restore logic: each has a time of change, and the newer of control's and the
replica's copy wins.

## Not recovered

New tokens and key rotations: no node but control keeps them. Revocations, grants, pins and old disks were in this list at first; see
[restore-reverts-project-changes.md](../bugs/restore/restore-reverts-project-changes.md) and [restore-trusts-incomplete-journals.md](../bugs/restore/restore-trusts-incomplete-journals.md).
