# The main job on separate machines

## The question

Leased tasks, one evaluation and parity descent have run only on one machine, where a round costs microseconds and the CPU is the limit.
Between operators with 1 Gbit/s and 20 ms, do rounds, bytes or coordination set the wait, how far is it from the limit, and what happens when a
worker is lost or slowed? One machine cannot answer that at 42M records: its nodes already need all 32 cores, so shaped links there would measure the CPU.

The smallest cluster that answers it is that of the target: six 8-core workers, and eight machines for the other roles and the client.

## The first run

Commit 506d2ef4, the standard population (seed 77, 41,982,777 records) and load, with production JVM options. One run.

| machines × cores | nodes |
|---|---|
| 6 × 8 | one worker each; 1 Gbit/s each way and a round trip of 20 ms between each pair of operators |
| 4 × 8 | 34 site replicas |
| 2 × 8 | three linkers and two shufflers |
| 1 × 4; 1 × 8 | control and the gateways; the client |

They are virtual machines with 4 GB for each core. Their traffic passes through tunnels that use their cores, other links have a round trip of 2 ms, and
their host withheld up to 5% of the CPU time. A profiler sampled 13 nodes during the third and fourth phase.
**The oracle checked all 451 answers, on 37 epochs, and none was wrong.** That took 12 minutes on the client.

| phase, in order | queries | refused | p50, s | p99, s | core-s | MB; heaviest 5% | rounds | target |
|---|---|---|---|---|---|---|---|---|
| the first query after the load | 1 | 0 | 18.6 | | 278 | 22 | 48 | |
| 1 query/s, first minute | 60 | 0 | 6.8 | 15.4 | 14.9 | 173; 524 | 175 | |
| one at a time | 20 | 0 | 2.57 | 3.67 | 12.3 | 135; 364 | 160 | p50 1.5 s |
| 1 query/s | 100 | 0 | 5.0 | 15.9 | 10.2 | 139; 563 | 169 | p99 3 s |
| 4 queries/s, of which 1.67 were answered | 100 | 16 | 10.7 | 42.2 | 6.1 | 98; 321 | 173 | 3 answers/s |
| 1 query/s, a worker cut off for 50 s | 70 | 0 | 3.6 | 19.3 | 7.9 | 105; 363 | 161 | p99 5 s |
| 1 query/s | 30 | 0 | 4.1 | 7.5 | 8.6 | 133; 285 | 162 | p99 3 s |
| 1 query/s, a worker's link at 100 Mbit/s | 70 | 0 | 12.0 | 33.2 | 9.4 | 176; 546 | 205 | p99 5 s |

Every target is missed. The waits of the overloaded phase are those of its answers, and its refusals had a p99 of 0.15 s. The faults were timed by the clock, so the
slow link may have begun up to a few seconds before its phase. On other machines of the same sizes, release 0.3.0 had a lone median of 5.4 s, and answered 0.7 queries/s.

### One query at a time

The limit is 0.72 s: 60 rounds of 10 ms, and 30 MB at 2 Gbit/s.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.041 | 0.041 |  |  |  |  |  |  |  |
| load | 0.064 | 0.085 | 0.085 | 0.02 | 0.003 | 0 | 0 | 0.002 | 0.014 | 0 | 0 |
| queue | 0.103 | 0.114 | 0.114 | 0.038 | 0 | 0 | 0 | 0 | 0.038 | 0 | 0 |
| fetch | 0.263 | 0.32 | 0.32 | 0.18 | 0.002 | 0.001 | 0 | 0.046 | 0.131 | 9.5 | 0.024 |
| permute | 0.297 | 0.346 | 0.346 | 0.018 | 0.008 | 0 | 0.001 | 0.007 | 0.001 | 10 | 0.017 |
| select | 0.578 | 0.635 | 0.635 | 0.299 | 0.007 | 0.005 | 0.002 | 0.284 | 0.001 | 20.3 | 23 |
| evaluate | 2.29 | 2.49 | 2.49 | 1.78 | 0.054 | 0.045 | 0.004 | 1.67 | 0.01 | 119 | 166 |
| release | 2.33 | 2.65 | 2.65 | 0.105 | 0.003 | 0.002 | 0 | 0.078 | 0.022 | 13.3 | 0.071 |
| **all worker phases** | 2.33 | 2.65 | 2.65 | 2.44 | 0.078 | 0.053 | 0.006 | 2.09 | 0.218 | 162 | 187 |
| answer |  |  | 2.69 |  |  |  |  |  |  |  |  |

