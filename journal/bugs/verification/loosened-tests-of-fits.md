# The tests of fits had been loosened

**Found by** the review of the tests' history.

**Symptom.** A Newton fit without noise could differ from R by 1% of its interval, where the bound had been 0.01%. The oracle allowed 0.05 standard errors instead of 0.001, and for a Cox
model 0.35 plus the product's own allowance. Several workloads had been replaced by easier ones.

**Cause.** The fixed point's error was up to 0.02 standard errors however small the noise was. The workloads changed when clamping got its allowance.

**Fix.** `NewtonFit` lowers the rounding tolerance with the noise, down to 0.0002 standard errors.

| test | now |
|---|---|
| `CoverageTest.estimatesOfThePopulationItselfEqualR` | 0.01% of the width again, which seven fits failed before. Binned measures had 30%: Cox and survival have 0.4% (3% at the end of follow-up), and quantiles 15%. |
| the oracle, logistic and Poisson | 0.001 standard errors again. 0.05 remains for a number beyond 100, which may be rounded, and for over 100,000 units. |
| the oracle, Cox | 0.05 standard errors plus 2% of the coefficient from Efron's estimate, whatever the result's own standard error is |
| ten covariates on 50,000 persons | Every coefficient must be released in all 200 runs again. A longer run may lose one in each 1,000, as one Cox coefficient did: the noise is unbounded. The plain bounds are a second case, compared with R's fit to the unclamped values. |
| correlated covariates | The bounds 80 to 200 are back, both winsorized and plain, with the same limits. |
| survival to day 1,095 | It is back as a second case: each estimate covers, or is null with a reason. |
| `visits` with plain bounds | `AggregatorTest` and `GatewayApiTest` run it too, and expect a null coefficient that names the bound; on 3,000 dummy persons, an interval that is five times as wide will do. |

**Cost.** More bits in a fit's passes where epsilon times the square root of the events exceeds 2,500: from 6M events at epsilon 1.

## Bounds that the product no longer meets

Each old bound is a test that is expected to fail, beside one that passes with today's bound.

| old bound | now | why the product stays |
|---|---|---|
| 1.5 times R's width for ten covariates with plain bounds | 1.7 to 2.3 | The narrower intervals did not allow for clamping. |
| over 50 released means in `QueryLanguageTest`'s 4,096 groups | 2 | A mean near `max` would count the few persons below it, and the threshold on that distance needs over 20 persons in the middle of the range. |
| over 600 counts in `StudyDifferencesTest`'s noisy studies of a shared generator | 592 to 599, with a floor of 580 | Sums of three counts have a threshold. The studies without noise show over 650, and have the floor of 600 again. |

`CompactionTest` asserts the route of 40,000 members again. It is `dense`, since a shuffle saves less than the planner's 10%, which the test also checks.
