# Weights, competing risks and covariates that change

## Problem

None of four protocols of published kinds could be completed. The new-user comparison lacked scores, weights, strata and negative controls; the cancer study lacked cumulative incidence,
delayed entry and a treatment that starts during follow-up. The design is in [weighted and segmented measures](../../docs/design/weighted-measures.md).

## Decisions

| subject | options | choice |
|---|---|---|
| weighted sums | (a) A second, weighted vector beside the counts, which halves each one's epsilon. (b) Counts by class of weight: with 32 classes up to 10, the noise of a sum is 27 times a count's. (c) Three Bernstein sums of the weight, as for a mean: 11 times. | (c). The three add up to a count of persons, so the thresholds need no budget of their own. The figures are calculated. |
| strata, entry and splits in a Cox model | (a) Inside the Newton passes, whose norm bounds assume one row and one exit for each unit. (b) The table of exits, with a second table for entries and two more for each split: the sensitivity grows with the splits, and a level's events are spread over all intervals and strata. (c) The model's sufficient statistics: events by pattern, events by interval, and time. | (c). Its sensitivity does not depend on the splits, and a level's threshold sums one cell for each stratum. Each value of a number is a level of the table, so it has room for one number such as age; (a) would have room for more, and was not built. |
| the order of secret splits | Sort them in the circuit, or take each subset as a segment. | Subsets. Most of their patterns fold to constants, and disjointness needs no argument about a sort. The limit is 3 splits. |
| the baseline's bias | The table of patterns has several tuned allowances, which assume no entries. | One rule without a constant: refit on intervals twice as wide. It is conservative where the bias is quadratic: 3.5 times the error's width for a split at 1M persons, and 1.0 without splits. |
| `for_each` | A dimension of the plan, or a rewrite of the document. | A rewrite. The canonical text has the copies, so workers, tables and plots need nothing. The limit of variables rose from 64 to 256 for 76 controls. |
| `predict` | Workers could fetch the model from the ledger. | The gateway copies it into the canonical text, so the plan's digest covers the coefficients and workers need no access. |

## Wrong guesses

- Curves first had the 15 subintervals of a plain life table. The bounds for the unknown order made the intervals 2.2 times the error's width at 50,000 persons, and 3.4 with entries.
  Three and five times as many gave 1.45 for both. They raise the pooled thresholds: a weighted curve of 2,000 persons is now released in 55% of runs, not 99%.
- An entry at the first edge counted as an earlier one, since the two differ only in the events of that day. The oracle's records have many such events, and the survival was 0.578 for 0.538.
  The first day is now a subinterval, and those entries have their own cell.
- The test for nearly equal weights passed with 9 persons of another weight. The squares are rounded up, which added 1.1 persons to 3,000 units, and would add 37 to 100,000. The test now subtracts that.
- Rounding the estimate does not hide a few heavy persons: 5 of weight 10 among 1,000 lower the effective sample size to 730, which an interval's width shows. Hence the floor of the variance.

## Left out

The sandwich uses the squared weights of the events. The exact one needs each unit's squared cumulative hazard, which is a second round. In the test's design, the weighted Cox intervals had 0.88 to 1.30 times the error's width.


## Measured

`PapersTest` on 150,000 persons, for half of a budget of 10 in zCDP: the median interval of the new-user paper is 1.23 times as wide as R's on the pooled records, and that of the cancer paper 1.61 times.
Three of the cancer paper's 27 estimates were null there; its 55 other deaths, for example, are under the threshold. Neither paper has been run on 18M persons.

The planner estimates 29,000 gates for each record for 8 weighted Cox models by `for_each`, and 263,000 for 76, of a limit of 400,000. Those need a worker's heap of 1.2 GiB.

## The effect of surgery in `PapersTest`

The test first required it within 0.3 of log 0.5, and one cluster gave -0.29. A bound by the interval then failed too, at -0.15 with a half width of 0.89. The assumed standard error of 0.12 was wrong: it is about 0.2.

| on the 4,175 linked cases, with 852 events | estimate | standard deviation | mean standard error |
|---|---|---|---|
| R on the pooled records | -0.647 | | 0.084 |
| the cluster without noise | -0.649 | | 0.084 |
| 2,000 draws of the paper's noise in plaintext | -0.655 | 0.182 | 0.213 |
| 40 draws on the cluster | -0.606 | 0.174 | 0.208 |

So the estimator is unbiased, and the bound of 0.3 was 1.6 standard deviations. The plaintext intervals covered R's value in 99.1%. In 0.8% of the draws there is no fit: the late intervals of the distant stage
merge into one risk set with over 200 events, in which the noise makes a pattern's time negative. Requiring 10 standard deviations for a risk set, not 5, lowered the deviation to 0.166 but withheld 2.6%.

The test now bounds the same query without noise: within 0.02 of R and 0.15 of log 0.5. The noisy fit must agree with R unless it is null, and the seeded `SurgeryCoverageTest` bounds its bias, coverage and nulls.

## Faults that a review found

| fault | fix |
|---|---|
| A split that changed no covariate was accepted, so an `exists` gave immortal-time bias. | It is refused. |
| A Cox prediction from a calendar year saturated at exp(13). | Each number counts from its bound with the lower hazard, which keeps five digits; the middle of a wide range would round usual values to 0. A log link that can still saturate is refused. |
| The coarse Cox fit merged at least two intervals, which the noise may already have done. The bias bound was then 0. | It merges pairs of the fine risk sets, and withholds the fit if strata with a single one hold many events. A weighted, stratified and split model of 5,000 persons is now released in 54% of runs, not 97%. |
| The oracle skipped a whole fit for one null coefficient, accepted any null of a segmented model, and took its tolerance from the result. | It decides each null and tolerance from its own fit. |
| `age_on` of an earlier date separates ages above 90. | Documented. A cap on the birth month would give wrong ages on earlier dates, and earlier records separate them anyway. |
