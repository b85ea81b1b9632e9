# The released intervals of a clamped mean missed

**Found by** the review of the known issues, and the independent test of the clients.

**Symptom.** With 8% of 1,000 costs clamped, 13 of 200 means were released, and all 13 missed. With a fifth of the values at 0 and a fifth at 100,000,
bounds of 4,000 and 6,000 gave 5,000 (4,941 to 5,059) for 23,000.

**Cause.** A mean was released exactly when noise had hidden its excess, and then allowed only for a lognormal tail. The excess was one signed sum, so two
tails cancelled, and it was capped, so far outliers counted as near ones.

**Fix.** Each bound has its own sum, and a count of the values past the cap, from which the tail factor follows (`ExcessBound`). The interval always
allows for what the noise can hide, and a suspected excess gets a margin for the selection. A first version that allowed for the hidden sum without
the tail factor still missed in up to 30% of runs.

**Test.** `RandomDesignTest.clampedMeansCover` has lognormal, Pareto and two-sided tails. `CoverageTest` counted misses against all runs, and accepted 24 of 200.
It now counts them among the released intervals, against the 99.9% quantile of a coverage of 95%.

**Cost.** No epsilon. At 1,000 persons an interval is about 1.4 times as wide, and at 5,000 1.1 to 1.4 times. Those of the accuracy table's blood pressure now cover in 97 to 99% of runs.

**Completion.** A bound of 0 was exempt below the detection limit, on the assumption that the value is a duration or a count. The independent test of this fix clamped
`systolic_bp - 120` at 0, and 18 of 19 intervals missed. `ExcessBound` now treats 0 like any bound, in means and regressions; only the lognormal prediction is omitted there
(`RandomDesignTest.meanThatIsClampedAtZeroCovers`). A value that is never negative, but whose type does not prove it, such as `end_date - start_date`, now pays that allowance too.
