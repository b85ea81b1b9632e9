# Histograms on shares

## Problem

Counts, rates, quantiles, survival and logistic regression all end in a histogram over 18M units.
At the baseline it was about three quarters of a readmission query's bytes, and a logistic
regression (2,048 cells, one query in 30 of the standard load) took 30 core-s. One such query
fills the machine for a second, so it decided the p99.

All figures are from `CircuitBenchmark` at 18M persons with cached matrices: MB that a party sends,
and core-s of the three parties without TLS.

## Options

| option | readmission, 40 cells | 600 cells | logistic | verdict |
|---|---|---|---|---|
| A. Baseline: decode and count each cell, or multiply two one-hot vectors in a small ring | 240 | 1,247 | 2,267 | 30 core-s, mostly in ring products |
| B. Rank each unit among the equal units of its block; by Lucas's theorem each digit of a count is an inner product | 205 | 880 | 1,763 (ten times the figure at 1.8M) | less traffic, but no less CPU for 600 cells (11.8 core-s) |
| C. Count every parity of the cell's bits | 164 | 1,453 | 4,824 | half of decoding, still linear in the cells |
| D. C, and send only the carries of small parities | 142 | 679 | 1,745 | chosen |
| D, without planes that are zero by construction | 124 | 549 | 1,166 | chosen; 5.2 core-s for the logistic |

B was measured with batches of 2^19 slots and the others with 2^20, which changes bytes by about 2%.
B is not in the history: D is better at every size that was measured.

D rests on one observation. A parity is linear in its mask and a carry is a product of two sums, so
a carry of weight 2^l is a Reed-Muller codeword of degree 2^l. For 11 bits, 66 of the 2,047 first
carries determine the others, and 561 of the second. From the third on nearly all are needed, which
leaves a quarter of a bit for each cell and unit.

The last row came from the population and not from cryptography. Half of the persons have one
record, and a record is never in its own `from: 1` window. The planner now says so, the variable
folds to a constant, and each constant bit halves those persons' table. The same change took a mean
over a follow-up window from 538 to 297 MB.

Estimated on paper for 2,048 cells, in bits a unit against D's 686, and not built:

| idea | bits | why not |
|---|---|---|
| ring products over a covering code (79 columns instead of 96) | 740 | no gain |
| sort blocks with a network, then count runs | 660 | no gain, hundreds of rounds |
| distributed point functions | 850 | also 768 AES blocks a unit |
| radix partition by secret shuffles, then small tables | 320 | about 2 core-s of random access, for 3 saved |
| shuffle, then open a pseudonym of the cell | 40 | opens the multiset of exact counts |
| compact the cohort to a noisy size | | traffic would depend on clinical values |

D is linear in the cells, and A grows with their square root. On paper A is cheaper again from
about 8,000 cells, and by a third at 20,000. One algorithm was preferred to two.

## CPU of the logistic regression

| step | core-s |
|---|---|
| whole planes in memory, extended in strided tiles | 8.3 |
| no zero fill before the extension | 7.7 |
| extension in an order that stays in the first-level cache | 6.9 |
| tiles are received, extended, added and sent at once; only the own share is stored | 6.5 |
| no extension where 90% of the carries are sent anyway (0.8% more bytes) | 5.7 |
| batches of 2^20 slots | 5.2 |

Wrong guesses: the profile blamed zero filling, then strided loads, and each gave less than
expected. The largest step was the third level, which spent 21,000 XORs a word to save 67 of 2,047
bits. Aligning the tile to 64 bytes gained 22% in a microbenchmark (3.8 to 3.0 ns a step), but heap
arrays cannot be aligned, so it was not pursued.

The inverse transform divides by a power of two, which additive shares cannot do locally. Partial
totals therefore stay in the parity basis, and the release divides once, for 9 more rounds.

## Counts by a sort

Five of the ten heaviest of 200 standard queries were histograms of 1,200 to 3,300 cells, with up to 1,065 bits a unit. The [sort of grouped sums](grouped-sums.md) already
places a sentinel behind each key, so a count needs no column: it is the distance between two sentinels. Lifting their positions from 14 bits to 64 costs 54 bits for each.

| cells | parities, bits a unit | sort |
|---|---|---|
| 2,048 | 688 | 575 |
| 2,584 | 900 | 675 |
| 2,640 | 925 | 625 |

At first that was a loss: the logistic regression's circuits took 10 core-s instead of 6. For 2,048 cells and 262,144 units, the three parties with their replays took 2,800 to 3,200 ns a unit,
against 720 to 990 for parities, on a busy machine. The compiler had not vectorized the products of 16-bit shares, and each permutation was inverted before its use. With vector kernels
and scatters the sort takes 1,400 to 1,900 ns, against 700 to 870. On links, the bytes that it saves there cost about 450 ns.

The sort also takes about 25 more rounds, so it is chosen where it saves 15%. Two partitions were priced on paper against it, for 2,048 cells, and not built:

| partition | bits a unit | why not |
|---|---|---|
| by a keyed hash into 16 buckets, whose padded sizes open | about 180 | a bucket needs 1,750 dummies in each chunk, so it pays only above 60,000 units a chunk, a cohort of about 10%. Every query of many cells would pay another epsilon of 0.025, before its cohort is known |
| by the high digit into bins of one public size, filled with secret dummies | about 230 | it opens nothing that depends on data, but assigning the bins takes 60 to 100 more rounds. That is most of the time that the bytes save at 1 Gbit/s. It would save about 4 MB of a mean query, and 40 of the heaviest 5% |
