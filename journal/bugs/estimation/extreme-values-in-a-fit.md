# A few extreme outcomes biased a linear fit beyond its intervals

**Found by** the search for the mean's fault with extreme values in the other measures.

**Symptom.** One man in 250 costs 1,000,000, and everyone else about 5,000. With `max: 8000` the coefficient of sex was near 0, with a narrow interval, for a true 4,000.

**Cause.** The allowance counted each hidden person at twice the cap at most.

**Fix.** `RegressionClamping` adds the outcome's `ExcessBound.outlierSum`, as if the most influential units had it. A `note` says when that is most of an interval.

**Not fixed.** A few extreme values of a covariate have so much leverage that the slope without bounds can be near 0: 20 costs of 1,000,000 have about 190 times the sum of squares of 20,000 costs up to 8,000.
No private result can rule out so few persons, as the entry on the mean shows. So an interval that always covers would include 0 for nearly every cost covariate, whatever the data.
The slope that is released is that of the bounded covariate.

**Test.** `RandomDesignTest.linearFitCoversBesideAFewExtremeOutcomes`. `linearFitCoversBesideAFewExtremeCovariateValues` is expected to fail.

**Cost.** None for blood pressure in 80 to 200, a duration or a winsorized outcome. For costs with a `max` far below the dictionary's, an even Boolean's interval grows by twice as much as a mean's side, or more.

**Attempt for covariates.** A slope's interval also got the share of the slope that the hidden units' leverage can remove, if they have an average outcome. For costs up to 8,000 without any extreme value,
it went from 0.0098 to 0.0102 to -0.0002 to 0.0202 for 20,000 persons, and was still 0.0005 to 0.0194 for a million. That is before any allowance for extreme outcomes of those units, or for correlated covariates, so it was not kept.
No private estimator does much better: one added cost of 1,000,000 lowers that slope of 20,000 by 90%. An interval that covers it, or is null, in 95% of runs does so without that person in 35% of runs at epsilon 1.
