# Which statistics to release, and how to split epsilon

## Problem

A measure can be computed from many sets of statistics, with very different noise. All figures are
the 95th percentile of the error against the cohort's exact result, at epsilon 1, from 2,000 runs of
`AccuracyTest`'s simulation. Each row changes one thing.

## Mean

| statistics | error in mmHg, 10,000 persons |
|---|---|
| sums of R-u and u with 3/4 of epsilon, centred square with 1/4 | 0.0335 |
| **Bernstein basis (R-u)², 2u(R-u), u², with all of epsilon** | 0.0262 |

The Bernstein sums add up to R² for each person, so they need no split. They reach R² times the
population, which overflows 64 bits for `cost` at 9M persons. Ranges above 2^17 use the first row.

## Incidence

| share of the counts | error of the rate, 10,000 persons |
|---|---|
| 1/2 | 0.000419 |
| **3/4** | 0.000365 |
| 9/10 | 0.000682 |

## Linear regression

| weight of the pairs with the intercept or outcome | Boolean coefficient, 100,000 persons | age coefficient | released at 5,000 persons |
|---|---|---|---|
| 1 | 0.0667 | 0.00284 | 13% |
| **2** | 0.0570 | 0.00223 | 0% |
| 4 | 0.0614 | 0.00205 | 0% |

Weight 2 costs some releases at the margin, because the gates are on pairs of covariates. The first
design noised each 2x2 table directly. On paper, -1/+1 contrasts have 2.7 times less variance for 11
Boolean terms; they need gates that subtract statistics.

Blocks were first records, compared by value. A covariate named `intercept` or `outcome` would have
made two blocks equal and spent one share of epsilon twice. They are compared by identity, and the
privacy-loss test has that query.

## Suppressed counts

| logistic pattern with one suppressed count | error of a log odds ratio, 2,500 persons |
|---|---|
| drop the pattern | 0.200 |
| **treat the count as censored below the threshold** | 0.107 |

Small survival counts are suppressed, not pooled. Pooling must happen inside the circuit, as a carry
from interval to interval: it adds rounds for each interval, and the margin grows with the number of
pooled noises. It was not built. The price is large when most counts are small: at epsilon 0.1 and
1,000 persons, one-year survival is off by 0.22. The interval covers that, and the cell has a warning.

A warning was not enough. On 100,000 synthetic persons the registry example showed a survival of 1.0
for a group of 320 whose events were all suppressed. The estimate is now null from the interval where
the suppressed counts could move it by more than both 0.01 and its statistical error. A limit of 0.01
alone was rejected on paper: in a group of 500, intervals that simply have no censorings would remove
an estimate whose sampling error is larger than that bias. The case above now gives no estimate, and
the other seven survival entries of the accuracy table did not change.

A logistic model with `sex` as a covariate gave no coefficient at all for 33,935 persons, because the
level `other` had no complete pattern and the information matrix was singular. Such a level now has a
null coefficient and the rest is fitted. A linear regression cannot do that after the fact: its
statistics are released together, and include the rare level's count. It is still suppressed whole,
unless the query's text rules the level out.

## Intervals near the threshold

We assumed that adding the noise variance to the sampling variance was enough. The simulation showed
otherwise: with about 180 events and a threshold of 211 (epsilon 0.1, 1,000 persons), 11 of 400 runs
were released, all through large positive noise, and 55% of their intervals covered the rate. Laplace
noise is memoryless, so a small overshoot says nothing about how far below the threshold the true
count is. Such an interval now reaches down to the minimum cell size; coverage in that case is 99%
of the released runs among 2,000.

## Several units for each person

With `limit: K`, a noisy count of units proves 10 persons only from 10K units, however large epsilon
is. A separate noisy count of persons needs 11 persons at a large epsilon, but at epsilon 1 its
margin is about five times as large. The planner computes both and takes the second only when it is at
least a quarter lower.
