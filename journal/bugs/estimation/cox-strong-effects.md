# Cox fits missed strong effects

**Found by** the independent test of the estimates, on a cluster and against R. All three cases need a hazard ratio over about 4, and had no warning.

| symptom | cause | fix |
|---|---|---|
| A rising hazard, and the exposed have a quarter of the follow-up: a Newton fit gave 4.1 to 5.5 for R's 11.2, and 7 of 10 runs missed. | Noisy, damped steps leave the periods' parameters too small. The allowance took the drift of the risk set as linear in the attenuated slope. | `FitSummary.estimateCensoringAttenuation` uses the exponential drift, where the column correlates with the periods and most exits are censorings. |
| A Weibull shape of 0.35 and equal follow-up: a Newton fit gave 9.1 to 10.2 for 7.3, and 8 of 10 missed. | The hazard counts as constant in the first interval. The allowance had a fixed drift of 0.3, where the exposed's early events cause about 1. | The drift is at least `estimateEventDrift`. |
| Times of visits every 182 days: a table fit gave 0.29 to 0.32 for 0.23, and 7 of 10 missed. | A visit's censorings are at risk for all of its events. | The [bound for peaks](cox-censoring-near-a-peak.md). |

**Failed attempts.** Raising the periods' variance by their noise left 31 to 43% of the first case's runs missing. Without the test of the correlation, each strong effect under equal censoring had
the allowance too. Half of the drift left 26% of the second case missing. A narrower first interval would correct the second estimate itself, but adds noise to every Cox fit's life table, so it was not built.

**Tests.** `TimeToEventCoverageTest.coxFitCoversAStrongEffect` and `coxFitCoversInRandomDesignsWithAStrongEffect`. The factors were chosen on the seeds 2,000 to 2,099 of `StrongEffectDesign`. On the seeds 3,000 to 3,099, at epsilon 1:

| fit, persons | designs that miss too often, before and after | intervals that miss | released | median width relative to R's, with exact days | with visits |
|---|---|---|---|---|---|
| table, 20,000 | 1, 0 | 2.2%, 1.3% | 93%, 93% | 1.6, 1.6 | 2.6, 3.0 |
| table, 60,000 | 1, 0 | 1.9%, 0.5% | 97%, 97% | 2.1, 2.3 | 3.1, 4.6 |
| Newton, 20,000 | 0, 0 | 1.9%, 1.2% | 81%, 81% | 3.6, 5.9 | 6.1, 10.5 |
| Newton, 60,000 | 2, 0 | 3.2%, 1.4% | 95%, 95% | 3.2, 4.0 | 7.4, 8.6 |

**Cost.** No epsilon, and the estimates stay biased. In the first case the interval of the log ratio is 7 times as wide as R's, and in the second 23 times. With an edge at the end of the shorter follow-up, or on early days, the estimates covered before this fix.
