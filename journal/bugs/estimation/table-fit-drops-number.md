# A table fit dropped a number from the model

**Found by** the independent test of the estimates, on a cluster and against R.

**Symptom.** With 17 groups, an exposure without an effect had a log odds ratio of 1.59 (1.34 to 1.84). Nearly all events had one value of its confounder, a stage from 0 to 2.

**Cause.** `PatternEstimator` left out the column of a number with too few events outside its most frequent value, but kept its units.

**Fix.** There is no fit then, as in a linear model. The warning suggests bins, whose rare levels are left out with their units.

**Test.** `ConfoundingTest.tableFitIsAdjustedForANumberOrNull`.

**Cost.** Such groups lose their other coefficients.
