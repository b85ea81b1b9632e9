# Queries read a derived column in place of a declared one

**Found by** the independent test of the clients.

**Symptom.** A dictionary declared `age`, `principal_diagnosis` and `site`. Files with them were ingested, but a cohort of 300 was a suppressed cell, or `site_unavailable`.

**Cause.** Nothing compared the names of a network's columns, and the site keeps one column for each name.

**Fix.** `network init` and `cluster init` refuse two names that are equal apart from case and punctuation. A description of release 0.2.0 must still load,
so the compiler also refuses a query that names such a column, for free.

**Test.** `NetworkOptionsTest`, `QueryCompilerTest.refusesADeclaredColumnWithTheNameOfADerivedOne`.

**Cost.** In an existing network with such a column, no query can name it, or the derived one.
