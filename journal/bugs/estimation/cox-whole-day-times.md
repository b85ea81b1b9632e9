# A Cox model of short durations overstated the hazard ratio

**Found by** the independent test of the statistics.

**Symptom.** Stays of 3.5 and 1.75 days gave 2.2 to 2.4, where R has 1.93.

**Cause.** The day of exit had no exposure, so a bin of one day estimated the odds of an event.

**Fix.** Follow-up counts half steps: one for the step of an event, which approximates Efron's method, and two for a censoring. Standard errors allow for the
remainder, which is of second order in the hazard of one step.

**Test.** `TimeToEventCoverageTest.releasedIntervalsCoverInRandomDesigns`, in the designs of 12 days.

**Cost.** One more bit for each time. Where a third of the persons leave each day, the allowance exceeds the sampling error from about 10,000 persons.
