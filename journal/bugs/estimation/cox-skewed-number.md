# A Newton Cox interval missed the effect of a skewed number

**Found by** the independent test of [the fix for strong effects](cox-strong-effects.md), on a cluster and against R.

**Symptom.** A number with an exponential tail had a log ratio of 0.149 for each unit. The hazard rose, and its high values had a follow-up of at most 400 days. At epsilon 5, the fit
gave 0.112 to 0.118, and 8 of 10 intervals missed. With plain bounds, the allowance for clamping hides most such misses. With a winsorized number, about half of the intervals missed.

**Cause.** The few persons in the tail raise the life table's first hazards. Those intervals have too few events for a period of their own, so the baseline stays too high where the
tail is at risk, and the slope is attenuated. This is by reading, and agrees with a bias that falls as periods are added. The earlier allowances all vanish with the periods' noise.

**Fix, partial.** `FitSummary.estimateTailAttenuation` adds an allowance that does not. It needs a strong slope, censoring, and a number whose variance among the events exceeds what the first step
shows of its variance in the risk set (`Information.computeTailShare`). The other coefficients, which were 3 to 10% too low, get a fifth of it. The estimates stay biased.

The factors were chosen on 140 designs. A first check on 110 others raised the factor for fits with model weights from 0.2 to 0.4. The table has new seeds again, on which nothing was chosen.
Each pair is before and after, for the winsorized number against Efron's partial likelihood. A case is a design at one epsilon, with 4 to 8 runs; it fails if 95% coverage gives as many misses with a probability under 0.001.

| designs | persons, epsilon | intervals that miss | cases that fail | median width relative to the exact fit's | the same for a Boolean |
|---|---|---|---|---|---|
| 40 with a rising hazard and a censored tail | 20,000, 1 to 30 | 43%, 5.5% | 74, 5 of 175 | 4.4, 13.6 | 1.4, 1.7 |
| 30 such | 100,000, 0.5 to 5 | 56%, 3.4% | 38, 0 of 77 | 3.6, 13.2 | 1.1, 1.4 |
| 40 of `SkewedNumberDesign.drawDesign` | 20,000, 1 to 10 | 8.3%, 1.6% | 4, 0 of 110 | 4.1, 10.6 | 1.5, 1.7 |
| 30 of `StrongEffectDesign`, with a uniform number | 20,000, 1 and 5 | 1.3%, 1.3% | 0, 0 of 60 | 1.4, 1.4 | 3.1, 3.1 |

**What is left.** In the first row, 13% of the intervals miss at epsilon 1, 8% at 2, 2% at 5, 0.3% at 10 and 9% at 30. At epsilon 1, the slope can be under half of the true one, and the allowance is relative to it.
Periods that follow the covariates' means would correct the estimate, but need sums for each interval and covariate; they were not built.

**Tests.** `TimeToEventCoverageTest.newtonCoxFitCoversASkewedNumberWithUnequalFollowUp` and `newtonCoxFitCoversInRandomDesignsWithASkewedNumber`.
`newtonCoxFitCoversIfNoiseHidesTheTailOfASkewedNumber` is expected to fail.

**Cost.** No epsilon, and the same release rates. `RegressionClamping` infers the information from the standard error, so with plain bounds it multiplies this allowance: in these designs the number's
median interval grew from 18 to 90 times the exact fit's, before the factor of 0.4. Avoiding that needs the information as a third output of a fit, which changes the plans' output layout.
