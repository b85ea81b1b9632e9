# The documented clean-up of `ledger/` forced `--exhaust-budgets`

**Found by** the independent test of the operator's tools.

**Symptom.** After the files older than the backup were deleted, `restore finish` said that debits may be missing.

**Cause.** `origin` is written once, so it is always the oldest file.

**Fix.** The journal updates its modification time with each sync and each minute. Moving it out of `ledger/` would hide the loss
of that directory.

**Tests.** `LedgerJournalTest.originIsNoOlderThanTheLastEntry`.

**Cost.** None.
