# A late copy of a request restarted or cancelled a query

**Found by** a reading of the clients' failover, during the independent test of the clients.

**Symptom.** A client leaves a paused gateway and repeats its request at another. If that copy was refused or cancelled, with `"debited": false`, the first gateway resumed, admitted its copy, and the project paid. A late `DELETE` likewise cancelled a query that had been sent again.

**Cause.** Control could tell apart the copies that one gateway sends, but not those that a client sends through two.

**Fix.** All four clients send a random `Idempotency-Key` with each request. Control remembers its digest, with the query and the epoch, and answers a copy with the query's present entry. It does not remember the refusal of a gateway with an outdated description: the first version did, which defeated the failover, as its independent test showed. R's key does not come from its random numbers, which `set.seed` repeats.

`overloaded` has no log entry, on purpose, so a late copy can still be admitted after it. A client that has abandoned a copy then reports the outcome as unknown. Checking at the gateway whether the connection is still open would not do: it can pause after the check.

**Tests.** `GatewayApiTest.lateCopyOfARefusedSubmissionCostsNothing`, `LedgerTest.copyOfARequestIsAdmittedAfterTheRefusalOfAGatewayThatLacksASite`, `GatewayApiTest.lateCopiesNeitherRestartACancelledQueryNorCancelARestartedOne` and `ResearcherClientsTest.clientsKeyTheCopiesOfARequestAndReportOneThatTheLedgerMayStillAdmit`.

**Cost.** Two small writes in control for each submission, of which it keeps at most 65,536. A program that calls the HTTP API must send the header to gain.
