# R never received a slow response

**Found by** reading, in the independent test of the clients.

**Symptom.** A response that took over 12 s was abandoned at each attempt.

**Cause.** The timeout that detects a paused gateway covered the whole transfer.

**Fix.** It covers the connection and a stalled transfer; only the call's deadline limits the whole.

**Test.** `ResearcherClientsTest.rPackageReceivesAResponseThatTakesFourteenSeconds`.

**Cost.** A TLS handshake for each request. libcurl averages its speed, so a gateway that pauses within a request is abandoned up to about 6 s later.
