# A Poisson model gave every coefficient the cohort's dispersion

**Found by** a search for the cause of single coefficients that covered in 92 to 93% of the runs.

**Symptom.** In the accuracy table's model of ten covariates on 100,000 persons, a rare diagnosis missed in 80 of 1,000 runs, and the frequent covariates in 35 to 49.
With early events and a rare level of high risk, 29 of 200 intervals missed.

**Cause.** With a falling hazard, the dispersion's excess over 1 grows with a person's expected events. One pooled value understates it for a level of high risk.

**Fix.** A table fit takes the largest dispersion of the cohort, the level and its reference. A Newton fit measures only the pooled one, and scales its excess by the level's relative risk.
Measuring it for each column would lengthen the vector of scores, and so raise the noise of every coefficient.
That left the diagnosis at 76 misses, as the cap on a unit's expected events also biased it by 0.3 standard errors. A Poisson fit's cap now grows faster with the cohort. A higher cap
at every size, or a doubled allowance, also fixed it, but widened the intervals on 50,000 persons to 1.52 and 1.65 times R's.

**Test.** `TimeToEventCoverageTest.poissonIntervalAllowsForTheDispersionOfItsLevel`.

**Cost.** None without overdispersion, and about 2% of width in the accuracy table.
