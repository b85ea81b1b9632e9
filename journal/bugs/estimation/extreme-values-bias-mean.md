# A few extreme values biased a mean beyond its interval

**Found by** the review of the known issues. The fix below has been replaced: [the clamped values are the estimand](../../decisions/estimators.md#the-clamped-values-are-the-estimand).

**Symptom.** Of 5,000 costs, about 10 are 1,000,000 and the others near 5,000. With `max: 8000` the mean was near 5,000, with an interval of about 100, for a true 7,000.

**Cause.** The interval allowed for the persons that the noise can hide, but only at twice the cap, which is about `max - min`.

**What is possible.** Take two data sets that differ in k persons, whose values are at `max` in one and D higher in the other. Their means differ by kD/n. Changing a value is a removal and an
addition, so any event is at most exp(2k epsilon) times as likely in one as in the other. If the interval covers the second mean in 95% of runs, it reaches that mean for the first data set
in at least 0.95 exp(-2k epsilon) of them. For k under 10 the minimum cell size asks for more: the results must not tell the number. So an interval that covers for all data is about kD/n wide also where
no value is extreme, whatever the estimator. It is finite only if something bounds D.

**Fix.** The dictionary bounds each number column, and the cohort can narrow that (`DeclaredRanges`, `Excesses`). The interval now reaches the mean that results if the upper confidence
limit of the count past the cap is at that bound (`ExcessBound.outlierSum`). It uses the statistics that a mean already had.

**Not fixed.** Nothing bounds a duration or a record count but their encodings, of about 200 years and 32,768. Allowing for those makes a mean stay of 5 days in 5,000 persons "-400 to 400 days".
There `min` and `max` remain the researcher's assumption. A sum is allowed for up to one record's bound. A standard deviation describes the clamped values.

**Test.** `RandomDesignTest.meanCoversBesideAFewExtremeValues`, `meanCoversForEachOutlierCount` and `declaredExcessFollowsFromNumberColumnsOnly`. `meanCoversBesideAFewExtremeDurations` is expected to fail.

**Cost.** No epsilon, and the same means are released. At epsilon 1 a side of the interval grows by about 30 (D - (max - min)) / n, if that is positive. That is nothing for blood pressure in 80 to 200. For costs with `max: 50000` it is 1,350 at
20,000 persons, and 27 at a million. For a change of HbA1c in -3 to 3 it is 0.05 at 5,000 persons. A winsorized value has no allowance.

**Completion.** The independent test of this fix found that one branch with a date, as in `COALESCE(cost, 1000 * days)`, removed the allowance. Only the part from dates is now left out.
It also found the interval of `lab-change.yaml` 7 times as wide. That example now bounds the change in its cohort, which the `note` advises.

**Attempt for durations.** With the encoding's bound in place of the dictionary's, stays of 4 to 6 days had the interval -387 to 397 days for 5,000 persons, where it is 4.93 to 5.06, and 3.0 to 7.0 for a million.
No other estimator avoids this. One added stay of 70,000 days raises that mean of 5,000 by 14 days. An estimator that covers it, or is null, in 95% of runs does the same without that stay in
0.95 / e = 35% of runs at epsilon 1. Nine such stays must not show at all, which asks for 126 days in every run. Record counts have the same argument. So the attempt was not kept.
