# A plot put numbers under the wrong group

**Found by** the independent test of the console.

**Symptom.** With a group named `2025`, the plot swapped two groups' names.

**Cause.** Names came from `Object.keys`, which lists digits first, and values from the table's columns.

**Fix.** Both come from the columns.

**Test.** `ConsoleTest.plotsAGroupNamedWithDigitsUnderItsOwnName`.

**Cost.** None.
