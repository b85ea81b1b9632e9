# A refusal that looked free was debited afterwards

**Found by** the independent tests of the ledger and of recorded histories.

**Symptom.** Control was paused after a query's admission. The client got `control_unavailable` without `debited`, and a gateway later finished the query and spent its epsilon.

**Cause.** Such a failure leaves the query open on purpose, but was sent as a plain error.

**Fix.** Every submission or poll that fails to reach the ledger has `"debited": true` and `"outcome_unknown": true`, and `query_id` where the gateway knows it.
That includes a failure before admission, since the client may be repeating a request that another gateway admitted. A third
value of `debited` would have looked free to programs that test for `true`.

**Test.** `GatewayApiTest.refusalThatADebitCanFollowDoesNotLookFree`.

**Cost.** Some refusals warn of a debit that never happens.
