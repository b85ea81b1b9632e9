# Parentheses or the order of `measures` caused a second debit

**Found by** the independent test of the ledger.

**Symptom.** `a AND b AND c` and `(a AND b) AND c` were two queries with two debits, as were `{n, r}` and `{r, n}`. The manual calls them equal.

**Cause.** The canonical form kept a nested connective, and the order of `measures`.

**Fix.** Version 3 of the identity flattens the first and sorts the second. A submission also carries its identity of version 2, and control looks for that
one first, so each stored result is found by the text that paid for it. The order of `attrition` and of a standardization's `by` has a meaning, and the manual now says so.

**Tests.** `CanonicalQueryTest`, and `LedgerTest.version2IdentityFindsItsOwnEntryFirst`.

**Cost.** A result has its measures in the order of the first submission.
