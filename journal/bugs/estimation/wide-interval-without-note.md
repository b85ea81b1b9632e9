# Clamping widened a fit's intervals severalfold without a note

**Found by** the independent test of the estimates.

**Symptom.** With four numbers whose bounds held every value, a Cox interval was up to 60 times R's. Nothing told the researcher that winsorizing removes that.

**Cause.** `RegressionClamping` wrote a note only for a certain excess, or for a linear outcome's outliers.

**Fix.** A `note` names the remedy whenever the allowances double an interval. It follows from the shown intervals and standard errors, so it discloses nothing more.

**Test.** `CoverageTest.intervalThatClampingWidensSeveralfoldHasANote`.

**Cost.** None. The widths are unchanged, and stay a known issue. A Cox fit's allowances in its standard errors have no note.
