# The Python and R clients never returned

**Found by** the independent test of the clients.

**Symptom.** With a debited query that could not finish, a call with a timeout of 10 s still blocked after 180 s.

**Cause.** Each poll got 20 new seconds. Python also limited each read, and not the whole response.

**Fix.** All polls and reads share one deadline, 20 s after the timeout. The error names the query, also on the command line, which said "no answer".

**Test.** `ResearcherClientsTest.clientsStopPollingAfterTheTimeoutAndReportAPossibleDebit`.

**Cost.** A query that runs longer needs a larger `timeout`, or a second, free call.
