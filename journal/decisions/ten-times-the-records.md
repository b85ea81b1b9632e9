# 420M records at 100 sites

[The question](separate-machines.md#the-third-question) was whether ten times the records, machines and links keep the p99 at 1 query/s within 1.5 times.

## Method

The standard population (seed 31) and load, with production JVM options, on virtual machines with 4 GB for each core. Operators had a round trip of 20 ms, and 1 or 10 Gbit/s each way between each pair.
Traffic passed through tunnels that use the machines' cores. Workers joined after the load. **One run of each size, on different builds:** 42M ran 314982e3, and 420M ran 9fd0e392
with the [remedies for congestion](link-priorities.md#uneven-links), whose heavy means have a third fewer rounds. The hosts withheld 10% of the CPU time at 42M, and 3% at 420M. Both differences favour the larger run.

| machines × cores | 42M | 420M |
|---|---|---|
| workers | 6 × 8 | 60 × 8 |
| linkers; shufflers | 3 × 5; 2 × 4 | 32 × 5; 20 × 4 |
| 200 site replicas | 7 × 8 | 41 × 8 |
| control and gateways; client | 3 × 4; 1 × 8 | the same |

The oracle checked all 181 answers at 42M, and none was wrong. At 420M it checked all 300 answers of the timed phases, on 32 epochs, and none was wrong.

## Queries

The first two phases have the same queries at both sizes, after 15 untimed ones.

| 1 query/s | size | queries | refused | p50, s | p99, s | core-s | MB; heaviest 5% | rounds |
|---|---|---|---|---|---|---|---|---|
| first 50 s | 42M | 50 | 0 | 3.7 | 12.2 | 15.3 | 131; 470 | 154 |
| | 420M | 50 | **27** | 13.1 | 71 | 174 | 1,545; 5,413 | 222 |
| next 100 s | 42M | 100 | 0 | 3.5 | 15.1 | 12.8 | 129; 560 | 153 |
| | 420M | 100 | 0 | 4.3 | 12.5 | 83.7 | 1,355; 5,164 | 148 |
| **after the fix below and a restart of the workers**: first 40 s, after 8 lone queries | 420M | 40 | 1 | 12.5 | 61 | 136 | 1,566; 4,751 | 204 |
| next 60 s | 420M | 60 | 0 | 4.2 | 12.7 | 82.0 | 1,295; 4,106 | 142 |
| then a worker lost, and another's link at 250 Mbit/s, from the 16th second | 420M | 70 | 0 | 7.1 | 29.1 | 97.5 | 1,380; 5,284 | 183 |

Waits are those of the answers. Once warm, the p99 is 0.83 times that of 42M, and 1.93 times with the two faults, so both targets are met. **The first minute misses it.**
The base is itself five times its target of 3 s: with 17 sites, on other machines, it was 7.0 s.

### The warm 100 s at 420M

The limit is 0.72 s at both sizes.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.058 | 0.058 |  |  |  |  |  |  |  |
| load | 0.365 | 0.571 | 0.672 | 0.022 | 0.002 | 0 | 0.001 | 0.003 | 0.015 | 0 | 0 |
| queue | 0.411 | 0.646 | 0.755 | 0.049 | 0 | 0 | 0 | 0 | 0.049 | 0 | 0 |
| fetch | 0.82 | 1.08 | 1.17 | 0.434 | 0.005 | 0.003 | 0.007 | 0.178 | 0.241 | 18.1 | 3.83 |
| permute | 0.832 | 1.09 | 1.2 | 0.013 | 0.006 | 0 | 0.002 | 0.004 | 0.001 | 6.45 | 0.112 |
| select | 1.28 | 1.77 | 2.15 | 0.474 | 0.009 | 0.005 | 0.008 | 0.446 | 0.006 | 26 | 300 |
| debit | 1.28 | 1.77 | 2.15 | 0.019 | 0 | 0 | 0 | 0 | 0.019 | 0 | 0 |
| evaluate | 2.82 | 3.56 | 4.14 | 1.63 | 0.026 | 0.018 | 0.019 | 1.55 | 0.013 | 112 | 687 |
| release | 2.82 | 3.84 | 4.36 | 0.066 | 0 | 0 | 0 | 0.011 | 0.055 | 13.8 | 0.091 |
| revoked | 3.21 | 3.22 | 3.28 | 0.113 | 0 | 0 | 0 | 0.006 | 0.106 | 3.2 | 0.519 |
| **all worker phases** | 2.98 | 4.1 | 4.37 | 2.8 | 0.048 | 0.026 | 0.038 | 2.19 | 0.491 | 153 | 984 |
| answer |  |  | 4.41 |  |  |  |  |  |  |  |  |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.102 | 0.102 |  |  |  |  |  |  |  |
| load | 0.19 | 0.327 | 0.419 | 0.057 | 0.004 | 0 | 0.014 | 0.016 | 0.023 | 0 | 0 |
| queue | 0.251 | 0.419 | 0.447 | 0.08 | 0 | 0 | 0 | 0 | 0.08 | 0 | 0 |
| fetch | 1.14 | 1.68 | 1.77 | 0.878 | 0.006 | 0.003 | 0.032 | 0.36 | 0.477 | 19 | 4.8 |
| permute | 1.15 | 1.7 | 1.78 | 0.022 | 0.006 | 0 | 0.007 | 0.008 | 0.002 | 0 | 0 |
| select | 1.82 | 2.56 | 2.71 | 0.702 | 0.008 | 0.004 | 0.011 | 0.67 | 0.009 | 21 | 188 |
| debit | 1.86 | 2.56 | 2.71 | 0.122 | 0 | 0 | 0 | 0 | 0.122 | 0 | 0 |
| evaluate | 9.99 | 12 | 12.4 | 8.06 | 0.102 | 0.063 | 0.066 | 7.81 | 0.019 | 193 | 4800 |
| release | 9.99 | 12.4 | 12.5 | 0.124 | 0 | 0 | 0 | 0.007 | 0.116 | 13 | 0.068 |
| **all worker phases** | 10.2 | 12.5 | 12.5 | 10 | 0.127 | 0.07 | 0.129 | 8.87 | 0.849 | 237 | 4990 |
| answer |  |  | 12.6 |  |  |  |  |  |  |  |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 1.66 to 92.2 | 7% | 7% | 0% | 3% | 82% | 16600 | 393 | 68.9, site 9.3, shuffler 4.8, control 1.6, linker 0.9, gateway 0.8 | 49% |
| the rest | 92.2 to 101 | 4% | 5% | 0% | 2% | 89% | 7190 | 515 | 33.2, site 6.6, shuffler 4.9, control 1.6, linker 1, gateway 0.8 | 62% |

Workers wait for rounds, as at 42M. The slowest query had more work: a mean of costs with 4,990 MB. The typical query's median worker ends at 3.0 s and its last at 4.4 s, and no worker was last in over a tenth of the queries.

### The warm 100 s at 42M

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.181 | 0.181 |  |  |  |  |  |  |  |
| load | 0.239 | 0.264 | 0.264 | 0.025 | 0.005 | 0 | 0.001 | 0.004 | 0.016 | 0 | 0 |
| queue | 0.275 | 0.311 | 0.311 | 0.044 | 0 | 0 | 0 | 0 | 0.044 | 0 | 0 |
| fetch | 0.616 | 0.683 | 0.683 | 0.353 | 0.003 | 0.002 | 0.001 | 0.166 | 0.18 | 15.9 | 0.06 |
| permute | 0.633 | 0.716 | 0.716 | 0.02 | 0.011 | 0 | 0.002 | 0.006 | 0.001 | 1.9 | 0.004 |
| select | 1.24 | 1.43 | 1.43 | 0.674 | 0.012 | 0.005 | 0.008 | 0.6 | 0.048 | 20.9 | 25.8 |
| debit | 1.24 | 1.43 | 1.43 | 0.001 | 0 | 0 | 0 | 0 | 0.001 | 0 | 0 |
| evaluate | 3.01 | 3.37 | 3.37 | 1.85 | 0.032 | 0.023 | 0.007 | 1.78 | 0.01 | 107 | 77.2 |
| release | 3.1 | 3.56 | 3.56 | 0.14 | 0.003 | 0.002 | 0 | 0.134 | 0 | 13.6 | 0.096 |
| **all worker phases** | 3.11 | 3.56 | 3.56 | 3.1 | 0.066 | 0.033 | 0.02 | 2.69 | 0.299 | 157 | 102 |
| answer |  |  | 3.68 |  |  |  |  |  |  |  |  |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.172 | 0.172 |  |  |  |  |  |  |  |
| load | 0.327 | 0.331 | 0.331 | 0.027 | 0.007 | 0 | 0.002 | 0.008 | 0.011 | 0 | 0 |
| queue | 0.358 | 0.384 | 0.384 | 0.037 | 0 | 0 | 0 | 0 | 0.037 | 0 | 0 |
| fetch | 0.767 | 0.897 | 0.897 | 0.457 | 0.002 | 0.001 | 0.001 | 0.174 | 0.277 | 20 | 0.052 |
| permute | 0.796 | 0.9 | 0.9 | 0.015 | 0.007 | 0 | 0.003 | 0.004 | 0.001 | 0 | 0 |
| select | 1.61 | 2.23 | 2.23 | 1.01 | 0.007 | 0.004 | 0.009 | 0.977 | 0.017 | 20 | 12.4 |
| debit | 1.61 | 2.23 | 2.23 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| evaluate | 9.6 | 15.8 | 15.8 | 10.9 | 0.126 | 0.072 | 0.028 | 10.6 | 0.014 | 370 | 577 |
| release | 9.6 | 16 | 16 | 0.07 | 0.001 | 0.002 | 0 | 0.067 | 0 | 13 | 0.068 |
| **all worker phases** | 9.6 | 16 | 16 | 12.5 | 0.151 | 0.079 | 0.043 | 11.8 | 0.357 | 422 | 590 |
| answer |  |  | 16.1 |  |  |  |  |  |  |  |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 2.28 to 92.9 | 7% | 6% | 0% | 10% | 77% | 1600 | 8.61 | 5.3, site 5.3, control 1.4, shuffler 0.6, gateway 0.4, linker 0.1 | 65% |
| the rest | 92.9 to 102 | 5% | 4% | 0% | 7% | 84% | 897 | 4.81 | site 3.7, aggregator 3.1, control 1.2, shuffler 0.4, gateway 0.3 | 58% |

### The first minute: leases multiplied

After one worker had missed its heartbeats, the gateways had granted 656 first leases, 1,159 hedges and **8,817 retries**. Every lease that still needed that worker's rows failed, and each was divided
among its tasks' other homes, which are all 19 other triples. Each small lease took one of a triple's 12 slots. So leases waited for each other, yielded, and were divided again. Two triples cannot show this, and a rehearsal
on 20 triples with 14M records had no failure. It did show 15% hedges, and 23 core-s of the workers for a query.

The fix has three parts, which were measured together: a failed lease is repeated whole on a usable triple, a tenth of the leases at most have a hedge, and a query's further leases take only their own memory.
The next 108 queries had 2,042 first leases, 353 hedges and 377 retries. They were other queries, so the fall from 27 refusals to 1 is no clean comparison.

**What remains:** a burst of five queries on cold workers still waited 49 to 61 s, nearly all of it for admission. Four healthy workers missed heartbeats in that time. Some of the waiting leases needed 430 to 540 MB of uncached shares,
and such large leases run one at a time on a triple, each until all 20 triples have their inputs. That this explains the whole wait is not shown.

## The load

| | 42M | 420M | target |
|---|---|---|---|
| seconds; limit on these cores | 461; 17 | 785; 26 | 120 and 180, missed |
| core-s: sites; linkers; shufflers | 6,973; 1,297; 375 | 29,130; 17,310; 5,426 | |
| parse and commit; mix; link; layout, s | 128; 180; 122; 30 | 262; 256; 178; 88 | |
| precision, recall, F1 | 0.996, 0.982, 0.989 | 0.987, 0.981, **0.984** | 0.99 at 420M, missed |
| cross-site F1, person-count error | 0.986, +1.9% | 0.978, **+1.8%** | 1.5% at 420M, missed |

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 100 | 28.4 | 57.3 | 198 | 32.9 |
| site commit | 100 | 40 | 77.9 | 262 | 13.3 |
| shuffler mix | 1 | 518 | 518 | 518 | 256 |
| shuffler link | 1 | 696 | 696 | 696 | 178 |
| shuffler layout | 1 | 784 | 784 | 784 | 88.1 |
| in an epoch | 100 | 785 | 785 | 785 |  |

| machines | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores by role | busiest |
|---|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 94.8 to 879 | 9% | 6% | 0% | 5% | 80% | 4390 | 849 | site 36.1, linker 21.9, shuffler 6.7, control 0.7, gateway 0.3 | 55% |
| until 90% of the sites had committed | 94.8 to 173 | 30% | 4% | 0% | 4% | 62% | 1980 | 1590 | site 175, shuffler 3.4, linker 1.3, control 0.8, gateway 0.3 | 90% |
| shuffler mix | 357 to 613 | 10% | 8% | 0% | 8% | 74% | 10100 | 1330 | site 40.4, linker 19.8, shuffler 11.5, control 0.7, gateway 0.3 | 75% |
| shuffler link | 613 to 791 | 9% | 8% | 0% | 5% | 78% | 3510 | 775 | linker 65.5, site 4.7, shuffler 3.7, control 0.8, gateway 0.3 | 88% |
| shuffler layout | 791 to 879 | 2% | 3% | 0% | 2% | 93% | 778 | 360 | shuffler 8.9, site 4.1, linker 1.5, control 0.8, gateway 0.3 | 49% |

- **One machine made the long tail.** 90% of the sites had committed after 78 s, and the last after 262 s. That machine's host withheld over 40% of its CPU time, and its uploads began 27 s late. They were sent to the sites' other replicas. The first epoch waits for all uploads.
- **The mix waits for the linkers' links.** At 42M, thread dumps showed the mixes in flight waiting for frames from other linkers, while no role was more than half busy. Each linker received 70 MB/s, and one's connections were busy two to five times as long as the others'.
  Every mix needs every linker, so the slowest sets the rate. The shufflers, the earlier suspects, used 0.4 to 0.7 cores.
- A linker's CPU time for a record grows by a third, and a third of one linker's profile in the link step was netty. The layout grows threefold.

## A billion records

Two sizes give a line, and confirm nothing. From 42M to 420M, bytes grew 10.5 times, the workers' CPU time 13 times, and the median by 0.86 s, mostly as the last of more workers. Extended to 48 triples, that gives 3.2 GB and 170 core-s of the workers for a query,
links of 24 Gbit/s, and a warm median of 4.7 s.

| grows faster than the records | at 420M | at 1B and 200 sites, calculated |
|---|---|---|
| leases that one missed heartbeat repeats, times the workers that can miss one | the first minute above | 5.8 times as many. **This is the first limit** |
| shufflers that ping every site replica and linker | 4.9 cores in all, from 0.6 | about 23 cores |
| streams of rows in an operator, for a query | 380 | 2,256 |
| fixed counts | about 250 of 1,024 tasks have a chunk; 32 linkers share 128 copies of shards | 607 tasks; 77 linkers have one or two copies each |
