# An abandoned command could undo a later one

**Found by** a review of control's commands, after a site's denial was lost in the same way.

**Symptom.** A `project raise` that had timed out could arrive after a confirmed `project exhaust`, and return budget. The same
held for pins, revocations, cancellations and the phases of a restore.

**Cause.** Control deduplicated the copies of one command, but did not order different commands.

**Fix.** Each such command carries the log index read just before it. `CommandOrder` refuses it if its subject has changed since,
and a client that still waits repeats it.

**Tests.** `RestoreStateTest.dropsAbandonedCommandsThatArriveAfterALaterChange`.

**Cost.** One more read for each command.
