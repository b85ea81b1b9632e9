# A GUID in another letter case became a second record

**Found by** reading the code, after a lead of the independent test of the clients.

**Symptom.** A site that sent GUIDs in upper case in CSV, and then as a Parquet UUID column, stored each record twice, without a note.
Counts of records doubled, a corrected value stayed live, and a withdrawal was counted as unknown.

**Cause.** Record ids are compared byte by byte, and only the spellings of an integer had a common record key.

**Fix.** The key of a GUID, or of 32 or more hexadecimal digits, ignores case and braces. The rule for lost zeros then rejects a row whose id is live in another spelling.
A second rule rejects two spellings in one file, unless one is withdrawn. Other ids keep their case: keys in base 62 differ by nothing else.

Treating the spellings as one record was rejected. A site that has stored both must be able to withdraw one, and a repeated withdrawal would then remove the other.

An independent test of this fix found two gaps. A file in a spelling that was withdrawn was accepted: its additions and withdrawals are now rejected, unless the upload is a retry.
And the statistics of live rows took the old id's withdrawal for the new id's, so a `patient_id` without its zeros passed: they now distinguish the spellings.

**Test.** `respelledRecordIsLiveAndGuardedAgainstItsWithdrawnId`, `RecordChangesTest.refusesASecondSpellingOfAHexadecimalId`, `otherIdsThatDifferInCaseAreDifferentRecords`.

**Cost.** The key orders a batch. A lost segment that release 0.2.0 wrote with such ids in upper case or braces needs its backup, since its file now gives other bytes.
A cumulative list of withdrawals must omit a withdrawn spelling whose record is live.
Records that are already stored twice stay so until the site withdraws one spelling.
