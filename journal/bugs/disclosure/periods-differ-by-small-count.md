# Two periods gave a count below 10

**Found by** a review of `periods`.

**Symptom.** With `cohort: period.start_date = '2023-01-01' OR NOT rare`, two periods' counts differed by the 1 to 9 rare persons, with a noise of 2 at epsilon 2.

**Cause.** The flags of differences compare the counts of one group, since groups are disjoint. Periods are groups that share persons.

**Fix.** A query is refused unless the noise of such a difference is at least 10 persons (`PeriodDifferences`), which is the rule for sums of counts without a flag.

| other option | why not |
|---|---|
| flags or noisy thresholds between periods | The denominators of an ordinary series are nearly equal, so most would be withheld. |
| adding noise up to the minimum | The query would pay for an epsilon that it does not get. |
| the minimum in every network | No series could be compared with SQL. A network that permits an epsilon above 25 gives exact differences of two queries anyway. |
| a minimum for the means of several periods | With Gaussian noise it limits every series to an epsilon of about 1.2, and two queries would still give that difference. |

**Tests.** `PeriodPrivacyTest.differenceOfTwoPeriodsNeedsANoiseOfTenPersons` and `defaultNetworkAcceptsTwelveMonthsAtItsLimitButNotTwo`. Two tests there show what is left, and are expected to fail.
