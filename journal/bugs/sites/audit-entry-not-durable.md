# A power loss dropped audit entries of shares that had left

**Found by.** A review of the documented limits.

**Symptom.** By reading: the last second of `audit/` was not on the disk.

**Cause.** The log was synced once a second.

**Fix.** Each entry is synced before its request is answered. A replica that cannot write it, as on a full
disk, answers `UNAVAILABLE`, so that the other replica serves the request.

**Test.** `AuditLogTest`, which observes the sync with Flight Recorder.

**Cost.** One sync for each request for shares; cached columns need none. If all replicas' disks are full, queries of uncached columns wait.
