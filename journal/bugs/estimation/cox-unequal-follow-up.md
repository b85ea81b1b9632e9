# A Cox model was biased where follow-up depended on a covariate

**Found by** the independent test of the statistics.

**Symptom.** A hazard ratio of 1.33 for 0.99 with two bins, and 2.30 for 1.01 with one. In 60 seeded designs, the table's intervals missed R's estimate in 13% of
the runs at 1,000 persons, 21% at 5,000, 33% at 50,000 and 46% at 1,000,000.

**Cause.** The hazard counted as constant within a bin, and the allowance modelled only the exit of high-risk persons. Newton steps also started from a
constant hazard and ignored the correlation of covariates with time, so with many bins they ended up to 9 standard errors from the optimum.

**Fix.** `CoxIntervals` splits the bins. The table then shifts each exit by the events' mean time in the interval, and allows for that shift's error.
A Newton fit starts from a noisy life table, so only the risk set's mean relative risk is fitted, in a few periods (`BaselineHazard`). Its first step
measures each covariate's correlation with the periods in a vector of its own, and three more steps follow if one is strong.

| tried | result |
|---|---|
| table: one shift for all exits | Persons followed to the end counted as exits, and censoring on one date did not converge. They now have their own statistic, and a censoring's shift depends on its position. |
| Newton: a power law within each interval, from its neighbours | 11 to 16% missed, since the steps did not converge. |
| Newton: periods with equal events | 4 to 6% missed overall, but nearly all where one level is censored on one date. Periods now follow the size of the risk set. |
| Newton: the periods in the covariates' vector of pairs | With ten covariates and 2,000 events, the noise hid their correlations. |

**Test.** `TimeToEventCoverageTest.releasedIntervalsCoverInRandomDesigns`. The oracle now computes Efron's partial likelihood on exact times, where it repeated
the product's constant hazards.

**Cost.** No epsilon. In the same designs the table is released in 71% of the runs at 1,000 persons, against 75%, and equally often from 5,000. Its mean width,
relative to R's, is 1.5, 1.2, 1.5 and 3.8 at the four sizes, against 1.5, 1.3, 1.7 and 4.7. The shipped example needs 178 events, against 120. A Newton
fit's threshold sums a life table: with over six coefficients it needs 728 events, against 446, and a smaller model moves 5.5% of its epsilon to keep the old minimum.
With ten covariates on 1,000,000 persons its widest interval grows from 1.14 to about 1.4 times R's.

**Open.** With ten covariates on 12,000 persons and very unequal follow-up, the exposure's interval from Newton steps misses in up to 28% of the runs
(`coxFitOfTenCovariatesCoversWithVeryUnequalFollowUp`). The prior shrinks its noisy correlation with the periods, so the steps fall short. A wider prior
brought that to 5 to 15%, but doubled the widths of an ordinary design and withheld a tenth of these fits. More steps or a larger allowance alone did little.
