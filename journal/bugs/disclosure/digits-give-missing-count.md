# An estimate's digits give a `missing` below 10

**Found by** the review of the known issues. **Open.**

**Symptom.** In a study, `missing` is null and `count` includes the 3 persons with a null. The mean, 0.2504378284, is a ratio of integers only with a denominator that is 3 below `count`.

**Cause.** An estimate is computed from the persons without a null, so it depends on their number.

**Attempt.** A prototype rounded the product's estimates and standard deviations, and their intervals outwards, to a step of 1, 2 or 5 times a power of ten. The step follows from the interval's half-width h,
which has the noise and the sampling error; the noise alone gives no rounding at a large epsilon, where the leak is exact. The attack computes the result for each `missing` from 0 to 9, and
succeeds if only the true one gives the same rounded fields. Each entry is its success rate in 200 seeded cohorts without noise, for about 500, 4,000 and 50,000 persons, with 1 to 9 nulls and 50 to 90% events. Without rounding, all are 100%.

| measure | step up to h / 5 | step up to h |
|---|---|---|
| mean of a Boolean | 0.5%, 0%, 0% | 0%, 0%, 0% |
| the same, if the attacker knows the sum | 41%, 10%, 2.5% | 5%, 0.5%, 0% |
| survival, 1 interval | 37%, 6.5%, 1.5% | 5.5%, 1%, 0% |
| survival, 5 intervals | 86%, 30%, 6% | 21%, 5.5%, 1.5% |
| survival, 20 intervals | 99%, 91%, 32% | 64%, 19%, 6.5% |

Rounding hides the denominator only if the numerator is unknown too. A life table shows its events, and each rounded field then bounds the persons at risk, so enough intervals determine them at any useful step.
A step of h already moves an estimate by up to a standard error.

**Why the mean is not rounded either.** That would make the first test pass, while the same study gives the count through a curve. It would also end the equality with SQL for each nullable value of a study,
with or without nulls.

| other option | why not |
|---|---|
| compute the estimates as if nobody had a null | It hides the count, but biases a mean by up to 9 / `count`, and by several times that at epsilon 1, where more nulls stay below the threshold. |
| rounding at a random offset | The gateway has no secret of its own, and a retry must repeat the result. An offset that depends on the released values is part of the attack's enumeration. |

No rule within a study protects this count from the researcher: the mean as a query of its own shows its `count`, and a second query the cohort's. The derived count has the noise of its parts, and the budget bounds what it shows.

**Tests.** `StudyDifferencesTest.digitsOfAnEstimateDoNotGiveASmallMissingCount` and `roundedSurvivalDoesNotGiveASmallMissingCount`, which needs only three digits, are expected to fail.