The machines were 89% idle. The query's 162 rounds are 1.6 s of its 2.7 s, and its bytes about 0.75 s.

### One query a second

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.084 | 0.084 |  |  |  |  |  |  |  |
| load | 0.125 | 0.155 | 0.155 | 0.035 | 0.008 | 0 | 0.001 | 0.006 | 0.019 | 0 | 0 |
| queue | 0.187 | 0.214 | 0.214 | 0.063 | 0 | 0 | 0 | 0 | 0.063 | 0 | 0 |
| fetch | 0.557 | 0.602 | 0.602 | 0.378 | 0.003 | 0.002 | 0.001 | 0.123 | 0.249 | 11 | 0.034 |
| permute | 0.585 | 0.65 | 0.65 | 0.029 | 0.014 | 0 | 0.003 | 0.01 | 0.001 | 4 | 0.008 |
| select | 1.32 | 1.47 | 1.47 | 0.788 | 0.017 | 0.007 | 0.011 | 0.748 | 0.005 | 24.4 | 29 |
| evaluate | 4.05 | 4.7 | 4.7 | 2.98 | 0.071 | 0.043 | 0.022 | 2.83 | 0.016 | 129 | 95 |
| release | 4.35 | 4.93 | 4.93 | 0.268 | 0.005 | 0.002 | 0.001 | 0.174 | 0.086 | 13.8 | 0.065 |
| **all worker phases** | 4.35 | 4.93 | 4.93 | 4.54 | 0.119 | 0.055 | 0.04 | 3.89 | 0.44 | 178 | 124 |
| answer |  |  | 4.99 |  |  |  |  |  |  |  |  |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.074 | 0.074 |  |  |  |  |  |  |  |
| load | 0.136 | 0.312 | 0.312 | 0.08 | 0.014 | 0 | 0.01 | 0.016 | 0.04 | 0 | 0 |
| queue | 0.172 | 0.382 | 0.382 | 0.107 | 0 | 0 | 0 | 0 | 0.107 | 0 | 0 |
| fetch | 0.722 | 1.24 | 1.24 | 0.694 | 0.006 | 0.004 | 0.006 | 0.28 | 0.397 | 20 | 0.095 |
| permute | 0.951 | 1.45 | 1.45 | 0.111 | 0.044 | 0 | 0.038 | 0.028 | 0.001 | 0 | 0 |
| select | 1.6 | 2.71 | 2.71 | 1.05 | 0.016 | 0.008 | 0.022 | 0.998 | 0.008 | 20 | 61.5 |
| evaluate | 8.45 | 15.4 | 15.4 | 9.73 | 0.171 | 0.134 | 0.078 | 8.38 | 0.964 | 218 | 631 |
| release | 8.45 | 15.8 | 15.8 | 0.181 | 0.004 | 0.003 | 0 | 0.173 | 0.001 | 24 | 0.091 |
| **all worker phases** | 8.45 | 15.8 | 15.8 | 12 | 0.255 | 0.149 | 0.155 | 9.87 | 1.52 | 282 | 693 |
| answer |  |  | 15.9 |  |  |  |  |  |  |  |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 2.25 to 96.5 | 8% | 7% | 0% | 5% | 80% | 1670 | 7.55 | aggregator 6.8, site 1.7, control 0.8, shuffler 0.4, gateway 0.4, linker 0.1 | 41% |
| the rest | 96.5 to 101 | 7% | 7% | 0% | 2% | 84% | 1720 | 4.73 | aggregator 6.7, site 1, control 0.8, gateway 0.5, shuffler 0.1 | 61% |

- **The workers waited for each other's messages,** for 82% of their threads' time. The links were about half full, yet a round of `evaluate` took 23 ms, and 43 ms under overload.
  So a round's small message presumably queues behind other lanes' bytes; the queues themselves were not measured.
