# A site built the list of its queries in memory

**Found by.** A review of `AuditApi`; not seen on a cluster.

**Symptom.** By reading: `/v1/audit/queries` over a year of 2,000 queries a day could exhaust a replica's heap.

**Cause.** All lines were collected in one string.

**Fix.** They go to a temporary file, which is sent once it is complete, so that a failure of control cannot truncate the answer.

**Test.** `AuditMemoryTest` measures the live heap while the route lists 300 MB of queries.

**Cost.** The answer's size in the temporary directory.
