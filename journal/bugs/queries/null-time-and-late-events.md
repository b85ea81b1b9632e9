# Events after the last edge hid a null time that selects, or imitated one

**Found by** the independent test of the statistics.

**Symptom.** With ten years of follow-up and a `time` that was null for 50% of the survivors and 10% of the dead, three-year survival was released as 0.59 for 0.64.
With a `time` that was null for a random fifth, 90-day survival was withheld, with a false reason. Incidence, Poisson and Cox results did the same.

**Cause.** `NullTimeSelection` compared the events at any time of the persons without a time with the events up to the last edge of the others.

**Fix.** A measure with a nullable `time` also releases the count of its persons with the event at any time, and the comparison uses that, with a margin of two standard deviations of its noise.
Splitting the censored row would cost no epsilon, but each model has its own rows and thresholds; one more vector serves all four.
A count of null times below the minimum cell size now takes the value that selects least, instead of 5, which could give a false reason.
The odds ratio towards events keeps its limit of 50: persons who exit before the first edge are not counted, so a late first edge lowers the others' share of events.

The oracle accepted any such withheld estimate. It now requires an odds ratio of at least 2 in the direction that the warning names.

**Tests.** `ExcludedUnitsTest.nullTimesAreComparedWithEventsAtAnyTime` and `OracleTest.estimateWithheldForNullTimesNeedsATrueReason`.

**Cost.** 5% of the epsilon of a measure whose `time` can be null; in a Newton fit, 5% of that of its first release.
