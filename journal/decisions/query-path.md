# The query path

## Roofline at 42M records

46M slots make a plane of 5.8 MB. The table is for one readmission query, summed over all nodes, on
one 32-thread machine.

| part | work | limit | core-s |
|---|---|---|---|
| links | 3 x 127 MB | 0.7 ns a byte ([party-links.md](party-links.md)) | 0.27 |
| circuit | measured in one process, without TLS | | 0.45 |
| permutation | 2 holders x 2 passes x 46M bytes | about 0.5 ns for each gathered byte | 0.09 |
| site scans | 42M rows x about 5 bytes | 10 GB/s a core | 0.02 |
| calls | 34 to sites, 6 to workers, 3 commits on 5 members | about 2 ms each for both ends, on cold caches | 0.12 |

That is about 1 core-s. A count has a tenth of the links and circuit, and the same permutation and
calls. A regression is links and circuit only.

## The first profile at 42M records

Build `e2fa450` before it was merged with the faster circuits; 30 queries one at a time, load average 50.

| core-s a query | aggregators | sites | control and gateways | p50 |
|---|---|---|---|---|
| readmission | 4.3 | 1.4 | 0.26 | 0.39 s |
| count | 1.0 | 0.7 | 0.17 | 0.15 s |

Within the aggregators, a readmission query was 32% links, 17% interpreting instructions on tiny
planes, 9% garbage collection and 6% permutation. The garbage was 1.6 GB a query, two thirds of it
from a plane pool that was too small. A count was 20% permutation. At the sites, 34 to 51% was the JIT
compiler and 15 to 19% gRPC; scanning and masking were under a quarter.

## Changes

Links and caches have their own entries ([party-links.md](party-links.md),
[share-caches.md](share-caches.md)).

| change | gain by itself |
|---|---|
| all narrow columns go to the same two operators | a query with two new columns makes 2 calls to each site and 2 permutations, instead of 2.67 on average. The third operator does less of the work |
| the first pass puts each person's first record in place | 2.41, 2.30, 2.61 to 1.94, 2.17, 2.11 ns a slot (medians of alternating runs, 14M slots, four planes), and 72 MB less index at 42M |
| a cheap plan joins up to four batches | a count has 12 lanes instead of 45, so a quarter of the messages |
| a site sends no header message, compiles a column only if it evaluates it, and reuses its cipher | one message less for each call. `Cipher.getInstance` was 1 to 1.5% of a site's samples |
| control and gateways use only the quick compiler | with both compilers, the JIT was 49% of a gateway's CPU at about 250 queries; with one, 4 to 6%. Control fell from 14.2 to 11.7 core-s for 60 queries. A long run may prefer both; that comparison was spoilt by an overlapping run and not repeated |

## On an idle machine: the main target is missed

42M records, 17 sites, 52 nodes on one 32-thread AMD EPYC machine, `--warm-up 8`, one run each.

Build `f5883d7`; 633 answers on 23 epochs were checked, and none was wrong. It lacks the workaround of
`f20a414` for a miscompiled copy.

| one at a time | p50 | core-s | MB an operator | DuckDB on pooled data |
|---|---|---|---|---|
| count (15 queries) | 0.125 s | 1.1 | 17 | 0.22 s |
| readmission (15) | 0.24 s | 3.5 | 149 | 0.32 s |
| rate in 300 groups (3) | 0.53 s | 9.8 | 580 | 0.44 s |
| regression (3) | 0.60 s | 12.6 | 707 | 0.43 s |
| logistic (3) | 0.87 s | 18.3 | 1,180 | 0.37 s |

A burst of 100 took 17.9 s with no refusal, which is 5.5 queries/s.

| standard load, 5 queries/s | queries | p50 | p99 | core-s a query | memory | readmission alone |
|---|---|---|---|---|---|---|
| `f5883d7`, 20 batches in flight | 100 | 0.68 s | 2.4 s | 4.6 | 80 GB | |
| the same, next phase | 300 | 1.56 s | 15.0 s | 4.8 | 81 GB | 3.5 core-s |
| `55e40c1`, 10 batches (the default) | 200 | 0.62 s | 3.9 s | 4.2 | 80 GB | 3.3 core-s |
| 5 batches | 200 | 1.38 s | 5.9 s | 3.7 | 80 GB | 3.1 core-s |
| 10 batches, heaps of 8 GB | 200 | 0.52 s | 4.0 s | 4.0 | 93 GB | 2.6 core-s |

