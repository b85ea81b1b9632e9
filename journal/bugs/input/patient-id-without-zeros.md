# A `patient_id` that had lost its leading zeros was stored

**Found by.** A review of the documented limits.

**Symptom.** `123` beside a stored `000123` was another patient number, so linkage lost its best evidence.

**Cause.** Only `record_id` was compared with the stored ids.

**Fix.** `PaddedPatientIds` rejects the file if a record that it leaves live has the number with zeros and the same birth date.

**Test.** `RecordChangesTest`.

**Cost.** About 16 bytes of memory for each padded id, and a pass over the stored ids at the first upload after a start.
