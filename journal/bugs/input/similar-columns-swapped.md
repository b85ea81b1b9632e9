# A file's column `q11` was stored as `q1_1`

**Found by** the independent test of the clients.

**Symptom.** With both columns in the dictionary, `q11 = 7` found nobody and `q1_1 = 7` found 300 persons.

**Cause.** Header names match without punctuation, and the first column with that form won.

**Fix.** An exact name wins, then one in another case; any other name that fits two columns rejects the file. A new network [cannot have such names](../queries/declared-column-hidden.md).

**Test.** `ColumnNamesTest`.

**Cost.** None. A site that sent such files sends them again, which corrects the records.
