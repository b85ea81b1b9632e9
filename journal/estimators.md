# Estimators that describe the cohort

The SQL oracle and the R scripts repeated the product's binning and suppression, so they agreed with
biased estimates: the survival example's interval missed in 20 of 20 runs. `CoverageTest` now draws
cohorts from a population and compares intervals with R on exact values.

| problem | rejected | chosen |
|---|---|---|
| censoring inside a bin | the actuarial rule: 0.560 where 0.499 is right | person-time on subintervals; the interval bounds the binning, and is conservative (98 to 100%) |
| rare covariate patterns | gating each pattern: drops multimorbid persons, 0.260 where 0.158 is right | gate the totals, and fit all noisy cells; the score is linear in them |
| a number as a covariate | a grid of 16 values: its bias allowance made intervals 2.6 times R's at 1,000,000 persons | [Newton steps](newton-fits.md) |
| a mean that counts 5 persons | | gate the distance from each bound, for no epsilon; a long tail with wide bounds is then released in 20% of runs at 5,000 persons |

Model-based Poisson intervals missed in 26 of 200 runs, because the test's hazard falls. A dispersion
factor from the released times widens them by 7%, and gives 94 to 95%.

A mean first needed its distance from `min` to reach 10 times `max - min`, which released a long tail in
20% of runs at 5,000 persons. Giving the units at `min` a row of their own makes the other rows count the
persons above it, at no epsilon: 100% at 1,000 persons. The same for `max` would add a third to the noise of
every such mean, so `max` keeps the distance.

Cox intervals covered in 91% at 1,000,000 persons, because the hazard falls within each bin. An allowance
from the neighbouring bins' hazards gives 93 to 95%.
