# Counts were withheld that gave nothing away

**Found by** the review of the known issues.

**Symptom.** In a cohort of men and women only, the rate of women after the rate of men was null.

**Cause.** Two sets were one only if their conditions were the same expression; otherwise a difference of 0 failed the threshold. Also, a measure's non-events counted as shown
when its events were null, and a life table lost its first `at_risk` together with its events.

**Fix.** `EquivalentSets` proves two conditions equal or complementary under the cohort, the index filter and the attrition steps, and they show one number. Only what a cell determines is compared.

**Not fixable.** Sets that are equal only in the data stay null. If a difference of 0 were shown and one of 1 were not, the result would show whether one person exists.

**Test.** `StudyDifferencesTest.setsThatTheCohortMakesEqualOrComplementaryAreShown`. `OracleTest.withheldCountNeedsACloseCountThatTheResultDetermines` checks that the oracle accepts no more.

**Cost.** Such studies have another plan.
