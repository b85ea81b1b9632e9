# Queries read a derived column in place of a declared one

**Found by** the independent test of the clients.

**Symptom.** A dictionary declared `age`, `principal_diagnosis` and `site`. Files with them were ingested, but a cohort of 300 was a suppressed cell, or `site_unavailable`.

**Cause.** Nothing compared the names of a network's columns, and the site keeps one column for each name.

**Fix.** `network init` and `cluster init` refuse two names that are equal apart from case and punctuation. A description of release 0.2.0 must still load,
so the compiler also refuses a query that names such a column, for free.
The compiler resolves `site` and the dates for every query, so this check first failed all queries of a network that declares `site`, as an independent
test of the fix showed. It now applies only to names in the query's text, and not to a definition that is repeated unchanged.

**Test.** `NetworkOptionsTest`, `QueryCompilerTest.refusesADeclaredColumnWithTheNameOfADerivedOne` and `columnWithTwoDefinitionsRefusesOnlyTheQueriesThatNameIt`.

**Cost.** In an existing network with such a column, no query can name it, or the derived one.
