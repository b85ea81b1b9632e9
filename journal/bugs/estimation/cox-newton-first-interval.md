# A Cox fit by Newton steps missed if the hazard fell steeply in the first interval

**Found by** the independent test of the fixes of the estimates.

**Symptom.** With a Weibull hazard of shape 1/3, and one level followed for at most 30 days, the coefficient was 0.22 to 0.32 for 0.05, and half of the intervals missed.

**Cause.** The allowance for the hazard's change within an interval took the slope from the neighbours. The first interval has only one, and a falling Weibull hazard is
unbounded at its start, so the change was understated about eightfold.

**Fix.** `BaselineHazard` fits a Weibull shape to the first two intervals, and allows for the mean event time that it implies. The estimate is unchanged; an early edge in `bins` reduces its bias.

**Test.** `TimeToEventCoverageTest.newtonCoxFitCoversIfTheHazardFallsInTheFirstInterval`, in which 34 of 40 intervals missed.

**Cost.** Intervals are wider if the first interval has many events and exits and the hazard falls after it.
