# A Newton fit was not adjusted for a number whose coefficient was null

**Found by** the independent test of the estimates, on a cluster and against R.

**Symptom.** An exposure without an effect had a log odds ratio of 0.84 (0.78 to 0.91), the crude value. Its confounder was a cost near 200 with bounds of 0 to 20,000.

**Cause.** If noise hides a number's sum of squares, the damped steps leave its slope near 0, and its correlations are hidden too. Only its own coefficient became null. Rounding to few values has the same effect.

**Fix.** `FitSummary.isUnadjustedNumber` then withholds all coefficients, and the warning names the remedy. No allowance is possible, since the sums are the same for a constant as for a strong confounder.
The test uses the number's variance in all steps, which has two thirds of the last one's noise. The table has the misses and the released intervals of the exposure, in 720 fits of 60 confounded designs for each row,
with 20,000 persons at epsilon 1. The threshold was chosen on them.

| the number's range, in standard deviations | before | 3 deviations of the last sum | 2.5 of the mean sum (chosen) |
|---|---|---|---|
| 9 | 20 of 673 | 19 of 556 | 20 of 627 |
| 11 | 22 of 615 | 19 of 335 | 16 of 411 |
| 13 | 24 of 586 | 16 of 181 | 15 of 236 |
| 16 | 51 of 622 | 14 of 87 | 11 of 114 |
| 20 | 104 of 643 | 7 of 26 | 4 of 35 |
| 33 | 493 of 715 | 6 of 6 | 4 of 5 |

**What is left.** In the last rows, noise sometimes passes the threshold. A higher one withholds more fits that cover. `rarelyReleasedFitsBesideAHiddenNumberCover` is expected to fail.
So is `rarelyReleasedFitsBesideCorrelatedNumbersCover`: on a cluster, 3 of 76 fits beside two numbers with a correlation of 0.985 were released, and all three missed.

**Tests.** `ConfoundingTest.newtonFitIsAdjustedForANumberOrNull`. `CoverageTest.intervalAllowsForClampingOfACovariateWithANullCoefficient` had a hidden number, and now has two collinear ones.

**Cost.** The fits in the first rows that are now null, and those in which a hidden number confounds nothing. With ten covariates on 5,000 persons, 37, 45 and 29% of the logistic, Poisson and Cox coefficients are released, instead of 40, 49 and 37%; on 50,000, as many as before.

**Completion.** The independent test of this fix used two numbers with a correlation of 0.98, whose difference was the confounder; all intervals missed. A number that is unstable and has a variance inflation
factor over 2 now withholds the fit too, unless the collinearity is exact and there is no noise (`newtonFitIsAdjustedForTwoCorrelatedNumbersOrNull`). A fit with two such numbers loses its other coefficients.
