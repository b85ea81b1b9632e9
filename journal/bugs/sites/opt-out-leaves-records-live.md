# Three ways for an opt-out to leave records live

**Found by** a second reading of the opt-outs.

| cause | fix | test |
|---|---|---|
| Only a record's last row decided its patient, so a correction without `patient_id` made it live for good | The last non-empty `patient_id` decides, in uploads, lists and the background scan | `ImpliedWithdrawalsTest.rowWithoutPatientIdIsKeptOutIfItsRecordsLastPatientHasOptedOut`, `scanFromAnyBatchSelectsARecordByItsLastNonEmptyPatientId` |
| An undo of `007` also declared it another patient than `7`, so a later list with `7` was accepted | Only an existing opt-out of `7` itself skips the check. Two such patients now need both opted out, and one undone | `ImpliedWithdrawalsTest.listWithAnotherSpellingOfAStoredIdIsRejectedWhateverItsEarlierChanges` |
| A change's key and file name were its time, which can repeat after a clock fault and a restore | Both have a digest of the change | `OptOutStoreTest` |