The last three rows ran in that order on one cluster, with restarted workers, and their answers were
not checked. The sites kept getting warmer (0.88, 0.59 and 0.56 core-s a query), which is most of the
fall in CPU. At 3 queries/s, just after each restart, p99 was 2.4, 1.9 and 4.6 s. The 15 s were made
worse by reruns; see [query-failover.md](query-failover.md).

The cause is CPU. The load keeps about 21 of 32 threads busy, and a logistic regression needs 0.87 s of
the whole machine. Any two heavy queries that overlap exceed 1 s. The default row's profile:

| workers, 3.0 core-s a query | share |
|---|---|
| links: decrypt and read, encrypt, write | 24% |
| garbage collection; 66 marking cycles in two minutes, with 4.2 of 5.6 GB in use after a collection | 11% |
| the regressions' product sums | at least 13% |
| masks | 7% |
| JIT | 6% |
| permutation | 4% |

At the sites, 41% was still the JIT and 14% gRPC. The next steps, by expected gain: fewer bytes for the
regressions, which are 10% of the queries and about half of the bytes; a smaller slice cache through seeds, which
would end the marking cycles; and sites whose code is compiled ahead of time.

[Worker stalls](worker-stalls.md) has what came of that. The cause was not only CPU.

## 100 sites on one machine

With the options of 17 sites, the 200 replicas took 112 GB for 4.2M records, and the machine ran out of
memory. A replica's live data was 50 MB; the rest was a young generation of 256 MB, 100 MB that the
compilers had freed, and classes. One run each, at 5 queries/s:

| options of a replica | memory of all nodes | p99 of queries 101 to 400 | core-s a query at the sites |
|---|---|---|---|
| young generation of 32 MB, two processors, trimmed C heap | 79 GB | 3.8 s | 2.8 |
| and the optimizing compiler only for scans and cryptography | 70 GB | 1.0 s | 1.9 |

Every site gets the same calls, so all 200 JVMs reached their compilation thresholds in the same
second. What remains is about 7 ms for each of a query's 200 calls, in processes whose CPU caches are
always cold. Sites on their own machines share none of this.

## What did not work, and wrong guesses

- **The JIT is a long tail.** One worker compiled for 14.6 s during its first 65 queries, and no package
  had more than a fifth of that. Excluding gRPC from the optimizing compiler would have saved 15% of it,
  so there is no directives file. With 52 JVMs, a short benchmark measures the compilers as much as the
  product.
- **The permutation looked like the cost of a count**, and a radix network of `compress` instructions
  was sketched for it. The profile gave it 0.2 of 2.0 core-s, less than the sites' fixed costs.
- **One preferred replica for each site** would halve the sites' compilation, but a failover would then
  meet uncompiled Vector API code on millions of rows. Both replicas take turns.

## Towards 420M records

| grows on every worker, whatever the shard count | at 420M records |
|---|---|
| layout, 15 bytes a record | 6 GB |
| row cache, 16 bytes a record for the standard load | 7 GB |
| fetch of four new planes, at the operator that receives masked planes | 210 MB a query: 0.17 s at 10 Gbit/s |

Everything else divides by the shard count, and the gateway shards every query from 64M slots on. An
operator could instead fetch each row range once and send each worker only its rows. That is not
built: it needs the shards to agree on their missing columns, which couples their queues. Below 64M
slots a busy network does not shard, so each operator already fetches once.

## The row counters of the permutation's check

`BitCountCheck` counted each row's slots again for every permutation, although the counters depend on the layout alone.
`RowCounters` then cached them for each segment's slices, until [a check without counters](worker-kernels.md#the-permutations-check) replaced both.

One holder, 45.7M slots, four planes, one thread's CPU time on a busy machine; medians of seven passes in two alternating runs:

| | first pass | both passes |
|---|---|---|
| before | 136, 137 ms | 227, 214 ms |
| cached counters | 82, 82 ms | 182, 185 ms |

The second pass is bound by the second-level cache: a gather from a 512 KB buffer took 1.5 to 1.6 ns, and from a 32 KB buffer
0.7 to 0.9 ns. Masking the index to remove the bounds check, packing three indexes into a word and storing eight bytes at once each
changed it by less than the noise. A third pass would cost what the smaller buffer saves.

A parity plane with a public signature needs no counters, but misses half of the single wrong bytes, so it was not built.
