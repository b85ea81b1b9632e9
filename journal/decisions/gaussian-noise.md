# Discrete Gaussian noise

**Problem.** With Laplace noise, n vectors of statistics each get 1/n of epsilon. At epsilon 1, a Table 1 of 30 rates released a cell from 918
events, and a linear regression of 31 covariates had a noise of 479 in its count. With Gaussian noise under zCDP, noise grows with the square root of n.

## When the planner takes it

A query's epsilon converts to a small rho: 0.0137 at epsilon 1. One count then has a sigma of 6, against Laplace noise of 1.4, so Gaussian noise is smaller
only from 18 vectors on. Its thresholds are lower from about 4 vectors on, since a margin is 6.6 standard deviations instead of 15.

| option | result |
|---|---|
| one distribution for the query | a count beside a large regression either loses, or keeps the regression on Laplace noise |
| rho in proportion to each vector's squared share of epsilon | all noise changes by one factor, but a count beside a regression takes nearly all of rho |
| choose by the threshold | at 10 measures it halves the threshold, but raises the noise of every estimate by a third; existing queries would get wider intervals |
| **a pool of sections, each of which must get less noise in every vector** | no statistic of an existing query gets more noise |

Across sections, rho follows the shares of epsilon. Within one it follows the squared weights, so the ratios on which the estimators were tuned stay.
The flags of differences and the capacities keep their pure epsilon; [a fit](newton-fits.md) is always in the pool. The L1 sensitivities serve as L2 ones: one person can put all into one statistic.

The flags of differences skip sums whose noise has a standard deviation of 10. That rule estimated the noise from the shares of epsilon, which would have
overstated Gaussian noise and so skipped needed tests. It now reads the allocated noise.

## The sampler

It must be a fixed circuit, for any sigma up to 1e15, within about 2^-111 of the ideal distribution: delta grows by `e^epsilon` times that distance for each statistic.

| option | bits sent | why not |
|---|---|---|
| rejection from Laplace samples | not counted | needs a secret square, a secret exponential and an oblivious choice among the attempts; several times the rounds |
| one table of the whole distribution | 550 times sigma | sigma is 1e11 for the square of a cost |
| narrow tables with constant thresholds, compiled for each sigma | 2,000 for each bit of sigma, calculated | a regression has many sigmas, each with a circuit to compile |
| a deconvolved table plus 32 uniform numbers | 15,000 in all, calculated | cheapest for a wide sigma, but its error bound would be ours alone, and a table needs a Fourier sum in 80 digits |
| narrow tables with a relative error of 2^-40 | 1,000 for each bit of sigma, calculated | the error goes into epsilon instead of delta, and adds up over a project |
| **a sum of narrow tables, whose thresholds are lanes** | 3,700 for each addend of 1.27 bits of sigma | |

A table's 64 thresholds fill one word. The uniform number is decoded once into one-hot digits, after which a digit's comparison with a public threshold is
linear and free. That takes 42 ANDs for each threshold, where a coin of the Laplace sampler takes 184.

| standard deviation | addends | bytes of a sample: Gaussian | Laplace |
|---|---|---|---|
| 3 | 1 | 464 | 496 |
| 8.2 | 3 | 1,392 | 620 |
| 30 | 4 | 1,856 | 682 |
| 1e6 | 16 | 7,424 | 1,612 |
| 1e11 | 30 | 13,920 | 2,666 |

Both take 8 rounds. These are the bytes of the party that sends most, counted on three parties in one process.

## What it gains and costs

At epsilon 1, release 0.3.0 against this design. Bytes and rounds are of the release circuit, for one party and one evaluation.

| query | noise of the count | smallest likely cell | KB | rounds |
|---|---|---|---|---|
| a count, 12 rates, a regression of 3 covariates | unchanged | unchanged | unchanged | unchanged |
| 18 rates | 29.0 to 28.4 | 544 to 281 | 332 to 409 | 60 |
| 30 rates | 48.3 to 36.7 | 918 to 362 | 438 to 617 | 63 |
| linear regression, 5 covariates | 29.0 to 26.4 | 511 to 255 | 39 to 149 | 25 |
| 11 covariates | 84.6 to 51.5 | 1,583 to 502 | 117 to 413 | 30 |
| 31 covariates | 479 to 216 | 9,679 to 2,143 | 821 to 2,721 | 34 |

Less variance is not better in every respect. These are 1,000 cohorts each at epsilon 1, with the pool off and on: the coverage, the released share, and the widest interval against R's.

| linear regression | persons | Laplace | Gaussian |
|---|---|---|---|
| 4 covariates, just past the break-even | 1,000 | 100% of 33%, 15.3 | 99% of 26%, 13.5 |
| | 5,000 | 97% of 100%, 5.57 | 97% of 100%, 5.58 |
| 9 covariates, some rare | 1,000 | none | 100% of 20%, 61.6 |
| | 5,000 | 100% of 50%, 40.6 | 98% of 58%, 10.7 |
| | 50,000 | 95% of 100%, 4.74 | 96% of 100%, 3.21 |

The first row releases less. A likely cause, not tested: at equal variance, Laplace noise is more often near 0, and so more often leaves a marginal fit stable.

Of the standard load, only linear regressions change: at most by 1.9 MB and 37 ms of processor time for each party. A query with both
distributions runs the two samplers in turn, which adds 8 rounds. If wide Gaussian noise in many groups becomes common, the deconvolved table is the next step.

## Checks

No differential-privacy library was available as a dependency. The conversion equals the two values that OpenDP's tests publish for a sigma of 4, and the exact
delta of the noise is below the granted one. The sampler's rounded tables are convolved in 80 digits, and compared with the definition. Sampling cannot reach the tails or
the low digits of a comparison, so a test gives the circuit each threshold and the number below it. Wide samples are compared with Hipparchus' normal distribution.
