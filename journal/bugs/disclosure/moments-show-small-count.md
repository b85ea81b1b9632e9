# `xtx` and a standardized rate showed counts below 10

**Found by** the independent test of the statistics, and a review of every released field.

**Symptom.** With a `count` variable as a covariate, an entry of `xtx` was the 3 men with a registry entry. A standardized rate with the weights 1,000,000 and 1 was
one stratum's 3 events over its size.

**Cause.** Only pairs of discrete terms had thresholds, and only the total of a standardized rate's events.

**Fix.** `MomentCounts` applies the noisy half of a threshold to a number's distance from each bound within each level, to the products of two numbers' distances,
and to each count of a number with three values. A standardized rate needs enough events, and non-events, in the strata whose persons weigh at least a tenth of the heaviest.

**Test.** `SmallCountTest.momentsAreNullIfANumberCountsTheRarePersons` and `standardizedRateDoesNotShowOneStratumsFewEvents`.

**Cost.** No epsilon. The moments are null more often with skewed numbers, and always beside an interaction term; the coefficients stay.
