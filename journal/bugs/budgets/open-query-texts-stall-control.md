# Control read the text of every open query each second

**Found by** a reading of the ledger, during its independent test.

**Symptom.** A gateway holds up to 4,096 queries of 256 KiB during a site's outage. Control's leader then parsed 1 GB each second, under the lock of its state, and again for each gateway's list of open queries. It was measured on the state alone, not on a cluster.

**Cause.** The index of open queries had only their ids, and each entry has its text.

**Fix.** Each open query also has a summary without the text, which expiry and the lists read.

**Tests.** `LedgerTest.listsAndExpiresOpenQueriesWithoutReadingTheirTexts`.

**Cost.** One more write for each change of an open query.
