# A Cox fit of ten covariates missed where the noise hid the baseline's periods

**Found by** the seeded designs of `TimeToEventCoverageTest`, with seven more covariates.

**Symptom.** On 12,000 persons with very unequal follow-up, the exposure's coefficient was 0.62 for 0.69, and 25 of 100 intervals missed.

**Cause.** Without noise and damping, the bias was 0.027, and its allowance covered it. The damped steps and the shrunk correlations raised it to 0.07. Every allowance was computed from the
same noisy periods and correlations, so it was smallest in the runs with the largest bias.

**Fix.** `FitSummary.estimateHiddenAttenuation` gives the allowance a floor from two precise quantities: the predictor's variance, and that of the risk set's log size. It applies as far as the noise of
the periods' score leaves them unfitted. The noise of a correlation with a period is also multiplied by that period's error, and is no longer subtracted from the drift.

| tried | misses of about 150 |
|---|---|
| before | 37 |
| the second moment of the correlations, and their product with the periods' errors | 34 |
| the floor alone, with an assumed variance of 0.05 for a period | 24 |
| the floor times 1.5, with 0.015 | 1 of 100 at 8,000 persons, and 1 of 97 at 16,000 |

In ten other designs with unequal follow-up, at both sizes, the most misses of a coefficient were 6 of 99.

**Test.** `TimeToEventCoverageTest.coxFitOfTenCovariatesCoversWithVeryUnequalFollowUp`.

**Cost.** That design's standard errors grow by about half. In the accuracy table's model on 50,000 persons, they grow by 2 to 5%.
