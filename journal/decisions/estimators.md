# Estimators that describe the cohort

The SQL oracle and the R scripts repeated the product's binning and suppression, so they agreed with
biased estimates: the survival example's interval missed in 20 of 20 runs. `CoverageTest` now draws
cohorts from a population and compares intervals with R on exact values.

| problem | rejected | chosen |
|---|---|---|
| censoring inside a bin | the actuarial rule: 0.560 where 0.499 is right | person-time on subintervals; the interval bounds the binning, and is conservative (98 to 100%) |
| rare covariate patterns | gating each pattern: drops multimorbid persons, 0.260 where 0.158 is right | gate the totals, and fit all noisy cells; the score is linear in them |
| a number as a covariate | a grid of 16 values: its bias allowance made intervals 2.6 times R's at 1,000,000 persons | [Newton steps](damped-newton-fits.md) |
| a mean that counts 5 persons | | gate the distance from each bound, for no epsilon; a long tail with wide bounds is then released in 20% of runs at 5,000 persons |

Model-based Poisson intervals missed in 26 of 200 runs, because the test's hazard falls. A dispersion
factor from the released times widens them by 7%, and gives 94 to 95%.

A mean first needed its distance from `min` to reach 10 times `max - min`, which released a long tail in
20% of runs at 5,000 persons. Giving the units at `min` a row of their own makes the other rows count the
persons above it, at no epsilon: 100% at 1,000 persons. The same for `max` would add a third to the noise of
every such mean, so `max` keeps the distance.

Cox intervals covered in 91% at 1,000,000 persons, because the hazard falls within each bin. An allowance
from the neighbouring bins' hazards gives 93 to 95%.

## Clamped means

A mean whose `max` cut off a long tail was 6,851 where 10,393 is right, with a heuristic warning. The released moments
cannot show the excess: Cantelli's bound allows 6% of blood pressures at 200. So a further sum measures it.

| rule, in 32 cases of bounds and cohort size with 200 runs each | most runs with an interval that misses the unclamped mean |
|---|---|
| widen or withhold only for a detected excess | 35% |
| also allow for a lognormal tail below the detection limit (chosen) | 6.5% |

In that worst case, 1,000 costs of which 8% are clamped, 187 means were null and the other 13 all missed. Widening every
interval by the whole detection limit was rejected on paper: it triples that of 1,000 blood pressures.

Such a mean has 25% more noise. In `CircuitBenchmark` (three seeds) the standard load's means send 1.5 to 4.7% more, 1 to 6 MB;
they are a tenth of its queries.

## The clamped values are the estimand

The rules above aimed at the unclamped value. They took 500 lines and 15 tuned constants, widened some coefficients 60 to 90 times, made standard deviations null without any noise,
and still missed beside a few extreme values, [which no private interval can cover](../bugs/estimation/extreme-values-bias-mean.md). So `min` and `max` now define the estimand, and no interval allows for what is outside.

| question | rejected | chosen |
|---|---|---|
| counting the clamped units | a further row, which takes epsilon from the excess | each such unit splits one weight between its excess and a remainder: 3 rows for two bounds instead of 4 |
| the share's digits | two digits alone: 0.0050 of 3,000 is 15, and a rate of 18 events beside it then gives 3 persons | both counts rounded to 20 |
| a large excess | 0.1 standard deviations of the capped excess: it released a cost whose unclamped mean is 0.2 deviations higher | 0.05, since the cap keeps about half of such a tail |
| a covariate's large excess | withholding the fit | only its own coefficient and the intercept; the others are adjusted for the clamped covariate, as asked |

Withholding depends on the sample, so it selects the means with few extreme values. Near the limit the interval is longer on that side.

These designs were drawn after the settings were frozen (`ClampedEstimandTest` with the seed 20270110), with bounds that clamp up to a third of the values.
Coverage is of R's value on the clamped data. The width is the largest of any estimate, relative to 3.92 times its root mean squared error.

| measure | designs | released | covered | width |
|---|---|---|---|---|
| mean | 64 | 62% of 12,800 | 95.5% | 1.62 |
| linear | 12 | 63% of 9,600 | 94.8% | 1.14 |
| logistic, Poisson and Cox | 36 | 77% of 1,584 | 96.1% | |

The standard load's 100 queries in `CircuitBenchmark` send 98.27 MB each instead of 98.42; a mean sends the same, and a linear regression 1.3 MB less.

## Intervals near a threshold

214 events at a threshold of about 210 had the interval 0 to 0.052. The bound was conditional on the release, and Laplace noise is memoryless: given that it reached the threshold,
the overshoot says nothing of the true count, even if that release had a probability of 1e-9. The conditional probability now has a denominator of at least 0.001.
So coverage among the released intervals is kept for each cohort that is released at least that often, and the bound is over 0.4 times the rate in that case.
Survival had its own rule, which put the events at 10 near a threshold; it uses the same bound now.
