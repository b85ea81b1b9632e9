# The digits of a standardized rate gave a stratum's 3 events

**Found by** the independent test of the estimates, on a cluster.

**Symptom.** With two strata, `count`, `events` and ten digits of `rate` had exactly one solution for a stratum's noisy events and size.

**Cause.** A stratum's events have no threshold, since no field shows them.

**Fix.** If a stratum's events or non-events fail the noisy half of a threshold, the rate is rounded to a power of ten of at most a twentieth of its interval, and the interval outwards.
That works here because the stratum's size is unknown too. A researcher who has it from another query can still narrow the events, as in [the other case of digits](digits-give-missing-count.md).

**Test.** `SmallCountTest.digitsOfAStandardizedRateDoNotDetermineAStratumsFewEvents`. The oracle allows half of that step where a stratum has such a count.

**Cost.** Such a rate differs from SQL by up to a fortieth of its interval, which is up to a tenth wider.
