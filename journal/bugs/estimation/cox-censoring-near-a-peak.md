# Cox fits missed when one level was censored near a peak of the hazard

**Found by** the independent test of the statistics.

**Symptom.** Both levels had one hazard, with 30% of the persons' events near day 1,460, and the exposed were followed for 1,380 days. The table fit gave a hazard ratio of 0.50 (0.45 to 0.56)
for R's 1.0, and the Newton fit missed as well, with no warning.

**Cause.** Both fits assume a smooth hazard within an interval, so a level that left before the peak was charged with its events. The Newton fit's allowance used the slope between the adjacent intervals, which is 0 at a peak.

**First fix.** It allowed for intervals whose hazard was over 1.5 times the adjacent ones', by three factors that were tuned on 27 designs. It left out the first interval, peaks that their interval dilutes,
and levels with equally many censorings on opposite sides of a peak. On 150 new random designs, 21 table fits of a million persons missed in most runs.

**Fix.** `HazardPeaks` finds each interval's events above the lowest Weibull hazard through two nearby intervals, with no smallest ratio. They may all be at one time.

| fit | allowance |
|---|---|
| table | `PartialLikelihood.boundPeakBias` refits each coefficient in the two extreme orders of those events and each pattern's censorings. The mean times of both limit the orders (`PeakRiskSet`). The interval covers any bias up to that change, and there is no fit if an order has none. |
| Newton | It has only the total of an interval's censorings, so it allows for the first-order bias if all are of one level. |

**Rejected.** The range over all orders of all events needs no assumption on the hazard. On designs without a peak its median width is 3.0 times R's for 5,000 persons and 6.0 for 50,000, instead of 1.1.

**Tests.** `TimeToEventCoverageTest.coxFitCoversIfOneLevelIsCensoredNearAHazardPeak`, `coxFitCoversIfOneLevelIsCensoredAfterAnInitialPeak` and `coxFitCoversInRandomDesignsWithAHazardPeak`.
The margin of the counts and the Newton fit's factor were chosen on the seeds 0 to 149 of `PeakDesign`, and on the earlier tests. The table is of the seeds 1,000 to 1,149 at epsilon 1, with 20 runs of a table fit and 6 of a Newton fit.
Each entry is before and after. Widths are medians, relative to R's. Cohorts are drawn from 20,000 persons, whose own sampling errors are small true peaks for a million.

| fit, persons | designs that miss too often | intervals that miss | released | width without a peak | width with one |
|---|---|---|---|---|---|
| table, 5,000 | 6, 1 | 7.3%, 2.9% | 96%, 95% | 1.06, 1.08 | 1.1, 1.4 |
| table, 50,000 | 13, 0 | 8.7%, 1.5% | 99%, 99% | 1.02, 1.07 | 1.2, 2.7 |
| table, 1,000,000 | 21, 0 | 13.1%, 0.6% | 100%, 100% | 1.3, 2.1 | 3.0, 8.9 |
| Newton, 5,000 | 1, 0 | 3.5%, 2.4% | 73%, 73% | 1.60, 1.64 | 2.3, 2.8 |
| Newton, 50,000 | 3, 1 | 5.9%, 1.7% | 97%, 97% | 1.16, 1.24 | 2.4, 4.5 |
| Newton, 1,000,000 | 5, 0 | 6.0%, 0.6% | 99%, 99% | 1.3, 2.2 | 7.8, 20 |

**Cost.** No epsilon, and no estimate changes. Intervals are wider, as above, also if all levels are censored alike, since the table cannot show that. A table's result takes up to six more fits for each coefficient.

**Still open.** A peak beside a gap can leave its interval's count and mean time of events as under a smooth hazard. Only the rejected bound covers that.
`coxFitCoversIfAPeakOffsetsAGapInItsInterval` is expected to fail. The two designs that still miss too often in the table were not examined; sampling or noise can hide a peak in a small cohort.
