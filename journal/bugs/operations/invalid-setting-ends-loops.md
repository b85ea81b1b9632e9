# An invalid setting ended the shufflers' loops, and they stayed ready

**Found by** the independent test of the write path: `network check` accepted `model_revison: 1`, and ingest stayed down
after its correction.

**Cause.** Only a role knows its settings, and it parsed them on each use. An exception ended the thread, which was only
logged. Periodic tasks in all roles had the same fault: an executor never runs one again after an exception.

**Fix.** `network check` and each reload validate the settings of all roles (`RoleSettings`). A loop that fails ends its
process, and a periodic task logs the exception and runs again (`Loops`). Other threads keep the handler that only logs,
so that no single request or connection can end a node.

**Test.** `EpochFailoverTest.misspelledSettingIsRefusedByTheCheckAndByRunningNodes`, `LoopsTest`.

**Cost.** A node now exits where it ran on in part, so its service manager must restart it.
