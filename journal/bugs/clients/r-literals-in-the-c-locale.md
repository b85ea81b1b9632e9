# The same R script paid twice under the C locale

**Found by** the independent test of the clients.

**Symptom.** A query with the label `übrige` was debited again from cron, and its label was `<c3><bc>brige`.

**Cause.** The literals of a script have no declared encoding there, and R escaped each byte on conversion to UTF-8.

**Fix.** Under that locale, the package declares such strings as UTF-8, in text and in lists.

**Test.** `ResearcherClientsTest.rPackageSendsTheLiteralsOfAScriptAsUtf8InThePosixLocale`.

**Cost.** None.
