# Cheaper record circuits

## The problem

Between operators with 1 Gbit/s and 20 ms, a lone query spent 1.6 of its 2.6 s in rounds, and at 1.7 answers/s the links were 80% full. In `CircuitBenchmark`
the record circuits were the largest part of both: 40 of 98 MB, and 88 of 153 rounds. Moving the rows cost another 26 MB.

That benchmark takes 490 core-s for 100 queries. The figures below are therefore sums over the planner's routes for 200 queries on 18M persons, with each compiled
circuit's exact bits and rounds. They leave out the selection, the noise, the release and the checks, and the tally's rounds. For the start, they give 96.7 MB where the benchmark
measures 92.9 on its 100 queries. Cells are MB from one party / rounds of the deepest chunk.

## Each change by itself

| consecutive changes | all | lighter half | heaviest 5% |
|---|---|---|---|
| the start | 96.7 / 103 | 38.0 / 92 | 423 / 124 |
| comparisons by inner products; tournaments without empty rows, and with radix 3 | 89.5 / 93 | 34.3 / 87 | 406 / 100 |
| narrow dates; only the planes that are read are moved; the anchor is the tournament's key | 79.4 / 88 | 29.9 / 82 | 382 / 94 |
| carry-skip adders in place of logarithmic ones; carry-save sums | 79.6 / 87 | 29.9 / 81 | 384 / 89 |
| 120 kB for each round above 75, instead of 60 kB above 85 | 82.3 / 82 | 31.1 / 76 | 391 / 81 |
| [large histograms by a sort](histograms.md#counts-by-a-sort), without the logistic's 2,048 cells, which were mispriced at first | 81.3 / 82 | 31.1 / 76 | 376 / 81 |

With all changes of this entry, `CircuitBenchmark` measures 81.3 MB and 130 rounds on its 100 queries, against 97.8 MB and 152. The heaviest 5% fell from 380 MB and 175 rounds to 322 MB and 145.
That run also has the new shuffle and the clamped estimands. No cluster was measured.

## Comparisons

A ripple comparator sent 16 bits in 16 rounds, and a logarithmic one 46 bits in 5. But an XOR of ANDs costs one bit, and the result is the XOR of each prefix's equality times a linear term.
A block of m bits thus costs m - 1 equalities and one sum. Blocks of 1, 2, 3, 4 and 5 bits compute their equalities at the same time, so 15 bits take 15 bits and 5 rounds.

A tournament had padded each level to whole groups, so 3 slots cost six operations on a key instead of four. The remaining rows now pass to the next level.
A group of three costs three comparisons and one selection, as much as two groups of two. A small search chooses the radixes.

## Narrow dates

An [earlier attempt](query-planning.md#what-was-dropped) was dropped because it made the cached matrices specific to a query. Now an order matrix is that of the whole date, which orders the candidates
like the narrow key, and a window's matrix depends only on the modulus, not on the period. The flag's bounds are multiples of at least 512 days, so few such columns exist.

A window from `end_date` stays at 16 bits unless the query bounds `end_date`, because a stay may end in 2075. That is most rates.

| option for those | why not |
|---|---|
| a range of dates in the dictionary | the default dictionary would reject dates that sites hold today |
| opening whether a selected person has a long stay | it depends on a record |
| the lower bound alone | 15 bits and a flag |
| testing the high bits by the weight of their Gray code | on paper 23 bits a slot instead of 31, but 11 more for each person |

## Unread planes

A column was moved whole if any wire had been created for it. So a count without variables moved the dates of a tournament that no output read, and a window on persons with one record
subtracted a date from itself. The inputs are now those that the outputs reach.

## The price of a round, again

The same blocks give an adder of about `2 * sqrt(width)` rounds for 1.5 bits a bit: 11 bits take 5 rounds, as in Sklansky's adder, which sends over twice as much. A shallow record circuit
now sends 1.17 times the bytes for 0.76 times the rounds. At 1 Gbit/s and 10 ms, a round takes as long as 1.25 MB.

| free rounds | kB for each further round of a chunk | all | heaviest 5% |
|---|---|---|---|
| no price | | 78.5 / 95 | 380 / 97 |
| 85 | 60 | 79.6 / 87 | 384 / 89 |
| 75 | 60 | 80.9 / 85 | 386 / 88 |
| 60 | 60 | 82.8 / 82 | 389 / 83 |
| **75** | **120** | 82.3 / 82 | 391 / 81 |

No price goes much lower, because first member's passes take 36 to 46 of those rounds.

Bundles of 8 persons were expected to save 1 to 2 MB in sparse chunks. In place of other sizes they saved 0.1 MB. Beside them they cost 1.7 MB and 3 rounds, since twelve schedules
must share the overflow probability, and each then needs another pass. They were not kept.

## Smaller changes

| change | gain by itself |
|---|---|
| a clamp compares both bounds with the unclamped value | a mean of sums sends 93 MB instead of 98, in 10 fewer rounds; a regression 103 instead of 107. For every comparison of a clamped value it cost survival 4 MB, since that value is narrower |
| a sum of products counts its overflows in up to 4,096 lanes, not in one for each pair | up to 15 rounds of a small tally, by calculation |
| the block comparator for constants with many runs | it lost the subtrees that windows share: 45 bits instead of 40 for three bounds. Reverted |

These were priced on 100 queries, which then sent 75.9 MB, and were not built:

| idea | MB | note |
|---|---|---|
| group counts that need not be distinct primes | 75.3 | a bound on what a search for small capacities could gain |
| schedules for the capacity less half the mean padding | 74.4 | needs a joint bound on the padding and the overflow |
| a price for a shuffle's local work that is 43% lower, as its processor time now is | 75.4 | more chunks would be shuffled, on processors that are saturated |
| a round key with the number of passes | | a batch waits for its most passes and then its deepest circuit, but that adds only one round |

## Long histories

On the EHR population a query had sent 426 MB, and evaluated 46M of 58M slots even for a rare code. A chunk of persons with 512 slots held 4,096 of them, and its padding is 857 to 4,300.
These are the planner's sums for 40 queries on 213,000 persons, without the 11 longest histories, after the changes above.

| slot counts above 64 | most slots of a chunk | all | lighter half |
|---|---|---|---|
| powers of two | 2M | 426 | 289 |
| also 96, 192 and 384 | 2M | 358 | 242 |
| powers of two | 4M | 367 | 228 |
| powers of two | 8M | 312 | 153 |
| powers of two | 32M | 274 | 94 |
| **also 96, 192 and 384** | **8M** | 277 | 147 |

A chunk is the unit of scheduling and of a batch's memory, so it stays at 8M slots. Existing segments keep their slot counts until they are merged.

That is still 3.4 times the standard population's bytes, and 563 MB for the heaviest two. Those select most persons, so they evaluate 49M slots at about 90 bits each. Only records
in date order would change that: the first candidate would cost 2 bits a slot, and a window a search for each person. That needs a cached secret permutation for each person, and its checks.

## What stands in the way

| part of 81 MB | why it stays |
|---|---|
| records, 30 | 45 to 100 bits for each evaluated slot. Cached matrices for all usual windows and up to 8 slots would save about 17 MB, but by calculation cost 8 GB to build, or 500 queries |
| moving rows, 25 | at least 3 bits for each bit of a member, and more in sparse chunks, which trade outputs for cheaper passes |
| tallies, 14 | over half is in the heaviest 5% |
| passes, 12 | 1.4 bits for each bundle in each of 6 to 8 passes, whatever the cohort |
