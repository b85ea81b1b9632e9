# An incidence counted events before the start of follow-up

**Found by** the review of the measures' clamping.

**Symptom.** With 1,000 events at a negative `time` and 1,000 in 10,000 person years, the rate was 0.2. Poisson models did the same.

**Cause.** The time was clamped to 0, and only an event after `max` was censored.

**Fix.** An event counts only from 0 to `max`. The person stays in `count`, without person time. Survival and Cox models already left such persons out.

**Test.** `ExcludedUnitsTest.eventAtANegativeTimeDoesNotCount`.

**Cost.** One comparison, if the time can be negative.
