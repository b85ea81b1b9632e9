# Compaction

## The problem

Every circuit ran on all 18M persons, and the first benchmark hid that: it repeated a few windows, whose
matrices were cached. Under the varied load (median cohort 0.39% of persons, mean 2.3%), commit f122a1f at 42M
records took 10.7 core-s a query and sent 359 MB in the median, 737 MB in the mean and 6.4 GB at most. At
5 queries/s it refused 62 and then 102 of 200 queries. Its cold first minute had a p99 of 28 s. That is one run.

## The routes, each by itself

`CircuitBenchmark` with `-Droutes`, 18M persons, epsilon 1, no matrices. Cells are MB for a party / core-s of
all three; the CPU times are from a shared machine. A forced first-member route is dense where it would
enlarge a chunk.

| query | records that match the index | dense | first member | record shuffle | unit shuffle | planner |
|---|---|---|---|---|---|---|
| rate | 0.05% | 636 / 2.0 | 98 / 1.0 | 164 / 3.7 | 596 / 3.0 | 78 / 1.0 |
| | 0.5% | | 169 / 1.1 | 185 / 2.8 | 597 / 3.3 | 119 / 1.1 |
| | 5% | | 517 / 1.9 | 338 / 3.9 | 604 / 3.3 | 324 / 2.6 |
| mean of a sum | 0.05% | 971 / 2.7 | 107 / 1.0 | 186 / 3.5 | 843 / 4.1 | 81 / 1.0 |
| | 0.5% | | 190 / 1.3 | 210 / 3.8 | 845 / 4.2 | 127 / 1.2 |
| | 5% | | 639 / 2.3 | 397 / 3.9 | 862 / 4.1 | 377 / 2.6 |

No route wins a whole query, so the planner chooses for each chunk, and chains the two: first member brings a
sparse chunk to 3 times its capacity, and a shuffle of that is cheap. A shuffle of everything costs more CPU than
the dense circuit, because it is random access where the circuit is bit-sliced. The unit shuffle only pays for
large tables over large cohorts.

## Choices

- **Schedules.** The design guessed 2.3 to 2.8 outputs for each member. That holds only if overflows may be
  frequent. They are visible, so they are charged to delta, and a search at 1.5e-11 gave 17.8 times the capacity
  for 4 passes, 5.7 for 5, 3.1 for 6 and 2.2 for 7. Each pass costs two bits for every person, so the planner
  has three schedules.
- **Random groups without a shuffle.** A bucket is ordered by site and row, so a cohort is clustered in it. The
  permutation into layout order is public and paid for anyway, so it now also assigns pseudorandom lanes.
- **One capacity for each chunk.** One for each query would need far less padding, but the cohort's share
  differs greatly between persons with 1 and with 30 records, and shards would wait for each other. Slices
  grew to 1M persons to keep the number of paddings down.
- **1% of epsilon is too little at epsilon 0.1**: about 18,000 dummies for each chunk, against a median of about
  2,000 members. Small queries give up to 5%.
- **Rounds.** Selecting a group's member by halving took two rounds for each level. A parallel prefix above the
  third level cut a query from 235-282 rounds to 197-249, and left the bytes within 2% for seven of eight
  classes. The eighth, survival, had changed its statistics in between.
- **The debit moved before the evaluation**, since a capacity depends on data. The selection opens nothing, so it
  overlaps the debit's log entry.
- **Matrices stayed**, because the dense load needs them (a readmission query sends 124 MB with them and 387
  without). Building them at the second use would be a loss for compacted cohorts, so a slice gets them only
  once queries have spent half of their cost on it.

An independent reading of the privacy argument found that reruns with other cache states could try all three
schedules while one overflow was charged. All three are charged now.

## On a cluster

At 4.2M records, three alternating runs against commit f122a1f gave a p99 of 1.08-1.31 s against 2.02-2.09 s at
5 queries/s, and 29-30 MB against 74-81 MB. The `dense` load's median rose from 0.15-0.16 s to 0.17-0.18 s.

At 42M records the bytes fell to 154-203 MB, but the CPU only to 7.5-8 core-s, of which the workers take 6. The
profile at 10M records had suggested about 3, so it was a poor guide; none was taken at 42M. The machine answers
about 3 queries/s. At 5 queries/s both workers of one operator stopped answering in two of three runs. The
cause was the heap, and much of that CPU time was its garbage collection; see [worker memory](worker-memory.md).

## The floor, and what is left

A median query needs about 12 MB to replicate two new planes, 5 MB to select and count, and some 10 MB for
its cohort's records. The circuits of a count send 65 MB. The gap is the first-member passes (about 27 MB) and
the small chunks of persons with many records (15 to 30 MB), whose padding is as large as they are.

A worker's profile under the standard load at 10M records is flat: TLS and sockets 25%, the first-member
extraction 9%, the permutation into layout order 10%, shuffles 11%, gates 10%, compiling circuits 5%, building
matrices 4%, and the share checksums 3%.

