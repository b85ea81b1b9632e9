# A query opened from the history was debited again

**Found by** the independent test of the console.

**Symptom.** With the bin edge `10.0` or `1e3`, or a group named with digits, Run paid for another query.

**Cause.** The text was rebuilt with `JSON.parse`, which respells numbers and reorders such keys.

**Fix.** The console keeps each token of the canonical text. If a debited query would now run on another epoch, the text names the entry's.

**Test.** `ConsoleTest.keepsTheQueryIdAndADistinctNameOfEachHistoryEntry`.

**Cost.** One dry run when an entry is opened.

**Completion.** The independent test of the clients opened a query with `I11.0` from the history, and running it was debited again. The ledger stores the compiler's text, which has `I110`, but
the identity has each pattern as typed. Control now also indexes each entry by its stored text, and builds that index when it loads an earlier checkpoint. A submission without an entry of its own identity
finds one with its compiled text, so `i11.0`, `I11.0` and `I110` are one query. Log entries of 0.2.0 do not ask for that lookup, and keep their effect (`LedgerTest.storedTextFindsItsEntryUnlessTheIdentityHasItsOwn`).
