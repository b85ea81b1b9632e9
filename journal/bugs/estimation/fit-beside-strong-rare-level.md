# A Newton fit adjusted only partly for a rare level with a strong effect

**Found by** the independent test of the estimates, on a cluster and against R.

**Symptom.** An exposure without an effect had a log rate ratio of 0.62 (0.40 to 0.83), often without a warning. A comorbidity of 1.7% of the persons, most of them exposed, had a rate ratio of 27.

**Cause.** A Poisson or Cox fit with event weights mostly keeps the correlations of its first step, which has no effects. Among the events, the two columns correlate several times as much.
The damped steps have not reached the strong effect, and the last step, with the old correlation, leaves the rest with the exposure.

**Fix.** `FitSummary.computeConfoundingError` allows for such a level's last step as if the correlation had changed: not at all up to a log ratio of 0.7, and by 1 from 2 on. The estimates stay biased.
Measuring the pairs again would correct them, but takes epsilon from every fit, as the schedule is fixed before the effect shows. The factors were chosen on 180 designs with log ratios of 0.5 to 4.
The table has 180 others, with 12 runs each of 20,000 persons at epsilon 1.

| model | intervals that miss, before | after | geometric mean of the standard error |
|---|---|---|---|
| Poisson | 131 of 709 | 18 | 0.12, then 0.21 |
| Cox | 69 of 693 | 14 | 0.13, then 0.18 |
| logistic, unchanged | 25 of 718 | 25 | 0.14 |

Five or more of the 12 intervals missed in 14 designs before, and still do in one, which was not examined.

**Test.** `ConfoundingTest.newtonFitCoversBesideARareLevelWithAStrongEffect`.

**Cost.** Wider intervals beside a level with a ratio over 2, also if it confounds nothing.

**Several rare levels** escaped that allowance. In 120 random designs, 5 to 29% of 20,000 persons were exposed. Of those, 3 to 49% had one of six levels, or 3 to 19% a single one, as had 0.2% of the others.
The levels had one log ratio from 0.8 to 4, and the model also had a winsorized number. Two of the designs were fixed instead, with 0.5% of the others. Each had 12 runs in one process at epsilon 1, with new persons.

| model | levels | intervals that miss | designs with five or more misses, of 30 |
|---|---|---|---|
| Poisson | 1 | 10 of 321 | 0 |
| Cox | 1 | 20 of 305 | 0 |
| Poisson | 6 | 152 of 309 | 16 |
| Cox | 6 | 89 of 264 | 10 |

With one level, two Cox designs missed in 4 of 12 runs.

Noise hides each level's own score, but the sum of a term's rare levels was up to 25 deviations from 0: the fit had not converged. `FitSummary.computeRareLevelsError` treats them as one level,
and allows for twice its remaining step. The variants were compared on 24 designs of six levels with 6 runs each, in which 51 of 116 intervals had missed:

| if the summed score is significant | intervals that miss |
|---|---|
| the allowance for one level | 46 of 116 |
| the remaining step in full | 25 of 116 |
| no coefficient | 9 of 30 |
| twice the remaining step (chosen) | 11 of 116 |

On 33 other designs, the misses fell from 50 to 10 of 150, and the intervals were 2.6 times as wide in the geometric mean. The estimates stay biased.
`ConfoundingTest.newtonPoissonFitCoversBesideSixRareLevels` and `newtonCoxFitCoversBesideSixRareLevels` missed in 14 and 16 of 20 runs without it.

**Still open** with few events, where noise hides the sum too. `newtonFitWithFewEventsCoversBesideSixRareLevels` is expected to fail.

**Also open** if the levels are separate Boolean covariates, since the allowance sums the scores of one term only. In an independent test on a cluster, 38 of 41 Poisson and Cox intervals missed R's value,
against 3 of 42 for the same records as one term. Summing across terms was not tried. `newtonFitCoversBesideSixRareBooleans` is expected to fail.
That test also measured a cost: beside ten balanced bins, the exposure's interval is about 3 times as wide.