- **The slowest query had more work:** a regression of 693 MB. One triple ended at 8.5 s and the other at 15.4 s, although both share the same links.
- The first operator sent 103 MB of a mean query, and the others 122 MB each.
- With a worker cut off, the slowest query was a count of 50 MB. It waited 6.3 s for a lease that ran, and 7.1 s for a batch's permit.
- With a slow link, the slow triple kept a tenth of the bytes, and the slowest query's lease was replaced only after 21 s.
- The first query waited for its workers' indexes, and for the page faults of their heaps.

### The load

328 s and 5,840 core-s, against a limit of 15 s on these 100 cores and a target of 120 s.

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 17 | 35.4 | 67.2 | 74.7 | 37.3 |
| site commit | 17 | 46.3 | 87.8 | 95.9 | 10.8 |
| shuffler mix | 1 | 218 | 218 | 218 | 122 |
| shuffler link | 1 | 303 | 303 | 303 | 85.7 |
| shuffler layout | 1 | 328 | 328 | 328 | 22.8 |
| in an epoch | 17 | 328 | 328 | 328 |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 0.206 to 329 | 15% | 4% | 0% | 0% | 80% | 653 | 194 | site 11.2, linker 4.5, shuffler 0.9, aggregator 0.7, control 0.3, gateway 0.1 | 56% |
| until 90% of the sites had committed | 0.206 to 88.1 | 22% | 3% | 0% | 0% | 75% | 139 | 134 | site 20.9, aggregator 2.2, control 0.3, shuffler 0.1, gateway 0.1 | 88% |
| shuffler mix | 96.1 to 218 | 17% | 6% | 0% | 0% | 77% | 1460 | 288 | site 13.7, linker 4.1, shuffler 1.7, control 0.3, gateway 0.2, aggregator 0.2 | 77% |
| shuffler link | 218 to 304 | 11% | 3% | 0% | 0% | 86% | 227 | 161 | linker 11.2, site 0.8, control 0.3, shuffler 0.2, gateway 0.1, aggregator 0.1 | 94% |
| shuffler layout | 306 to 329 | 4% | 2% | 0% | 0% | 94% | 164 | 77 | shuffler 2.8, site 1.1, control 0.4, aggregator 0.3, linker 0.2, gateway 0.1 | 27% |

The four steps run one after another, and each is bound by one machine: that of the largest sites' first replicas, that with two linkers, and the lease holder's.

## The second question

The queue, the hedges, the circuits and the load have changed since, and the links have a send window that was tested only on an emulated link. What do they gain on
the same layout of machines, and is the wait shorter with that window or without it?

## The second run

Commit ecb0ba93 on fresh machines with the first run's layout, loaded by its parent commit. The figures are those without the [send window](link-priorities.md#on-separate-machines-and-its-removal), one run each. All nodes
were restarted before the first four phases, and the workers before the last three. The fault phases have the first run's queries; the others do not. Some queries were sent twice, so a site may have had their columns cached.
**This is no alternating comparison:** the two runs had different machines.
**The oracle checked all 1,083 answers, on 89 epochs, and none was wrong.** They include those with the window.

| phase | queries | refused | p50, s | p99, s | core-s | MB; heaviest 5% | rounds | first run: p50, p99 | target |
|---|---|---|---|---|---|---|---|---|---|
| the first query after the load | 1 | 0 | 16.4 | | 319 | 22 | 47 | 18.6 | |
| 1 query/s, first minute | 60 | 0 | 5.2 | 17.1 | 15.9 | 157; 461 | 150 | 6.8, 15.4 | |
| one at a time | 20 | 0 | 1.80 | 6.2 | 11.4 | 129; 551 | 140 | 2.57, 3.67 | p50 1.5 s |
| 1 query/s | 100 | 0 | 2.85 | 7.0 | 9.2 | 132; 499 | 137 | 5.0, 15.9 | p99 3 s |
| 4 queries/s, of which 1.90 were answered | 100 | 1 | 13.1 | 33.5 | 6.3 | 101; 371 | 142 | 10.7, 42.2 | 3 answers/s |
| 1 query/s beside a sweep of 20 regressions, of which 11 were refused | 70 | 0 | 4.6 | 15.3 | 8.0 | 147; 599 | 148 | | twice the usual p99 |
| 1 query/s, a worker cut off for 50 s | 70 | 0 | 2.8 | 10.4 | 7.3 | 99; 336 | 136 | 3.6, 19.3 | p99 5 s |
| 1 query/s | 30 | 0 | 3.2 | 4.8 | 8.6 | 108; 240 | 137 | 4.1, 7.5 | p99 3 s |
| 1 query/s, a worker's link at 100 Mbit/s | 70 | 0 | 7.1 | 27.7 | 10.0 | 172; 534 | 179 | 12.0, 33.2 | p99 5 s |

