# A removed gateway stopped the failover of clients

**Found by** the independent test of the operator's tools.

**Symptom.** A removed gateway that still ran answered 500 `forbidden`, and clients with an older profile did not try the next one.

**Cause.** Control's refusal of the node's certificate was passed on as if it described the client's request.

**Fix.** `Problem.fromError` gives it as 503 `unavailable`, on which all clients fail over.

**Tests.** `ProblemTest.nodeThatControlRefusesIsUnavailableToClients`.

**Cost.** None.
