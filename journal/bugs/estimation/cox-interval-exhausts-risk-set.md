# A Cox table fit was attenuated if one interval held most of the events

**Found by** the independent test of the fixes of the estimates.

**Symptom.** Gestational ages with `bins: [0, 330]` gave a hazard ratio of 1.18 (1.07 to 1.29) for 1.53. Stays of about 5 days with `[0, 1825]` gave 1.37 to 1.63 for 1.88.

**Cause.** If nearly all persons at risk have the event within one interval, its person-time does not determine the order of the events. The correction and its allowance
are of first order in the interval's hazard.

**Fix.** `PatternEstimator` releases no fit, with the warning about wide bins, if over half of the events are in intervals of several time steps in which over 85% of the
entrants have the event, or whose events exceed 4 times the mean risk set. The released sums do not show the hazard's shape within an interval, so no correction is possible.
A limit of 1 to 1.5 on the hazard alone would also withhold ordinary last intervals, in which censoring shrinks the risk set, and a share of 40% withheld one of the 30 seeded designs, whose intervals cover.

**Test.** `TimeToEventCoverageTest.coxTableHasNoFitIfOneIntervalExhaustsTheRiskSet`.

**Cost.** Exponential times in such bins were unbiased, and are withheld too. Narrower bins give the fit.