Every target is still missed. On equal queries, the two phases without a slow link have 6 and 19% fewer bytes, and 15% fewer rounds.
Fits of ten covariates on 50,000 persons took 9.4 s (logistic), 12.9 s (Poisson) and 22.0 s (Cox, which ran first) through `ruvale query`, against a target of 20 s. The oracle does not check those.

### One query a second

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.034 | 0.034 |  |  |  |  |  |  |  |
| load | 0.055 | 0.077 | 0.077 | 0.02 | 0.004 | 0 | 0.001 | 0.003 | 0.012 | 0 | 0 |
| queue | 0.083 | 0.106 | 0.106 | 0.031 | 0 | 0 | 0 | 0 | 0.031 | 0 | 0 |
| fetch | 0.21 | 0.255 | 0.255 | 0.136 | 0.001 | 0 | 0 | 0.013 | 0.121 | 1.9 | 0.005 |
| permute | 0.226 | 0.283 | 0.283 | 0.015 | 0.008 | 0 | 0.002 | 0.004 | 0.001 | 3.7 | 0.007 |
| select | 0.543 | 0.835 | 0.835 | 0.436 | 0.011 | 0.005 | 0.006 | 0.413 | 0.001 | 22.2 | 26.5 |
| evaluate | 1.95 | 2.64 | 2.64 | 1.61 | 0.036 | 0.024 | 0.006 | 1.53 | 0.011 | 101 | 97.5 |
| release | 1.99 | 2.82 | 2.82 | 0.109 | 0.004 | 0.002 | 0 | 0.099 | 0.004 | 13.4 | 0.1 |
| **all worker phases** | 2.09 | 2.82 | 2.82 | 2.36 | 0.065 | 0.031 | 0.015 | 2.06 | 0.182 | 138 | 124 |
| answer |  |  | 2.84 |  |  |  |  |  |  |  |  |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.041 | 0.041 |  |  |  |  |  |  |  |
| load | 0.068 | 0.075 | 0.075 | 0.021 | 0.007 | 0 | 0 | 0.002 | 0.012 | 0 | 0 |
| queue | 0.094 | 0.095 | 0.095 | 0.025 | 0 | 0 | 0 | 0 | 0.025 | 0 | 0 |
| fetch | 1.45 | 1.45 | 1.45 | 1.35 | 0.006 | 0.005 | 0.001 | 0.199 | 1.14 | 20 | 0.05 |
| permute | 1.52 | 1.6 | 1.6 | 0.09 | 0.044 | 0 | 0.017 | 0.029 | 0.001 | 0 | 0 |
| select | 4.52 | 4.52 | 4.52 | 2.98 | 0.071 | 0.038 | 0.087 | 2.77 | 0.016 | 20 | 258 |
| evaluate | 8.66 | 8.66 | 8.66 | 4.14 | 0.173 | 0.108 | 0.017 | 3.83 | 0.011 | 187 | 379 |
| release | 8.88 | 8.88 | 8.88 | 0.224 | 0.011 | 0.004 | 0 | 0.208 | 0.001 | 20 | 0.016 |
| **all worker phases** | 8.88 | 8.88 | 8.88 | 8.83 | 0.311 | 0.155 | 0.122 | 7.04 | 1.21 | 245 | 634 |
| answer |  |  | 8.93 |  |  |  |  |  |  |  |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 0.254 to 93.7 | 8% | 6% | 0% | 0% | 86% | 1560 | 6.64 | aggregator 5.8, site 1.9, control 0.5, shuffler 0.3, gateway 0.3, linker 0.2 | 26% |
| the rest | 93.7 to 102 | 8% | 6% | 0% | 0% | 86% | 1390 | 2.94 | aggregator 6.3, site 2.1, control 0.5, shuffler 0.3, gateway 0.3, linker 0.1 | 28% |

