# A regression fitted clamped values without a sign

**Found by** the review of the known issues.

**Symptom.** With an outcome whose `max` cut off a sixth of the values, the slope was 50 (47 to 53) for 98. Logistic, Poisson and Cox models clamped
their covariates in the same way.

**Cause.** Only a mean measured what clamping removes.

**Fix.** Each clamped term measures its excess at each bound (`ExcessStatistics`). `RegressionClamping` turns that into a first-order bound for
each coefficient, widens its interval, and withholds it if the bias is large. The bound assumes that the excess belongs to the most influential
units, as it does for a rare level with long stays.

Rejected: leaving the units outside the bounds out, which is free but changes the cohort; and the Cauchy-Schwarz bound, which on paper
doubles every interval at any size. A margin of 3 standard deviations of the noise, as for a mean, made the widest interval of a logistic fit of 10 covariates
5 times R's with 2% of the BMIs clamped; the margin is now 0.5. The documented way to winsorize, `LEAST(value, max)`, also replaced nulls by `max`.

**Test.** `CoverageTest.clampedFitCoversTheUnclampedOneOrHasAReason` draws bounds at random for all four models, and compares with R without bounds.
The fits of 10 covariates and of correlated ones, whose reference in R is clamped, now say in their queries that they winsorize.

**Cost.** 10% of epsilon for a linear outcome and 4% for the covariates, unless the type or the cohort proves the bounds. The accuracy table's linear model has 5.57, 2.02 and 1.34
times R's width at 5,000, 50,000 and 1,000,000 persons, for 4.30, 1.65 and 1.04. The example's odds ratio for the length of stay, with 3% of stays
clamped, is released in 118 of 120 simulated runs, with 1.7 to 4.4 times the width. Where values are really clamped, intervals are several to tens of times
R's, and cover in nearly all runs. Outliers too few to pass the noise remain undetected; no private statistic can show them.
