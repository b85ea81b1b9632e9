# Attrition's rounding bounded a suppressed group

**Found by** reading, in the independent test of the statistics.

**Symptom.** With 109 persons in the released group, a total of 100 or 120 told whether the suppressed group was empty.

**Cause.** The total was rounded to 20 at fixed edges, whatever `min_cell_size` and `limit` were.

**Fix.** Before the rounding, the suppressed groups together count as at least `min_cell_size` times `limit`.

**Test.** `SmallCountTest.attritionIsTheSameForAllSizesOfASuppressedGroup`.

**Cost.** With `group_by`, attrition's counts can be that much higher.
