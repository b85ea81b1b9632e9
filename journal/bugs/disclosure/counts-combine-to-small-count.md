# Three counts of one result gave a count below 10

**Found by** the review of the known issues.

**Symptom.** The events of `a OR b OR rare`, minus those of `a` and of `b`, were 3.

**Cause.** Only pairs of counts had a threshold.

**Fix.** The flag of each set also thresholds the *support* of each sum with signs that the set ends: the persons who add anything to it (`CountCombination`). One person changes a
support by at most 1, so the flags keep their noise, epsilon and number. A support is a linear form in the sizes of intersections, which the circuit tallies. If a flag fails, a
sum whose noisy value passes a threshold is still shown. Sums that the text proves to be 0, such as those of age bands, are exempt (`TruthTables`), as are those with a noise of 10 or more.

| other option | why not |
|---|---|
| the sum of squares of each person's addend, which needs only pairs | One person changes it by 4 for three counts and by 25 for six, and the threshold grows by that factor. |
| each set's distance from the span of the earlier ones | It covers every sum, but is a least-squares fit on shares, whose sensitivity has no useful bound. |
| a threshold on each cell of the sets' joint table | Most cells are empty, and privacy cannot tell 0 from 1, so nearly every study would be withheld. |
| rounding, or a noise floor of 10 | It covers the whole class, but no count of a study would equal SQL at any epsilon, which is how results are verified. `max_query_epsilon` is that floor for a network that wants it. |

**Tests.** `StudyDifferencesTest.threeRatesDoNotGiveASmallCount`, `combinationIsWithheldUnlessItIsOfEnoughPersonsOrProvablyOfNone` and `noSumOfRandomCountsIsOfFewPersons`; `StudiesTest` runs the circuit.

**Cost.** A study with few measures or a large epsilon has one more sum of products for each three counts, and another plan. The last of three counts that add up exactly in the data only is null. In 100 random studies of nearly
dependent sets at epsilon 10, 602 counts are shown instead of 624. A Table 1 of 12 measures at epsilon 1 has the same plan.

## What is left

| case | why |
|---|---|
| many counts | k counts have about k 3^(k-1) / 3 such sums, so the test stops at 4,096. The noise grows with the measures and the addends: four counts of 12 measures have a standard deviation of 3 to 4 at epsilon 10, and over 30 at epsilon 1. |
| two means' sums | The means of x and of a x + b + rare give the count for every a and b. A list of tested pairs (a, b) is complete only as the least-squares fit above. |
| an estimate's digits | Without noise, a ratio that equals SQL to ten digits determines its denominator. So a hidden `missing` needs an inexact estimate, also where no value is null, as that must look the same. |
| two queries | A threshold would need, for each new query, its difference from every earlier one of all projects, since they can share results: each earlier cohort evaluated again, at its epoch, which expires. It would also refuse the same query at the next epoch, and each refusal shows that few persons differ. Without such a comparison, two releases with an error under 5 each give their difference within 10. |

In each case the derived count has the noise of its parts, and the budget bounds what it shows (`DifferencingTest`). `twoMeansDoNotGiveASmallCount` and
`digitsOfAnEstimateDoNotGiveASmallMissingCount` are expected to fail.

Two counts of one measure are not combined with a third. The independent test of this fix got 3 from an incidence's events minus those of a curve's two intervals, so a life table's
events up to each edge are now a set of their own (`eventsOfSeveralIntervalsAreComparedWithOtherCounts`). A rate whose events equal them only in the data is therefore null after the curve.

**Completion.** The independent test of this fix ran two curves that share their counts. A sum of one life table's counts then had no noise terms left, and the paid query failed.
Such sums could also withhold both curves by a chance equality. Sums of one measure's counts are now left to its own thresholds (`curvesThatShareTheirCountsHaveAResult`).

**The digits.** [Rounding the estimates failed](digits-give-missing-count.md).

**Two means.** No rule within one study can fix this. The same two means in two queries, each with half of the epsilon, have the same noise and give the same difference.
