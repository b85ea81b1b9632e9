# The interval of an incidence was too narrow if events were early

**Found by** the review of the measures' variances.

**Symptom.** If half of the persons die on the first day and the others survive, the variance of the log rate is twice Poisson's, and about 17% of the intervals missed.

**Cause.** The variance assumed a constant hazard. Early events also shorten the person time, which adds to their effect on the rate.

**Fix.** `SummaryEstimators.boundDispersion` takes the worst case that the released sums allow, up to a factor of 4. Measuring the events' times was rejected, as it would take epsilon
from the counts, and so raise the threshold.

**Test.** `TimeToEventCoverageTest.incidenceCoversIfEventsAreEarly`.

**Cost.** The interval is wider by at most half of the rate times `max`: 5% where a tenth of the persons would have the event, and about 30% in the accuracy table.
