# A query's rounds

## The problem

With one evaluation a standard query still took 225 rounds, which at 10 ms each way is over 2 s, whatever its size. Batches run concurrently, so only the
deepest counts. That was usually a bucket of 48 slots, with 65 rounds of first-member passes and then a tournament.

## Each change by itself

`CircuitBenchmark -Dqueries=40 -DwarmUpQueries=0`, 18M persons. Cells are MB from one party / rounds. The rows are consecutive.

| change | all | lighter half | heaviest 5% |
|---|---|---|---|
| one evaluation, with [the checks](fault-checks.md) | 95.1 / 225 | 40.7 / 227 | 409 / 201 |
| parity descent | 94.4 / 201 | 40.6 / 198 | 407 / 193 |
| a price for rounds, and shallow circuits | 99.2 / 178 | 43.1 / 171 | 414 / 186 |
| the release's exact division (its stage alone) | -0.06 / -4 | -0.03 / -4 | -0.5 / -7 |
| tournaments of a higher radix, and 85 free rounds; with the division | 101.3 / 164 | 44.5 / 153 | 417 / 171 |
| noise beside the batches (its stage alone, with its check) | 0 / -9 | 0 / -8 | 0 / -8 |

On 100 other queries, all of these together took a query from 91.1 MB and 220 rounds to 97.8 MB and 152, and the heaviest 5% from 367 MB and 227 rounds to 380 MB and 175. Two evaluations had taken 182 MB and 431 rounds.

## Parity descent

A pass took 11 rounds, because it selected a member of every non-empty group. It now takes the first of 8 classes with odd parity, and then always the odd half. Parities are
linear, so only a product over the levels remains: 5 rounds, and about 1.4 bits a lane instead of 2.

A group whose classes are all even yields nobody. The old bound, for sums of independent bits, does not cover that. `OverflowBound` takes the smaller of a Chernoff bound,
which holds because multinomial counts are negatively associated, and a union bound over the groups with several members. Chernoff's alone is too weak for
the last few members, by a factor of the square root of the groups. The least outputs for each unit of capacity, at an overflow probability of 3.5e-12 and a capacity of 500:

| passes | exact selection | 8 classes, 5 rounds | 16 classes, 6 rounds |
|---|---|---|---|
| 5 | 7.9 | 18.4 | 15.0 |
| 6 | 4.4 | 7.8 | 6.3 |
| 7 | 3.1 | 4.7 | 3.8 |
| 8 | | 3.1 | 2.7 |

So one more pass restores the outputs, for a seventh more extraction. Sixteen classes would save a fifth of the outputs for eight more rounds, and were not built.

A row's class cannot be its index modulo 8. Two lanes in one class are then a multiple of 8 words apart, so they share a class in every later pass in which they share a group.
Each pass therefore permutes its rows.

The new schedules made `MaskingTest` fail. The overflow test sent an unkeyed digest of a share, which after a last pass of two rows no longer depended on the receiver's unknown key.
That leaked nothing, but the digest had always shown which bundle remained in an overflow. It is now the keyed zero test.

## The price of a round

Logarithmic adders and comparators save 22 to 33 rounds of a record circuit, for 1.1 to 1.7 times its bytes. A task is one chunk, so the choice cannot depend on the whole query.
Instead each chunk pays for its rounds above a free number.

| free rounds | kB for each further round | all | heaviest 5% |
|---|---|---|---|
| no price | | 94.4 / 201 | 407 / 193 |
| 70 | 20 | 96.7 / 191 | 408 / 194 |
| 70 | 80 | 103.6 / 171 | 420 / 188 |
| 100 | 60 | 99.2 / 178 | 414 / 186 |

The first two rows assumed 1.9 times the bytes. A free number below 100 bought little, because the bucket of 1,024 slots needed 104 rounds in any case: 9 for each level of its tournament.
Its upper levels have few rows, so they now compare all pairs of 4, 8 and 16 rows. That bucket takes 72 rounds, for about 7% more gates, and 85 rounds are free.

## The release

A histogram's counts are multiples of a power of two, and the shift converted them to bits and back, in 10 rounds. `ExactDivision` takes 2. Keeping the factor until the release's own conversion would take none,
but would cost every statistic that many of its 64 bits.

## What is left

The checks' 8 rounds are not overlapped: each verification precedes an opening or the end of a batch. The record circuits' 84 rounds are mostly those of heavy chunks, for which the planner prefers fewer bytes.

## Extraction

Four rows share each load of a selector. The figures are ns for 512 lanes of one row in one pass, on a machine with a load of over 100.

| kernel | microbenchmark |
|---|---|
| one row | 5.5-7.7 |
| four rows, adding into the stripes | 4.4-6.8 |
| four rows, with the sums in registers and strided loads | 4.8-7.4 |
| four rows, copied into one interleaved tile | 5.5-10.0 |
| that tile in aligned native memory | 7.1-8.5 |

With the second kernel and a vector loop for folding the stripes, `Extraction` on four shapes of chunks took 5.2-8.1 ns against 6.4-9.5, in three concurrent runs of each: 23% less on average.
The copies cost more than alignment gains, so aligned memory pays only if the planes are stored there.
