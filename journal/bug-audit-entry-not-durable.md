# A power loss dropped audit entries of shares that had left

**Found by.** A review of the documented limits.

**Symptom.** By reading: the last second of `audit/` was not on the disk.

**Cause.** The log was synced once a second.

**Fix.** Each entry is synced before its request is answered. On a full disk it still goes to the node's log, since
queries must go on.

**Test.** `AuditLogTest`, which observes the sync with Flight Recorder.

**Cost.** One sync for each request for shares; cached columns need none.
