# A Latin-1 query file merged two groups

**Found by** the independent test of the clients.

**Symptom.** Two labels that differed in an umlaut became one group.

**Cause.** The decoder replaced invalid bytes.

**Fix.** It reports them, and the command asks for UTF-8.

**Test.** `QueryOutputTest.refusesAQueryFileInAnotherCharset`.

**Cost.** None.
