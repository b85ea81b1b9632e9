# Plots misled about suppressed cells and units

**Found by** the independent test of the console.

**Symptom.** Suppressed cells looked like the largest bars. A caption with "%" stood above a table of proportions.

**Cause.** Such rows were shaded at full width, and only the plot scales rates.

**Fix.** They get a cross at the row's start, and the caption names the table's unit.

**Test.** `ConsoleTest.plotsAGroupNamedWithDigitsUnderItsOwnName`.

**Cost.** None.
