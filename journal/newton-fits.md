# Newton fits

A table of covariate patterns cannot hold ten covariates with numbers among them, and its noise grows
with the patterns. It stays for small designs: it is exact, and needs one pass where Newton needs five.

| noise for a score of 11 coefficients, with about half of epsilon 1 (calculated) | variance |
|---|---|
| Gaussian by zCDP, each operator adding half the variance | 338 |
| Laplace | 168 |
| K-norm in the maximum norm (chosen): a score lies in a cube, so nothing is clipped | 36 |

Clipping standardized scores was rejected on paper, since it changes the estimate of a misspecified model.

## Widths

Ten covariates, two of them numbers, on 50,000 persons of `CoverageTest`'s population, at epsilon 1, in
plaintext. Widths are each coefficient's mean, relative to R's; the target is 1.5.

| model | at first (150 runs) | with a ridge of the information's noise (150) | now (1,000) | coverage now |
|---|---|---|---|---|
| logistic | 1.15 to 1.38 | 1.06 to 1.32 | 1.03 to 1.27 | 94 to 96% |
| Poisson | 1.18 to 1.72 | 1.16 to 1.63 | 1.18 to 1.52 | 94 to 97% |
| Cox | 1.90 to 3.78 | 1.30 to 2.15 | 1.19 to 1.65 | 94 to 98% |

The shares of epsilon were searched one at a time on this population, on the worked drug study, and on
generated admissions with 0.9% and 6% deaths. The figure in each row is the search's objective, about the
root mean square of widths and errors; 40 to 200 runs make differences under 0.05 noise.

| change | effect |
|---|---|
| the cap grows by 1.25 at 4 standard deviations, not by 1.5 at 2.5 | 1.51 to 1.46, and a further 0.03 |
| a prior variance of 0.02 for correlations, not 0.09 | 1.43 to about 1.39 |
| correlations over all units first, updated by those over the events; intervals' steps relative to their mean | the widest Cox interval with 6% deaths, 5.8 to 2.0 |
| rejected: the logarithm of each level's ratio as its step | 1.51 to 1.63; the terms count the same noise twice |
| rejected: a curvature term in the intercept's step | no change |
| rejected: a cap of 1.15 and four steps | Cox 1.47 at most, but one Poisson coefficient covered in 84% |

With a cap of 1.4, the last score's noise alone gives the rarest Cox coefficient about 1.4.

## Rare events

With 1,500 deaths among 165,000 persons, a noisy table of 1,024 patterns gave no fit: each level's sum has
a noise of 31, and comorbidities have 40 to 180 deaths. Steps on residuals released 4 of 12 coefficients.
Summing the events once, and only the small expected events in each step, releases 10 of 12 in every run, one in
93% and one in 39%, at 1.2 to 2.8 times R's width. Passes over the units would have cost the standard load's
largest regressions gigabytes, so these steps sum over the secret table, which needs no gates.

A level that is released in under half of the runs is released when noise has raised its events. Those
intervals cover in about 90%. Widening by the distance from the threshold changed that by under 3 points;
more epsilon for the last margins raised it from 85%.

Where some units' risk is far above the cap, the cap grows too slowly: intervals still covered, but were 19
times R's at 1,000,000 persons. So from 3,000 events times epsilon, the steps sum residuals again.

## The minimum of persons

The first version showed a coefficient if its noisy weight exceeded 10 by three standard deviations, so
nothing tested a true count. An exact test alone would leak whether a count is 9 or 10. Separate noisy
person counts with a margin for delta would have needed about 7,000 persons in a level, for 3% of epsilon.
Now the margins that the steps measure anyway are the noisy half, and the exact half stays on shares until
they pass. The price: at 5,000 persons, levels under about 1,200 persons are no longer shown.
