# Newton fits

A table of covariate patterns cannot hold ten covariates with numbers among them, and its noise grows
with the patterns. It stays for small designs: it is exact, and needs one pass where Newton needs five.

| noise for a score of 11 coefficients, with about half of epsilon 1 (calculated) | variance |
|---|---|
| Gaussian by zCDP, each operator adding half the variance | 338 |
| Laplace | 168 |
| K-norm in the maximum norm (chosen): a score lies in a cube, so nothing is clipped | 36 |

Clipping standardized scores was rejected on paper, since it changes the estimate of a misspecified model.

Ten covariates, two of them numbers, on 50,000 persons of `CoverageTest`'s population, at epsilon 1, in
150 plaintext runs. Widths are each coefficient's mean, relative to R's; the target is 1.5.

| model | widths at first | with a ridge of the information's noise | coverage |
|---|---|---|---|
| logistic | 1.15 to 1.38 | 1.06 to 1.32 | 94 to 97% |
| Poisson | 1.18 to 1.72 | 1.16 to 1.63 | 92 to 98% |
| Cox | 1.90 to 3.78 | 1.30 to 2.15 | 94 to 99% |

Without the ridge, early steps overshot where noise had lowered the information. A few runs still give
much wider intervals: the test's own 20 runs average up to 1.76, 1.59 and 2.29.
