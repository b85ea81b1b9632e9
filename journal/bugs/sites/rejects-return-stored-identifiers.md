# An ingest token could read stored identifiers

**Found by** a second reading of `resolve_patients`.

**Cause.** Rows were completed with stored identifiers before their validation, and `--rejects` returned an invalid row as completed. The message that a birth date is after
`start_date` also allowed a binary search for a stored date, and the error for leading zeros named a stored `record_id`.

**Fix.** A `Row` keeps its uploaded cells, and rejects have only those. A stored birth date gives no message. The threat model lists what a token can still test.

**Tests.** `PatientResolverTest.rejectedRowHasOnlyItsUploadedCells` and `noMessageComparesAStoredBirthDateWithStartDate`.
