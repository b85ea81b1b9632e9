# A gateway that refused every query was ready

**Found by** the independent test of a real network's procedures.

**Symptom.** A revoked gateway answered `/health` with 200, and no alert could fire. A gateway that was cut off from control also kept its debited queries from its peers.

**Cause.** Readiness meant that the gateway had once seen control's state, and only admitted queries were counted.

**Fix.** A gateway is ready only if control has answered its scan of the open queries within 15 s. Requests that fail to reach the ledger count as failed queries.
Any node whose own certificate is revoked or removed has the health error `certificate_refused`.

**Test.** `GatewayApiTest.gatewayIsNotReadyWhileControlDoesNotAnswer`.

**Cost.** All gateways are not ready during an outage of control.
