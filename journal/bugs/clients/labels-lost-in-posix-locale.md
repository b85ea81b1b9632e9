# Labels became `?` without a UTF-8 locale

**Found by** the independent test of the clients.

**Symptom.** Under cron, `≥ 7` and `≤ 7` both became `? 7`.

**Cause.** The command wrote in the locale's encoding. R did the same to the query of `run_on_dummy_data`.

**Fix.** Both write UTF-8.

**Test.** `QueryOutputTest`, `ResearcherClientsTest.rPackageKeepsLabelsOnDummyDataInThePosixLocale`.

**Cost.** A terminal in another encoding shows the bytes of UTF-8.
