# Newton fits

**Problem.** Beside six rare Booleans with strong effects, 22% of the [damped fit's](damped-newton-fits.md) Poisson and Cox intervals covered an exposure's effect of 0. Five damped steps stopped far
from the optimum, the information came from an earlier step, and nothing rescaled narrow or correlated numbers. Four rounds of allowances had not cured that.

**Design.** Whiten, bound each unit by weights, search, and take the estimate and covariance from one last pass, all under zCDP. A floating-point prototype covered in 14 hard designs.
Objective perturbation, subsample-and-aggregate, pure epsilon, clipping of scores instead of weights, and no whitening had each failed there.

Figures below are coverage and median width relative to R's, from 24 to 40 runs of 50,000 persons at epsilon 1, unless they say otherwise. Differences under 0.1 or 4 points are noise.

## From the prototype to a circuit

The prototype's circuit was calculated at 34,000 bits for a person and 1,450 rounds in a logistic fit of ten covariates, and at 75,000 and 2,350 in a Cox fit.

| prototype | circuit | gain |
|---|---|---|
| whitens each row | whitens the sums, by public integers; a unit needs only a bound of its norm, from rounded tables | no product of a weight and a whitened coordinate |
| clips exact norms after the weights | a minimum with a cap from a table, and a convexity argument | no square root, no division, and no second norm |
| the largest norm over all knots | the triangle inequality, with a public radius | no maximum over knots |
| integrals of the basis for each unit | totals for each cell of the exit, and public means of the basis | the knots cost no gates |
| nine passes | a noisy stopping test | with 9 passes 242 MB and 1,291 rounds (logistic), and 440 MB and 1,821 (Cox); with 3, 97 MB and 541, and 185 MB and 762; the pass at raised bounds adds a fifth |

A search on a sample of a large cohort was not built. A sample by position is not private, since one added person moves all later ones. It needs a secret bit that
is stable for each person, and a compaction by it.

## What failed

| attempt | result | then |
|---|---|---|
| stop when the step is short | Damping hid the rare levels' distance: 3.4 times R's width beside six Booleans. | The test also needs each level's noise to be small. |
| grow the bounds during the search, as the prototype does | The information's noise tripled, and the stopping test never passed. | They grow once, followed by one pass. |
| grow them only for the last pass | A wrong model's optimum moves with the weights. The last step was 14 standard errors long, and a rare level covered in 77%. | That one pass shortens it to 7. |
| the information's bound from the longest row of any time | The outer knots' rows are long, but have little hazard. Ten covariates covered in 87 to 90%. | A second index, with a factor for each cell. |
| the weak prior in the variance that grows with the step | An empty or collinear level made every interval null. | That variance assumes a step of 1. |
| count the information's eigenvalues within the noise as 0 | It kept collinear terms null, but so were 30% of a strong exposure's fits. | Only negative ones do. |
| choose all settings at 50,000 persons | At 20,000, the exposure beside six Booleans covered in 79%: the levels' unresolved steps all have one sign, and the prior took them as independent. | Their leaks add up in full, and the search damps less: 94%. |
| correct the estimate by the removed residuals, along the removed rows' mean | That mean's noise was as large as the bias. | They only widen the intervals. |
| removed expected events capped at 1, but not the removed events | Their difference was 462 in a correct model. | Both stop at the same time. |
| stop a Poisson unit's follow-up at the cap | Under a falling hazard, a log ratio of about 3 became 4.3, and no interval covered. | Weights alone, up to 8 expected events. |
| weights in 64ths | Those units' weights rounded to 0. | 256ths. |
| whiten by the weighted information alone | Stops emptied the late knots, whose rows grew and stopped all units earlier: 40% of the events were removed. | A knot's floor is 0.7 of its events. |
| offsets from the life table | They include the risk set's mean risk. A skewed number covered in 42%, and without offsets in 82%. | Their shape is one more fitted function. |
| a constant hazard in each of 25 cells | That number covered in 65 to 90%. | The hazard follows the spline within a cell. |
| one histogram of days to find peaks | A peak of 20 days in 10,000 persons was hidden: 11 of 20 intervals missed. | One more pass splits intervals with many events. |
| a smooth basis across the day on which one level is censored | 2.4 standard errors of bias at a million persons, also without noise. | A knot on each side of that day. |
| always stop after 7 passes | A log odds ratio of 6 takes six steps, so the search ended just short, and the intercept covered in 83%. | Up to 3 more, if the noise is small. |
| require a level's information to exceed 10 by three deviations | Levels with thousands of events were null where weights were small. | The test applies only if the noise is under 10 events. |

The first ten-covariate simulations seemed to be 2.3 times too wide, and correlated numbers 38 times. That was the old allowance for clamping, not the fit.

## What it costs

The damped fit had no weights, because its noise was bounded in the maximum norm. With ten covariates on 50,000 persons, its widest Poisson and Cox intervals were 1.48 and 1.50 times R's.
The weights remove about 3% of those misspecified models' events, mostly of persons with several rare diagnoses. Without an allowance, the rarest level covered in 70 to 85%; with it,
the widest intervals are about 1.9 and 1.7 times R's. Larger bounds instead gave over 2. The logistic model's is 1.35, against 1.28.
