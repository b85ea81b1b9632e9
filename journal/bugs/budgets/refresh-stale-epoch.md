# `--refresh` paid for a stale epoch

**Found by** the independent test of the clients.

**Symptom.** After a refusal without a debit, a later `--refresh` paid for the refused epoch, and counted 60 persons where 20 had been withdrawn.

**Cause.** The pending epoch in the profile was reused at any age.

**Fix.** It is reused only if a dry run on it is `free`, so the ledger decides, and not the last error that the client saw.

**Test.** `GatewayClientTest.refreshUsesTheNewestEpochAfterARefusalWithoutADebit`.

**Cost.** One dry run after an interrupted refresh.
