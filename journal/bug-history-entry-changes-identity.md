# A query opened from the history was debited again

**Found by** the independent test of the console.

**Symptom.** With the bin edge `10.0` or `1e3`, or a group named with digits, Run paid for another query.

**Cause.** The text was rebuilt with `JSON.parse`, which respells numbers and reorders such keys.

**Fix.** The console keeps each token of the canonical text. If a debited query would now run on another epoch, the text names the entry's.

**Test.** `ConsoleTest.keepsTheQueryIdAndADistinctNameOfEachHistoryEntry`.

**Cost.** One dry run when an entry is opened.
