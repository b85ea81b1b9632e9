# A bin or a site that the query ruled out stayed the reference level

**Found by** the independent test of the statistics.

**Symptom.** `cohort: age >= 65` with the bins `[18, 65, 75, 91]` was debited, and gave no coefficient.

**Cause.** The compiler substituted the bin's index, which a condition on the binned value does not contain, and did not know `sites`.

**Fix.** It also narrows the value to the bin's range, and tries `Implications`. `Variables.describeSites` adds the query's sites to the facts.

**Test.** `ExcludedUnitsTest.excludedLevelIsNoTerm`.

**Cost.** Such a model has fewer terms, and such a standardized rate takes fewer weights.