### What stands in the way

1. **The heaviest queries' bytes.** The slowest query, a regression on a large cohort, sent 634 MB, which is 2.5 s on full links. 258 MB of that went before its debit, in `select`, which replicates uncached columns.
   At a mean of 132 MB the links are half full, so other queries queue behind such a one. 3 answers/s need at most 83 MB a query.
2. **Rounds set the median.** A lone query's 139 rounds are 1.4 s of its 1.8 s, and 0.25 s pass before its debit.
3. **A slow link is detected too late.** The slow triple kept only 4% of the bytes, but the slowest query spent 21 s in its `select`, and had a failed attempt whose cause was not logged.
4. The first operator still sends 17% less than the others.
5. A typical query's last worker ends 0.7 s after its median one.

### The load

345 s and 5,504 core-s, against 328 s and 5,840. **It did not get faster.** Sites took 3,435 core-s instead of 3,672, far less gain than the 24 to 36% measured [in one JVM](site-load.md).

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 17 | 36.1 | 80 | 83 | 37.3 |
| site commit | 17 | 50.3 | 98.8 | 101 | 12.5 |
| shuffler mix | 1 | 250 | 250 | 250 | 149 |
| shuffler link | 1 | 319 | 319 | 319 | 69.1 |
| shuffler layout | 1 | 345 | 345 | 345 | 26.2 |
| in an epoch | 17 | 345 | 345 | 345 |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 0.182 to 345 | 14% | 4% | 0% | 0% | 82% | 619 | 186 | site 10, linker 3.8, shuffler 1, aggregator 0.7, control 0.3, gateway 0.1 | 44% |
| until 90% of the sites had committed | 0.182 to 98.9 | 21% | 3% | 0% | 0% | 75% | 141 | 132 | site 20.8, aggregator 2, control 0.3, shuffler 0.3, gateway 0.1 | 88% |
| shuffler mix | 101 to 250 | 12% | 6% | 0% | 1% | 82% | 1200 | 242 | site 8.6, linker 3.7, shuffler 1.7, control 0.3, aggregator 0.2, gateway 0.1 | 51% |
| shuffler link | 250 to 319 | 10% | 4% | 0% | 0% | 86% | 257 | 185 | linker 11, site 0.8, control 0.3, shuffler 0.2, gateway 0.1, aggregator 0.1 | 83% |
| shuffler layout | 319 to 345 | 3% | 2% | 0% | 0% | 95% | 135 | 62.4 | shuffler 2.5, site 0.8, control 0.3, aggregator 0.3, gateway 0.2, linker 0.1 | 27% |

The mix took 149 s instead of 122 s, although no machine was more than 51% busy. So it now waits for something else than the sites' CPU time. The two shufflers and their tunnels are the next suspect; that was not measured.

A later batch of 1.5M rows was published after 55 s, of which the workers' [indexing](layouts.md#indexing-before-the-publication) took 0.9 s.

After each restart of all nodes, control had no stable leader for 30 to 50 s. Its five members and the gateways shared four cores, and a cold leader lost its first term. [The rest](../bugs/control/no-leader-after-a-cold-start.md) were restarts of their Raft servers.

## The third question

Leased tasks, row owners and the cheaper load have never run above 42M records or with more than two triples. At 420M records and 100 sites, with ten times the machines and links, is the p99 at 1 query/s
within 1.5 times that of 42M, also with a worker lost and another slowed, and which step grows faster than the records? One machine holds 42M records at most.

The smallest clusters that answer it are that of the target at 42M, with 100 sites, and one of ten times its machines. The first also rehearses the second. Workers join only after the load, which does not need them.

Before the large run, a cluster of 2-core workers and 14M records asks what a query on 20 triples costs whatever its size, and why uneven links made the run at 42M collapse.
A third, small cluster compares the remedy for that collapse with its parent commit, which needs a real bottleneck's losses.

The answers are in [ten-times-the-records.md](ten-times-the-records.md) and [link-priorities.md](link-priorities.md#uneven-links).
