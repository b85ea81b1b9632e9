# Measurements of releases 0.2.0 and 0.3.0

The full runs behind [the manual's figures](../../docs/reference/performance.md) for these releases, and the comparisons between
releases. [Earlier measurements](earlier-measurements.md) has those of development builds.

## One machine

Figures with all nodes on one machine. [Benchmark](../../docs/reference/benchmark.md) defines the population, the load and each figure.
[Slow links](#slow-links-and-overload) and [scaling](#scaling) have the runs on separate machines.

The query figures on these pages are those of release 0.2.0.

### The cost of release 0.3.0

42M records on 32 cores; the median and range of three alternating runs of each release. The nodes are cold, and the oracle did not check the answers.

```sh
./ruvale bench --cluster DIR --people 18000000 --site-count 17 --seed 31 --warm-up 0 --defer-check \
    --phase rate=1,duration=30 --phase rate=3,duration=25 --phase rate=5,duration=30
```

| figure | 0.2.0 | 0.3.0 |
|---|---|---|
| from CSV to a published epoch, s | 222 (219-246) | 267 (266-272) |
| p99 at 1 query/s, s | 2.6 (2.4-2.8) | 4.1 (3.6-4.7) |
| p99 at 3 queries/s, s | 2.9 (2.5-3.0) | 8.1 (7.0-9.2) |
| p50 at 5 queries/s, s | 1.3 (1.2-1.5) | 7.2 (5.8-9.1) |
| refused at 5 queries/s, of 150 | 0 | 5 (0-5) |
| core-s a query at 5 queries/s | 5.0 (5.0-5.2) | 8.1 (7.3-8.6) |
| MB a query at 5 queries/s | 125 | 240 (238-243) |
| peak memory, GB | 98 (96-98) | 104 |

### The main job

42M records of 18M persons at 17 sites. All 52 nodes and the client share an otherwise idle AMD EPYC
machine with 32 threads and 125 GB. Machines of this type differ twofold in the CPU time of a query, and this was a fast one.
**On [a slower one](earlier-measurements.md#on-a-slower-machine), an earlier build had a p99 of 4 to 32 s at 5 queries/s, with up to 8% refused.**

```sh
SEED=31 scripts/benchmark DIR load linkage
scripts/benchmark DIR standard rates bytes dense sweep study query-faults ingest-faults
scripts/benchmark DIR standby
scripts/benchmark DIR check    # run on a sample of the answers
```

**At 5 queries/s the p99 is 1.2 to 1.7 s and nothing is refused.** Only the targets for faults and for the first minute are met.
It is one run. A star marks a figure of an [earlier build](earlier-measurements.md#builds-behind-the-manuals-figures), which sent a quarter more bytes.

| figure | measured | target |
|---|---|---|
| p99 at 5 queries/s | 1.70, 1.26 and 1.15 s in three minutes | 1 s |
| highest rate with p99 within 1 s | 3 queries/s*; it answers at most about 8* | 10 |
| p99 at 5 queries/s while a node is killed or paused | 0.9 and 1.4 s for a worker, 1.0 to 1.9 s* for the other roles; nothing refused | 2 s, nothing refused |
| p99 at 1 query/s in the first minute after all nodes start | 1.65 s; p50 0.40 s | 2 s |
| CPU of all nodes for each query | 2.9 core-s one at a time; 2.9 to 3.7 at 5 queries/s; 10.4 in the first minute | 1.5 |
| MB that one operator sends: median, mean, largest of 100 queries | 94, 120, 448, with the builds of matrices. The mean of 900 queries at 5 queries/s is 122 | 50, 100, 400 |
| CPU of the `dense` readmission query against [HPMPC](#against-a-general-engine) | about 0.4*; not measured in one run | a sixth |
| p99 at 1 query/s with the largest site paused, on standby shares, first outage | 7.2 s*; p50 0.64 s; none of 60 refused; 483 MB a query | 3 s |

At 5 queries/s the aggregators use 70% of the CPU time and the sites 20%. The profile of a worker that holds the filters is flat: 19% first-member
compaction, 14% the permutation, 12% record circuits, 9% shuffles, 5% tallies, 6% the collector and 5 to 9% the
compilers. Those steps include a quarter for masks, TLS and sockets.

| queries/s | queries | refused | answers' p50 | answers' p99 |
|---|---|---|---|---|
| one at a time | 100 | 0 | 0.20 s | 0.51 s |
| 3* | 120 | 0 | 0.26 s | 0.97 s |
| 3, directly after a restart with standby shares* | 90 | 0 | 2.9 s | 10.8 s |
| 4* | 160 | 0 | 0.33 s | 1.23 s |
| 5; the second, third and fourth minute after a start | 300 each | 0 | 0.42, 0.37, 0.33 s | 1.70, 1.26, 1.15 s |
| 7* | 210 | 0 | 1.3 s | 4.2 s |
| 10, of which 7.8 were answered* | 300 | 13 | 3.3 s | 17 s |
| 5 of `dense`* | 200 | 0 | 0.27 s | 1.36 s |
| 1, beside another project's sweep* | 30 | 0 | 0.42 s | 1.16 s |
| that sweep* | 300 | 34 | 17 s | 27 s |

Every refusal came within 0.13 s.

#### While a node fails

p99 of 105 queries at 5 queries/s. None was refused.

| node | killed | paused |
|---|---|---|
| aggregator worker | 1.4 s | 0.9 s |
| gateway* | 1.8 s | 1.9 s |
| control leader* | 1.5 s | 1.1 s |
| replica of the largest site* | 1.6 s | 1.1 s |
| shuffler* | 1.1 s | 1.0 s |
| linker* | 1.3 s | 1.8 s |

A local cluster publishes each batch at once; epochs has the times under a real network's default.

#### Single studies

Each ran once through `ruvale query`. The times include the start of its JVM.

| query | seconds |
|---|---|
| logistic and Poisson fits of 10 covariates on 50,300 persons, all released (target: 2 s) | 1.22, 1.26 |
| attrition table and Table 1; standardized rates | 1.34; 1.16 |
| episodes with a reference to the index record | 1.36 |
| readmission at a pinned older epoch | 0.98 |

#### Load and linkage

The linkage figures are those of seed 4202.

| figure | measured | target |
|---|---|---|
| from CSV to a published epoch | 227 s and 5,200 core-s; 234 to 256 s* on slower machines | 240 s, not met on all |
| its peak memory; disk | 77 GB; 42 GB | 60 GB and 40 GB, missed |
| F1 with `patient_id` | 0.9925: precision 0.9955, recall 0.9896 | 0.995, missed |
| cross-site F1 | 0.98996 | 0.99, missed |
| person-count error | +1.45% | 1%, missed |

#### The oracle's check

The oracle checked 119 answers, and none was wrong. They were every third of the run's last 310, which include those under
faults, and the checking run's own.

### Against a general engine

HPMPC (`chart21/hpmpc`; Trio protocol, AVX-512, TLS, 8 processes for each party) ran a readmission circuit
on as many persons and records, three times, **on another machine**, a fast one of the same type. Its records were
random and already grouped by person, and it had no sites, noise or ledger. [The journal](peers.md) has the circuit.

| readmission, one at a time | wait | core-s | MB that a party sends |
|---|---|---|---|
| Ruvale, all nodes* | 0.27 s | 3.4 | 142 |
| HPMPC | 0.67-0.69 s | 8.6-8.8, and 1.6 to share its input | 447 |
| HPMPC, records sorted by date beforehand | 0.58-0.60 s | 7.2-7.6, and the same | 371 |

### Against release 0.1.0

**`dense` sends 45% fewer bytes than in release 0.1.0, and has a shorter median. Its p99, counts and readmission rates are still slower.** These are
three runs each, alternating, at 41.3M records, each after a start of all nodes. The oracle did not check these answers. The
[measured build](earlier-measurements.md#builds-behind-the-manuals-figures) lacks today's order of queries and its smaller batches.
In release 0.1.0, `dense` is named `standard`.

```sh
./ruvale bench --cluster DIR --people 17700000 --seed 4202 --warm-up 0 --mix count --sequential 1
./ruvale bench --cluster DIR --warm-up 2 --phase mix=dense,rate=5,duration=30 --phase mix=dense,rate=5,duration=40 \
    --phase=mix={count,readmission},sequential=8 --phase=mix={groups300,mean,survival,regression,logistic},sequential=4
```

| `dense` at 5 queries/s | release 0.1.0 | 0.2.0 |
|---|---|---|
| first 30 s: refused, of 150 | 0, 0, 0 | 0, 4, 0 |
| answers' p99, in seconds | 4.9, 5.6, 5.9 | 3.8, 11.6, 5.0 |
| next 40 s, none refused: p99 | 1.4, 1.7, 1.6 | 1.8, 1.5, 2.1 |
| p50 | 0.37, 0.42, 0.37 | 0.34, 0.33, 0.36 |
| core-s a query | 3.5, 3.4, 3.3 | 3.2, 3.2, 3.2 |
| MB a query | 173, 176, 163 | 94, 95, 93 |
| load and its peak memory, once | 215 s, 58 GB | 234 s, 72 GB |

| one at a time; medians for release 0.1.0, 0.2.0 | p50 in seconds | core-s | MB |
|---|---|---|---|
| `count`, **slower** | 0.105, 0.129 | 1.1, 1.3 | 18, 17 |
| `readmission`, **slower** | 0.22, 0.23 | 3.0, 3.3 | 147, 143 |
| `groups300` | 0.42, 0.38 | 8.6, 6.2 | 586, 221 |
| `mean` | 0.46, 0.23 | 5.4, 3.1 | 386, 84 |
| `survival` | 0.26, 0.21 | 4.5, 2.7 | 332, 58 |
| `regression` | 0.50, 0.44 | 10.3, 7.3 | 728, 269 |
| `logistic` | 0.69, 0.55 | 14.2, 6.5 | 1,194, 303 |

At 467,000 records every class is slower: by 20 to 50 ms, and `logistic` by 170 ms. [The journal](earlier-measurements.md#each-class-against-the-baseline)
has those runs, and the comparison with the baseline.

## Slow links and overload

The [standard load](../../docs/reference/benchmark.md) on 42M records at 17 sites, with **1 Gbit/s and 10 ms between each pair of operators**.
The goals for waits are missed, because of a query's [rounds and bytes](#what-limits-the-waits). Scheduling has the mechanisms.
The figures are those of release 0.2.0.

| goal | measured | |
|---|---|---|
| p99 of 3 s at 1 query/s, nothing refused | 4.9 and 11.0 s in two runs; none of 120 refused | missed |
| 5 s while a worker's machine is lost, nothing refused | 10.5 s; none of 60 refused | missed |
| 5 s while a link falls to 100 Mbit/s, nothing refused | 9.6 s; none of 60 refused | missed |
| 90% of the capacity at 10 times that load | 1.62 answers/s at 18 queries/s, which is 91% of what the measured links carry | met |
| a refusal within 0.2 s | p99 0.12 s at 18 queries/s, and 0.19 s in a sweep | met |
| other projects' p99 within twice their usual one | 7.0 s beside a sweep, against 7.3 s for the same queries alone | met; not run beside heavy queries |

### Setup

15 virtual machines (AMD EPYC): two workers of 8 cores for each operator, four machines of 8 cores for the
site replicas, and five for the other roles and the client. An operator's workers share its links, so one triple can use
all of them. Only the links between operators were delayed and limited.

The links were tunnels that use the machines' cores. One download between two workers reached 874 to 913 Mbit/s after the last phase.
With all six links of one triple full, each reached 590 to 750 Mbit/s before the first. **The hosts were busy:** at times they withheld over
half of the CPU time that a worker asked for, which also slows its links. So equal runs differ by a factor of two;
[the journal](overload.md#one-full-link-and-one-rule-for-slow-triples) has worse runs of nearly the same build.

Each row below is one phase. Up to 100 answers, its p99 is its longest wait. Only the row with a star had ingest batches.
The oracle checked the last 350 answers, which include all those under faults, overload and the sweep, and all were within its noise bounds.

```sh
./ruvale bench --partitioned --cluster DIR --people 18000000 --seed 31 --warm-up 0 \
    --phase rate=0.8,duration=50 --phase rate=1,duration=60 --phase rate=18,duration=25 \
    --phase rate=0.5,duration=40 --phase rate=0.5,duration=40,sweep=300
```

[Scaling](../../docs/guides/distributed-benchmark.md) has the steps before and after that command.

### Waits against offered load

```mermaid
xychart-beta
  title "Waits of answered queries, mean of the runs: p99 (bars) and p50 (line)"
  x-axis "offered queries/s" ["0.5", "1", "18"]
  y-axis "seconds" 0 --> 70
  bar [7.3, 8.0, 62.4]
  line [2.3, 2.9, 26.7]
```

| offered queries/s | queries | refused | answers' p50 / p99 | MB a query |
|---|---|---|---|---|
| 0.5 | 20 | 0 | 2.3 / 7.3 s | 172 |
| 1 | 60 | 0 | 3.3 / 11.0 s | 125 |
| 1* | 60 | 0 | 2.5 / 4.9 s | 132 |
| 18 | 450 | 332 | 26.7 / 62.4 s | 127 |

Of a sweep of 300 queries in 10 s, beside a repeat of the first row's queries, 61 were answered within 45 s and the rest refused.

### What limits the waits

- **Rounds.** A compacted query takes about 200 rounds in sequence: 20 to select, up to 165 to compact and evaluate, and 20 to 30 to release.
  A round takes 5.5 to 7 ms without a payload, and 9 to 11 ms with that of one query. So a query on idle links takes about 2 s.
- **Bytes.** A mean query occupies an operator's two links for over half a second, and one in ten for 1 to 2 s. During a burst, the busiest
  operator sends 215 to 245 of its 250 MB/s, and the rest of the wait is that queue.

### Faults

| fault | queries/s | queries | refused | answers' p50 / p99 |
|---|---|---|---|---|
| a worker limited to 100 Mbit/s, from about 5 s on | 1 | 60 | 0 | 4.2 / 9.6 s |
| a worker's machine cut off, from about 5 s on | 1 | 60 | 0 | 4.3 / 10.5 s |
| the half minute after its return | 0.5 | 15 | 0 | 1.8 / 3.0 s |
| all workers restarted, with empty caches | 0.8 | 40 | 0 | 4.4 / 7.3 s |

Queries left a lost worker within 2 s, and a slow triple within 5 s. The lost worker's triple had its shard again about 10 s after its return.
One triple alone sustains 170 to 200 MB/s.

## Scaling

The largest run had **420M records at 100 sites, on 166 machines**. It loaded in 12 minutes, and every released answer was right.
**It refused about half or more of its queries at 1 query/s, and missed all three growth targets.**
[Operators](../../docs/guides/operators.md#sizing) has the sizing table, and [slow links](#slow-links-and-overload) the figures for a limited network.

### 42M and 420M records

The [standard population and load](../../docs/reference/benchmark.md), one run of each size, on separate virtual machines with 4 GB for each
core. Their links were tunnels that use the machines' cores, with round trips of 3 ms or more. One download between two workers
reached 330 to 1,390 Mbit/s, with a median of 810 over 30 pairs. Such machines differ up to twofold in speed. Both sizes got
the same sequence of queries. **The build had earlier rules for slow triples and reruns; today's have not run at 420M.**

| machines × cores | 42M | 420M |
|---|---|---|
| workers, of all three operators | 6 × 8 | 60 × 8 |
| linkers | 4 × 6 | 32 × 8 |
| shufflers | 2 × 6 | 20 × 6 |
| 200 site replicas | 7 × 8 | 50 × 8 |
| control and gateways; client | 3 × 4; 1 × 4 | 3 × 4; 1 × 8 |

| figure | 42M | 420M | ratio |
|---|---|---|---|
| refused of 60 at 1 query/s, first and second minute | 0, 0 | 48, 28 | |
| p99, where a refusal is infinite | 7.1, 6.7 s | infinite | **target 1.5, missed** |
| p50 of the answers | 2.5, 2.3 s | 42, 16 s | |
| longest answer | 7.1, 6.7 s | 68, 51 s | |
| MB that an operator sends for an answer | 158, 140 | 7,900, 2,800 | 50, 20 |
| load, from the first byte to the last epoch | 361 s | 726 s | **2.0; target 1.5, missed** |
| GB that a shuffler sends in the load | 11 to 12 | 11 to 18 | |
| peak memory of a shuffler | 2.5 to 3.4 GB | 1.6 to 7.3 GB | 2.1 |
| of a linker | 6.0 GB | 7.7 GB | 1.3 |
| of a site replica | 0.9 GB | 4.0 GB | 4.4 |
| of a worker, and so of any process | 11.2 GB | 21.3 GB, with a full heap | **1.9; target 1.5, missed** |
| a day's batches at all sites under queries, until published | 250,000 rows in 40 s | 2,500,000 rows in 84 s | 2.1 |
| an epoch of 1,000 rows | about 1 s | 2 to 4 s | |
| linkage: precision, recall, F1 | 0.996, 0.982, 0.989 | 0.990, 0.960, 0.975 | |
| cross-site F1, person-count error | 0.986, +1.9% | 0.968, +3.0% | |
| answers checked, wrong | 181, 0 | 106, 0 | |

- **Queries.** At 420M the gateways took 18 of the 20 healthy triples for congested at some time, and failed 159 attempts for that
  reason in five minutes. The first minute began while queries of the day's batches were still running; of those, 31 of 60 were refused, and 1 of 60 at 42M.
- **Load.** At 420M it had four epochs, which spent 289 s mixing, 244 s linking and 169 s on layouts. The last took 100 s for
  one late site. The largest mixed 376M records in about 200 s.

### Losing machines at 420M

Five machines were cut off silently and at once, for over two minutes at 1 query/s: a worker, a linker, the lease holder,
a machine of five site replicas, and a gateway with two control members.

| | result |
|---|---|
| ingest | Another shuffler published after 21 s, of which it loaded for 5 s. Ten batches waited 4.3 s at the median, and 19 s at most |
| queries | 67 of 100 were refused; the network was overloaded before the fault. The 33 answers were right, after 44 s at the median |

A site that has lost one of its two replicas accepts a batch only after the replica's return, because a batch needs two copies.

### Key rotation and refit at 42M

On machines like those above, with an earlier build in which the lease holder did all the shufflers' work. A load of 0.5 queries/s, with a batch every 10 s, ran in phases of two minutes, with pauses between them.

| | until published | queries | refused | p50 | p99 | longest gap between epochs |
|---|---|---|---|---|---|---|
| `site rotate-key` | 523 s | 180 | 0 | 1.3 to 2.6 s | 5.8 to 13.6 s | 58 s |
| `model_revision` raised | 252 s | 60 | 0 | 1.8 s | 6.4 s | 48 s |

Epochs pause while the new layout is written. Peak memory rose to 8.3 GB on the lease holder and 7.8 GB on a linker.