At 42M records a worker that holds the narrow columns spends 22% in TLS and sockets, 20% in the permutation,
23% in first-member compaction, 13% in shuffles, 8% in gates, 5% building matrices and 3% compiling. Garbage
collection adds a tenth. The extraction and the permutation are bound by memory, not by instructions.

| later change | gain by itself |
|---|---|
| odd batches reshare towards the previous party | a worker had sent 86% of its bytes to one peer; now both directions of each link carry them. No CPU change |
| counting a batch's members without padding each chunk to the largest | up to 3 MB a query, by calculation |
| a compacted chunk credits a matrix only with what is left after moving it | meant to remove most of the 5% above; not measured alone |
| selecting bundles of three or six persons in very sparse chunks. They replaced the schedules of five and six passes | at 0.2% of the records, a count sends 57 MB instead of 67, and a rate 86 instead of 95. At 3%, 1 to 2% more |
| extracting eight rows for each tile of the selectors, to keep those in the second-level cache | none: 0.94-1.07 against 0.86-1.00 core-s in `CircuitBenchmark`. Reverted |
| extracting two rows in one loop, for half the reads of the selectors | none: 22-24% of the profile against 24%. Reverted |
| no unrolling of the extraction's short vector loops (`-XX:LoopMaxUnroll=1`) | 2.0-2.2 against 3.3-4.2 ns a vector in a microbenchmark, or about 2% of a worker. The option applies to all loops. Not adopted |
| vector kernels without bounds checks | none, within 3%. Not adopted |
| a vector gather in the permutation's second pass | 0.76 against 1.07 ns a slot in a microbenchmark on a busy machine, or under 2% of a query. Not adopted |

## A profile of the bytes

Sampling the sender's stack once for each megabyte divided a mean standard query of about 150 MB into record circuits 32%,
first member 18%, shuffles 15%, tallies 14%, replicating new filters 11%, building matrices 7% and the selection 4%.

It also explained why `dense` had become slower than in commit dec2177. The suspects had been the large chunks, the copies
between passes and the wait after the selection; none of them showed. **A pass tallied the union of its chunks' planes.** Persons with one
record have no follow-up value, so the planner priced their nine chunks at nothing and put them into one batch, which then
ran the whole tally of a mean on 9M persons, in one thread. The circuit benchmark's batches of three had hidden that.

The rows below are consecutive. Figures from `CircuitBenchmark` are the mean MB of a count, a rate, a sum and a regression, at
0.03%, 0.2%, 1% and 4% of the records. They began at 69, 88, 157 and 311. CPU times are from a busy machine.

| change | gain by itself |
|---|---|
| only chunks with equal planes share a tally and a batch | on the cluster, the `dense` mean had sent 317 MB against an estimate of 96; it now sends about 100 |
| the shuffle takes first member's additive shares, and its last tile is not padded | 64, 78, 139, 288. A member's bit costs 3.2 sent bits instead of 4.8 |
| an epsilon of 0.025 instead of 0.01 for the capacities. The old padding just exceeded 2^12, so each shuffle had 8,192 dummy rows; now 2,048 | 43, 62, 126, 281, for 1.5% more noise at epsilon 1 |
| three times the price for local work. A gate takes 0.28 ns with TLS, a pass 0.006 ns a bit, and a shuffle 0.4 ns a bit | 43, 63, 130, 288. The `dense` readmission takes 0.6 core-s instead of 1.0, at equal bytes. Five times the price gained no more |
| schedules of five to seven passes, by capacity; the planner also prices the outputs that are not shuffled | 47, 65, 130, 279; the sparsest take 0.76 core-s instead of 0.85 |
| the planner may drop a matrix whose dates are moved anyway | with all matrices but one cached, 47, 66, 129, 247 instead of 55, 78, 142, 250. With all of them: 51, 67, 110, 177, so they still earn their memory |
| windows that lack a matrix divide the credit for their common subtraction | builds were 6% of the bytes instead of 12%, in one run each |
| a fit's noise is scaled on wires of 224 rows, not by 60,000 gates | the `dense` logistic's release takes 63 ms instead of 246 |

What failed:

| attempt | result |
|---|---|
| other extraction kernels: one flat loop with a table of offsets; accumulators in registers; those for four rows at once; vectors across 16 transposed rows | 86-94, 94-105, 69-79 and 78-95 ms against 81-107 for 22M vector steps. The same loop in C takes 31 ms, on aligned data in the first-level cache. The best would gain under 3% of a worker |
| a plain loop for the checksums | 5.2% of a worker against 3.0% |
| bundles of 3 and 6 instead of 2 and 4 | within 1% |
| descending a group by parities, which are free, in all but the last two passes | by the overflow bound, 10.5 instead of 15.5 bits a person, for 10-20% more outputs: about 2% of the bytes. In all passes, 45-70% more outputs |

Not built:

- Dates clamped to the study period, with 12 bits instead of 16, for up to 10% of the bytes. An end date has no such bound,
  and each range would be another cached column.
- Giving the seed of a filter to two operators, which halves its replication (4% of the bytes), but adds a third permutation.
- One capacity for all chunks with more than 16 slots.
- Sampling the release's noise during the evaluation, for about 10 rounds.
