# A Cox fit was biased if a minority of its events exhausted one interval

**Found by** the review of the rule that withholds a fit if over half of its events are in such intervals.

**Symptom.** If the last 40% of the events fell within a few days, the log hazard ratio was 0.29 for 0.41, with a standard error of 0.02. If the effect was only among
those events, it was 0.01 for 0.12, also by Newton steps. With 70 to 80% of the risk set in one burst, the estimate was a tenth too low.

**Cause.** Events per person-time follow the hazard only if the events are spread over the interval. For a burst, their derivative with respect to the log hazard falls
to 0.92 at a risk of 50%, 0.58 at 85%, and 0 at 100%. The allowances were proportional to the estimate, which is near 0 in exactly that case.

**Fix.** `OrderingBias` sums that loss over the intervals, by their share of the events. Both Cox fits allow for the lost part of a constant effect, and for an effect of
fixed size that only those intervals have. An allowance from the interval's own score was rejected: a tight burst has a score of 0 whatever its effect.
Withholding more fits was rejected, as the last interval of most uncensored data is exhausted.

**Test.** `TimeToEventCoverageTest.coxFitCoversIfOneIntervalHasConcentratedEvents`.

**Cost.** None below a risk of about 20% in each interval. If an exhausted interval has 20% of the events, a Boolean's standard error is at least about 0.08, also if the times in
it are exponential; edges where the events are remove that. A log hazard ratio above about 0.8 that only such an interval has can still be missed, as no released sum depends on it.
