# Parentheses or the order of `measures` caused a second debit

**Found by** the independent test of the ledger.

**Symptom.** `a AND b AND c` and `(a AND b) AND c` were two queries with two debits, as were `{n, r}` and `{r, n}`. The manual calls them equal.

**Cause.** The canonical form kept a nested connective, and the order of `measures`.

**Fix.** Version 3 of the identity flattens the first and sorts the second. A submission also carries its identity of version 2, and control looks for that
one first, so each stored result is found by the text that paid for it. The order of `attrition` and of a standardization's `by` has a meaning, and the manual now says so.

**Tests.** `CanonicalQueryTest`, and `LedgerTest.version2IdentityFindsItsOwnEntryFirst`.

**Completion.** The independent test of the clients followed the manual, listed a withheld measure first, and got the stored result, in which it was still withheld.
The order decides which of two close counts is shown, so it has a meaning, like that of `attrition`. Only a `count`, which is never withheld or a reason to withhold, is now sorted
(`CanonicalQueryTest.differentQueriesHaveDifferentIdentities`). A new query only if the stored result has a withheld count was rejected: a submission would get the stored result while that is running, and a debit when it is retried.

**Cost.** A result has its counts where the first submission had them. Another order of two other measures is another query, as in 0.2.0.
