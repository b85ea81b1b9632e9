# A table fit's covariance gave the persons with one value of a number

**Found by** a second reader of the change that added `covariance`.

**Symptom.** With over 16 groups, a number is fitted to a table of patterns. For a lone number of four values, `count` and the inverse covariance are four linear equations in the four counts, and gave a count of 4. With three values, `count` and the two standard errors had always sufficed.

**Cause.** The test of the covariance covered pairs of different terms only, and a number's threshold covers its less frequent values together.

**Fix.** Each value of a number must pass a noisy threshold, or be hidden by noise, for `covariance`; with three values, also for the coefficient.

**Test.** `SmallCountTest.tableFitDoesNotGiveThePersonsWithOneValueOfANumber`.

**Still open.** With two Booleans, `count` and three standard errors give a rare cell; see the [known issues](../../../docs/known-issues.md). A null intercept would close only that design, and not one with
more terms and impossible patterns. Rounding the standard errors up to two digits wherever `covariance` is null would cover all designs of large cohorts. It was not tried, and the oracle must then allow for it.
