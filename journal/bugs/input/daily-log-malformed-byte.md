# One flipped bit in a daily log kept a replica down

**Found by.** The independent test of epochs.

**Symptom.** After bit 7 of a byte in `batch-entries/` was flipped, the replica stayed `starting` with
`MalformedInputException`.

**Cause.** `DailyLog` decoded strictly, so the line's checksum was never reached. The audit log and the ledger journals
share it.

**Fix.** Malformed bytes are replaced, and only their line fails its checksum.

**Test.** `MessageLogTest.aFlippedBitLosesOnlyItsOwnLine`.

**Cost.** None.
