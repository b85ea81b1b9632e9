# A client's own error hid a possible debit

**Found by** reading the clients after the gateway's refusals were corrected.

**Symptom.** "no answer from", `unavailable`, or a refused poll looked free, although a gateway could have admitted the query.

**Cause.** The clients reported only their last attempt.

**Fix.** In Java, Python and R, each such error of a submission says that the query may be debited, and a refusal gets `debited` and `outcome_unknown`.

**Test.** `GatewayClientTest.reportsAPossibleDebitWhenNoGatewayKnowsTheOutcome`, `ResearcherClientsTest.clientsReportAPossibleDebitWhenAPollIsRefused`.

**Cost.** None.
