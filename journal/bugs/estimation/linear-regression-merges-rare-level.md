# A merged rare level biased the other coefficients

**Found by** the independent test of the statistics.

**Symptom.** 25 transplant patients with long stays all had a drug without effect. Its coefficient was 0.6 to 3.2 days for 0.08, and 38 of 40 intervals missed.

**Cause.** A level that the noise hides gets no column, but its units stay in all other sums.

**Fix.** The moments give the sum of that level's residuals. Its largest effect on each coefficient is added to the variance, in coarse steps, since exact
ones counted the level's persons in `SmallCountTest`. Subtracting the level's noisy sums is impossible: its products of two other terms are not released.
A level that is barely estimable made up to 71% of fits unstable; it is now merged in such a fit.

**Test.** `RandomDesignTest.linearFitCoversBesideARareLevel`, with a rare level and a rare reference.

**Cost.** No epsilon. Standard errors grow beside a merged level, through noise also beside an empty one. More small fits are released.
