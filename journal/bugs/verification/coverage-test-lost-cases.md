# CoverageTest had lost cases of 0.2.0

**Found by** an independent comparison of the tests with those of 0.2.0.

**Symptom and cause.** Fixes for clamping and for survival after the follow-up changed the test's cases along with the product, and a new miss limit was higher at 20 runs.

**Fix.** Each case runs again. Three fail, since the product now withholds an estimate that 0.2.0 released; they are expected to fail, and are known issues. No released interval exceeds its miss limit.

| case | result |
|---|---|
| at most 4 misses in 20 runs | passes |
| ten covariates with plain bounds: the accuracy table, the equality with R without noise, and rare levels | pass |
| the same on 50,000 persons, in 200 runs | One Cox fit has two null coefficients (`coxFitOfTenCovariatesWithPlainBoundsIsAlwaysReleased`). |
| the misspecified model with plain bounds of 100 to 180 | No miss, but only 44 to 100% of each coefficient are released (`misspecifiedModelWithNarrowBoundsIsReleased`). Releasing them would undo [the fix for clamping](../estimation/regression-clamps-silently.md). |
| survival on day 1,095 without noise | It is null (`survivalToTheLastDayOfFollowUpEqualsR`). Releasing it would undo [the fix for the end of follow-up](../queries/survival-after-follow-up.md). |

**Cost.** The test runs about 2,000 more Newton fits.
