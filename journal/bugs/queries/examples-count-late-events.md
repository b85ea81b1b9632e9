# The examples counted events after their end of follow-up

**Found by** the independent test of the clients.

**Symptom.** After deaths of 2026 were ingested, the incidence example gave 0.176 for 0.132, and the survival example 0.710 for 0.787.

**Cause.** Survivors were censored on 2025-12-31, but later events and entries counted. The compiler's hint recommended the same.

**Fix.** The three examples bound the index and the event by that date, and the hint and the manual say so.

**Test.** `ExcludedUnitsTest.exampleIgnoresRecordsAfterItsEndOfFollowUp`.

**Cost.** The examples are new queries, so a project that has run them pays again.
