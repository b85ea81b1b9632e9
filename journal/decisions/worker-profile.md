# A real worker's profile, and the heaviest queries

## The problem

At 42M records, the queries' spans explained 2.8 of the workers' 4.75 core-s, and [faster kernels](worker-kernels.md) had gained nothing on a cluster.

## The profile

Commit 01f1dc83, 14M records at 17 sites, all 52 nodes on one shared 32-thread machine, with production options but heaps of 2.8 GB. async-profiler sampled three of the six workers, with their
kernel and JVM threads, during 125 standard queries at 5 a second, twice. Milliseconds of all workers for a query:

| item | the first 125 | the next 125 | grows with |
|---|---|---|---|
| JIT compilers | 917 | 468 | nothing; it ends after some hundred queries |
| links: kernel; TLS and copies | 193; 173 | 170; 139 | bytes and rounds |
| the permutation's two passes | 241 | 160 | records |
| tallies; replays, mostly theirs | 56; 55 | 75; 75 | cohorts |
| record circuits | 146 | 141 | cohorts |
| compiling circuits | 158 | 126 | nothing |
| garbage collection | 188 | 116 | records |
| extraction; first member's selection; shuffles | 115; 72; 90 | 106; 64; 77 | records |
| self-tests; gates on packed lanes | 71; 57 | 58; 59 | nothing |
| gRPC | 93 | 58 | sites |
| all other items | 404 | 282 | |
| **all** | 3,029 | 2,174 | |

So the time outside the spans is the compilers, the collector, gRPC, and the permutation's first pass and the circuits' compilation, which run on the common pool. Idle nodes take 0.7 cores, or 0.14 core-s a query at that rate.

## Changes

| change | gain by itself |
|---|---|
| [inlining limits](jvm-options.md#inlining-in-workers) | 0.36 core-s a query in the first 125 queries, and 0.16 in the next |
| each slice is permuted once | 1.03 passes over all slots instead of 1.37, counted for 200 standard queries with unbounded caches |
| a shuffle's rows follow its batch's direction | see below |
| [passes, squares and windows of tallies](grouped-sums.md#squares-passes-and-the-verification-of-openings) | up to 36% of a heavy mean's rounds, and 12% of its bytes |

The permutation took 4.9 ns for each slot and holder on the cluster, and 2.3 in a loop by itself. A part of the cause was a count, not a speed: columns were grouped by the slices that lacked them. Persons with one record
need no window's flag, so those flags formed a second group, and took a second pass over four fifths of the slots. Now slices are grouped by the columns that they lack.

Batches choose a direction of the ring so that both carry equal bytes, but a shuffle always sent to the previous party. In 35 queries of `CircuitBenchmark`, each link in that direction carried 56 MB a query, and each
in the other 32 MB; shuffles were 22 and 2 MB of that. With a limit on each link, equal loads need a fifth less time, by calculation.

Only the first change was measured on a cluster, and none at 42M records.

## What gained nothing

| attempt | result |
|---|---|
| the permutation's first pass in one loop, or with masked indexes | 1.23 to 1.44 ns a slot, against 1.35 |
| staging buffers of 2^18 or 2^16 positions, the latter with indexes of 16 bits | 2.0 and 1.9 ns for both passes, against 2.3, in one run at a load of 44 |
| building matrices in advance | see the table |

The planner's MB for 300 standard queries on 18M persons, after the selection, if every chunk up to a slot count has these matrices:

| cached | mean | heaviest 5% |
|---|---|---|
| none | 83.1 | 391 |
| the order, up to 8 slots | 81.0 | 377 |
| the order, up to 32 slots | 79.4 | 367 |
| the order and every window, up to 4 slots | 75.0 | 351 |
| the same up to 8 slots | 69.9 | 335 |
| the same up to 32 slots | 62.0 | 305 |

The order, which nearly every query uses, saves 4 to 6%. The windows save more, but the 300 queries have about 120 of them, of which 15 are used ten times or more. So the rule that builds a matrix once it would have paid stays.

## The heaviest 5%

They are no single class. Of the 15 heaviest of 300 queries, six are linear regressions, three survival curves, three rates, two means and one a logistic regression. All select over 10% of the persons with four records.
Their 359 MB are 26 for the selection and its passes, 87 to move rows, 122 for the record circuits and 122 for the tallies. A cluster adds 3.6 MB for each uncached plane, of which a regression has up to 30, or about 70 with empty caches.

| part | what stands in the way |
|---|---|
| record circuits | For each slot of a person with four: 17 bits for the index, 25 for a first window, 13 for each further one, and 39 for a window from `end_date`. Leaving out the index's own slot is free only with two slots |
| moving rows | Two messages for each row are the least that hides the kept rows from all three parties, in the protocols that were considered. Selecting the index record before the compaction would move its values once instead of for each slot: about 50 MB of a heavy rate, by calculation. It was not built |
| replication | One bit instead of two needs the seed at two operators, and so a third permutation and a third call to each site |
| the first operator's 17% | It holds no share of narrow columns. Nearly every shuffle has additive inputs, for which all three roles send about as much, so no choice of roles makes up for that |

## Memory

Nothing was changed. A worker's heap is mostly its caches, and the CPU time is further from its target than the memory. Storing seeds in place of pseudorandom shares would now halve the slice cache, and not cut it to a third,
since every second plane is sent to the absent party. A site replica with 75 MB of live data was resident with 470 MB: 204 of heap, 51 of the collector's tables, 47 of direct buffers, and 113 of classes and code.
