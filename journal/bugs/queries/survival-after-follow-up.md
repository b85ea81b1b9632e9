# Survival was released for a time to which nobody was followed

**Found by** the independent test of the statistics.

**Symptom.** Five-year survival was 0.50 for 0.40, from 3.5 years of follow-up.

**Cause.** A subinterval counted as followed if persons were at risk at its start, and three quarters of the subintervals sufficed.

**Fix.** An estimate needs a risk set above the noise in its bin's last time step. Reading the code showed a second fault: the interval assumed that censoring
removes at most half of a subinterval's exposure. It now allows for all censorings to precede the events.

**Test.** `TimeToEventCoverageTest.survivalNeedsPersonsAtRiskAtTheEdge` and `survivalIntervalAllowsForCensoringBeforeTheEventsOfASubinterval`. `CoverageTest` expected an
estimate on a day with almost nobody at risk; that edge is now day 1,000.

**Cost.** In 90 seeded designs the last estimate is released in 55% of the runs at 1,000 persons, against 57%, and equally often from 5,000. Intervals are 3% wider at
1,000 persons and 19% at 1,000,000.
