# A table fit's covariance gave the persons with one value of a number

**Found by** a second reader of the change that added `covariance`.

**Symptom.** With over 16 groups, a number is fitted to a table of patterns. For a lone number of four values, `count` and the inverse covariance are four linear equations in the four counts, and gave a count of 4. With three values, `count` and the two standard errors had always sufficed.

**Cause.** The test of the covariance covered pairs of different terms only, and a number's threshold covers its less frequent values together.

**Fix.** Each value of a number must pass a noisy threshold, or be hidden by noise, for `covariance`; with three values, also for the coefficient.

**Test.** `SmallCountTest.tableFitDoesNotGiveThePersonsWithOneValueOfANumber`.

**The standard errors alone.** With two Booleans, `count` and three standard errors were four equations in the four cells. A null intercept would have closed only that design, and not one with
more terms and impossible patterns. Each standard error is now rounded to two digits wherever `covariance` is null.
Rounding up took a design of rare events to 2.04 times the width of R. Rounding to the nearest value hides as much, and moves an interval by at most 5% either way.
That was not enough for two terms that differ in only k persons: a linear model showed 0.23 for 5 persons and 0.17 for 9, which is the outcome's deviation over the root of k.
So in a linear model or a table of patterns, a level's coefficient is also null if a pair of levels is rare and its information, given the other terms, is at most that of 9 persons.
