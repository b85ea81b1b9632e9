# `--refresh` was debited twice

**Found by** the independent test of the clients.

**Symptom.** The link failed between the result and the request for its columns. Nothing was printed, and the rerun paid for a newer epoch.

**Cause.** The pending epoch was deleted when the result arrived, and also after any refusal that is not retryable, such as that of a replaced token.

**Fix.** It is deleted once the result has been written to standard output without an error, or when the ledger has ended the query. Asking for `format=rows` at once, as first proposed, is then unnecessary.

**Test.** `GatewayClientTest.refreshKeepsADebitedEpochUntilItsResultIsDelivered`.

**Cost.** A Java caller of `EpochRefresher` must call `confirmDelivery`.
