# A covariate's clamping had no allowance if its own coefficient was null

**Found by** the independent test of the fixes of the estimates, by reading.

**Symptom.** The other coefficients' intervals ignored the values outside that covariate's bounds, unless those were certain. No missed interval was observed.

**Cause.** The allowance is proportional to the covariate's coefficient, and a null one counted as 0.

**Fix.** `RegressionClamping` then assumes an effect of 1 on the log scale, or one standard deviation of a linear outcome, for half of the covariate's range.

**Test.** `CoverageTest.intervalAllowsForClampingOfACovariateWithANullCoefficient`.

**Cost.** Slightly wider intervals in those fits.
