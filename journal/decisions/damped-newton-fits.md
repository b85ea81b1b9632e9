# Damped Newton fits

This design, with cube noise under pure epsilon, was [replaced](newton-fits.md). Its findings on the fixed point and the minimum of persons still hold.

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

| model | at first (150 runs) | with a ridge of the information's noise (150) | after the search below (1,000) | its coverage |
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

### The second round

The variance of cube noise grows with the square of the vector's length, and 4 of the last Cox score's 15 sums were
not coefficients. Each row is one change's effect on the widest Cox interval, in 150 to 600 runs.

| change | effect |
|---|---|
| the last score leaves out the intervals; the step before predicts them | 1.61 to 1.52 |
| the last score is averaged with that prediction | 0.02 to 0.03 |
| no pairs over the events, where their noise exceeds the first step's | 0.03 |
| stronger damping | 0.03 |
| rejected: a smaller allowance for the cap, 0.5 of the censored hazard | 0.02, but a Poisson coefficient covered in 91.7% |
| rejected: the baseline from each interval's events and time | up to 0.04, but a hazard ratio of 15 covered in 74%, against 87% |

The widest intervals are now 1.27, 1.47 and 1.48 times R's, and the lowest coverage is 93.9% (3,000 runs on new seeds).
A Cox fit sends 12,800 bits for a unit, against 13,500.

The Cox fit of `tools/verification/study-queries/` lost `diabetes` in 12% of runs on the 42M generated records. Its 52,900 persons have
3,250 deaths, 298 of them in that level, and the events' margins had a fixed tenth of epsilon: a noise of about 75. Their share
now grows to a fifth as the events get fewer. No coefficient was lost in 3,000 runs, and that interval went from 1.77 to 1.52
times R's. Two other methods failed there: model weights released the level in 69%, and the method for rare events gave 3.0.

### Other designs

Tuning on one design hid three coverage faults. The first was new, and the others were older.

| design | lowest coverage | cause and change | then |
|---|---|---|---|
| a hazard ratio of 15, 12,000 persons | 89% | Steps on the events' information fall short. The damping and the allowance now depend on the effect. | 94.5% |
| nearly collinear covariates and an omitted interaction, 400,000 persons | 78% | The interaction correlates two columns among the events only. The allowance uses each correlation's drift. | 97% |
| the Poisson model above, 100,000 persons | 91.7% | The cap's bias grows with the cohort, in standard errors. The cap now starts higher. | 93.2% |

| Cox model on 50,000 persons (300 to 1,000 runs) | released before, widest | now |
|---|---|---|
| 10 bins | 99.9%, 2.31 | 100%, 1.86 |
| one strong, misspecified effect | 87%, 3.10 | 99.6%, 2.79 |
| two moderately correlated covariates | 99%, 2.36 | 100%, 1.87 |
| two nearly collinear pairs among seven covariates | 39%, 5.8 | 75%, 8.0 |

## The fixed point

At 42M records the oracle rejected a fit whose coefficients were over 0.05 standard errors from its own. The first version
had one resolution: 16 bits for a probability, 12 for a predictor, and 8 segments of interpolation for each integer. It assumed that
rounding errors average out, but all persons of a covariate pattern have the same one. The predictor's step was the first suspect;
the resolution of a small probability, and of its weight in the information, was far worse.

| largest error without noise, in standard errors | one resolution | chosen by `Precision` |
|---|---|---|
| a logistic model of the standard load, 1.3M persons | 0.24 | 0.015 |
| logistic, Poisson and Cox models, 180M persons | 0.78, 0.35, 0.26 | 0.005 at most |
| a logistic model with 4,000 events among 180M persons | 39 | 0.004 |

At epsilon 1, the last model's intervals covered in 28%, and now do in 96%. Only the last steps need the finer
resolution. It costs up to about 1% more bits at 50,000 persons, and 2 to 4% at 2M.

Rounding a number to 1,024 values is the same kind of fault: with a standard deviation of 6 steps it lowered the
slope by 0.26%, which was 6 standard errors at 180M persons. A unit's sensitivity has no bits left for more values, so the
standard error allows for it.

## Rare events

With 1,500 deaths among 165,000 persons, a noisy table of 1,024 patterns gave no fit: each level's sum has
a noise of 31, and comorbidities have 40 to 180 deaths. Steps on residuals released 4 of 12 coefficients.
Summing the events once, and only the small expected events in each step, releases 10 of 12 in every run, one in
93% and one in 39%, at 1.2 to 2.8 times R's width. Passes over the units would have cost the standard load's
largest regressions gigabytes, so these steps sum over the secret table, which needs no gates.

A level that is released in under half of the runs is released when noise has raised its events. Those
intervals cover in about 90%. Widening by the distance from the threshold changed that by under 3 points;
more epsilon for the last margins raised it from 85%.

That 90% was for levels released in about half of the runs. A sweep from 25,000 to 100,000 persons found 60 to 76%
for levels released in a tenth. The test that selects them is the margin for delta, not the minimum of events.
Standard errors now grow by 1 + (margin / events)^3. On new seeds (1,000 runs at five sizes, logistic and Cox) the lowest
coverage is 93.1%. The price is the widest interval at 50,000 persons: 2.6 to 3.9 times R's in the logistic model, and 2.9 to
4.2 in the Cox model. A factor of at most 1.5 left those levels at 85%. An asymmetric interval would cost less, since all
misses are too high, but a fit's output has one standard error for each coefficient.

Where some units' risk is far above the cap, the cap grows too slowly: intervals still covered, but were 19
times R's at 1,000,000 persons. So from 3,000 events times epsilon, the steps sum residuals again.

## The minimum of persons

The first version showed a coefficient if its noisy weight exceeded 10 by three standard deviations, so
nothing tested a true count. An exact test alone would leak whether a count is 9 or 10. Separate noisy
person counts with a margin for delta would have needed about 7,000 persons in a level, for 3% of epsilon.
Now the margins that the steps measure anyway are the noisy half, and the exact half stays on shares until
they pass. The price: at 5,000 persons, levels under about 1,200 persons are no longer shown.
