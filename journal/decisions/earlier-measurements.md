# Earlier measurements

Runs that [the performance page](../../docs/reference/performance.md) once reported. They show how much machines of one type
differ, and what each later change started from.

## The standard load, before the work on the workers' memory

Three runs of `./ruvale bench --people 18000000 --seed 21` on one 32-core machine. The answers were not checked.

| figure | measured | goal |
|---|---|---|
| at 5 queries/s | p50 6 to 13 s; 5 to 38% refused; about 3 answers/s | p99 1 s |
| p99 at 1 query/s, warm (one run, 30 queries) | 1.24 s | |
| p99 at 1 query/s in the first minute | 19.8, 2.0 and 2.4 s | 2 s |
| core-s of a warm query | 7.5 to 8 | 1.5 |
| mean MB that an operator sends | 154 to 203 | 100 |

In two runs both workers of one operator stopped answering at 5 queries/s, and all later queries were refused.
[The cause](worker-memory.md) was found later.

## Release 0.1.0

These figures and those of the next four sections are for `--mix dense`, which was the standard load then.

42M records of 18M persons at 17 sites; all 52 nodes and the client on one otherwise idle AMD EPYC
machine with 32 threads and 125 GB. Run A is commit 444a430 with the command below. Machines of this
type differ by 60% in the CPU time of a query, and run A had a slow one. Runs B (commit d6e7eb7, seed
11) and C (commit 7b9386f, seed 12, with [standby shares](../../docs/design/standby-shares.md#cost) at the largest site)
had a fast one. All 3,197 answers agreed with the oracle.

```sh
./ruvale bench --people 18000000 --seed 15 --warm-up 8 \
    --phase rate=5,duration=60 --phase rate=5,duration=60 --phase rate=5,duration=60 \
    --phase rate=1,duration=30 --phase mix=count,sequential=15 --phase mix=readmission,sequential=15 \
    --phase mix=groups300,sequential=4 --phase mix=regression,sequential=4 \
    --phase mix=logistic,sequential=4 --phase rate=1,duration=15,kill=gateway-1 # one for each fault
```

In run A the load, from gzip CSV to a published epoch, took 266 s, 6,100 core-s, 58 GB of memory and
39 GB of disk. With warm caches the nodes hold 84 GB, and up to 87 GB after faults. Batches of 1,000
rows were acknowledged within 0.9 s, except for 13 s while a shuffler was paused. A local cluster publishes
at once; [epochs](../../docs/design/epochs.md#acknowledgement) has the times under a real network's default.

| standard load | run and minute | queries | p50 | p99 | core-s a query | refused |
|---|---|---|---|---|---|---|
| **5 queries/s** | A, first | 300 | 0.44 s | **2.86 s** | 4.0 | 0 |
| | A, second | 300 | 0.30 s | **2.13 s** | 3.3 | 0 |
| | A, third | 300 | 0.30 s | **1.64 s** | 3.1 | 0 |
| | B, first | 300 | 0.22 s | 1.11 s | 2.6 | 0 |
| | B, second | 300 | 0.16 s | 0.72 s | 2.3 | 0 |
| | B, third | 300 | 0.21 s | 0.86 s | 2.3 | 0 |
| | C, first | 300 | 0.25 s | 1.36 s | 2.9 | 0 |
| | C, second | 300 | 0.20 s | 1.11 s | 2.4 | 0 |
| 1 query/s | A | 30 | 0.23 s | 0.68 s | 4.4 | 0 |

**The goal of 1 s at 5 queries/s is missed in run A, and met in two of the other five minutes.** A
regression needs the whole machine for 0.3 to 0.5 s, so the slowest queries are regressions that overlap,
and the tail depends strongly on the processor. After a restart of all nodes, a slower machine had 2.3 to
2.9 s for the first 300 queries, while code is compiled and caches fill (commit 93ada7f). In other runs
beside other work, a burst of 100 queries took 9 to 10 s.

Alternating runs on one machine, three each at 4.2M records, show no slowdown in two steps towards run A's
commit: a p99 of 0.60 s (0.55-1.27) at 57d77aa against 0.46 s (0.43-0.76) at abc2615, and 0.51 s (0.43-0.62) at
e42a611 against 0.52 s (0.48-0.61) for run A's code. Runs A and B were not compared in that way.

| one at a time | p50, run A / B | core-s of all nodes, run A / B | MB that an operator sends | DuckDB on pooled plaintext, run B |
|---|---|---|---|---|
| count | 0.13 / 0.08 s | 1.6 / 0.8 | 16 | 0.24 s |
| readmission, 20 groups | 0.23 / 0.15 s | 3.4 / 2.1 | 150 | 0.24 s |
| readmission, 300 groups | 0.42 / 0.28 s | 8.6 / 5.1 | 590 | 0.51 s |
| linear regression | 0.47 / 0.33 s | 9.2 / 6.6 | 741 | 0.42 s |
| logistic regression | 0.67 / 0.45 s | 13.2 / 9.2 | 1,215 | 0.37 s |

Each query has new record expressions. The date columns and the [matrices](../../docs/design/secure-computation.md) of
record order and windows are cached. DuckDB runs the oracle's generated SQL, which is not tuned,
on all cores after the last phase.

The `ruvale query` command takes 1.0 s on a cluster of 100,000 persons (0.95 to 1.16 s, the medians of
three runs of 11 new queries). Nearly all of that is the start of its JVM and its TLS handshake.

## While a node fails

Run A, at 1 query/s. Each fault has 15 queries, about 10 of them during the fault, so the
table gives the longest wait. Nothing was refused.

| node | killed | paused |
|---|---|---|
| gateway | 0.50 s | 1.64 s |
| control leader | 1.10 s | 0.58 s |
| replica of the largest site | 0.53 s | 0.72 s |
| aggregator worker | 0.53 s | 1.65 s |
| shuffler | 0.65 s | 0.79 s |
| linker | 1.39 s | 0.70 s |

Workers get longer silence limits as their load grows, so at peak load a pause can take up to 10 s
to detect. [Standby shares](../../docs/design/standby-shares.md#cost) has the outage of a whole site.

## Against a general engine

HPMPC (`chart21/hpmpc`, commit a6a4a6a; Trio protocol, AVX-512, TLS, 8 processes for each party) ran a
readmission circuit on as many persons and records, on the machine of run B, directly after a run of
commit 908d489.
Its records were random and already grouped by person, and it had no sites, noise or ledger. The range
is over three runs; [the journal](peers.md) has the circuit.

| readmission | wait | core-s | MB that a party sends |
|---|---|---|---|
| Ruvale, all nodes, commit 908d489 | 0.20 s | 3.0 | 149 |
| Ruvale, all nodes, run B | 0.15 s | 2.1 | 149 |
| HPMPC | 0.67-0.69 s | 8.6-8.8, and 1.6 to share its input | 447 |
| HPMPC, records sorted by date beforehand | 0.58-0.60 s | 7.2-7.6, and the same | 371 |

## Against the baseline, at 4.2M records

Three alternating runs each on an idle machine of the same type; median and range. Every answer was
right. The host delayed two of the baseline's runs, so its best run is the fair comparison.

```sh
./ruvale bench --people 1800000 --seed 5 --warm-up 3 --phase mix=readmission,sequential=10 --phase rate=5,duration=20
```

| | tag `baseline` | commit b86d5d5 |
|---|---|---|
| p99 at 5 queries/s | 1.63 s (1.39-1.85) | 0.49 s (0.47-0.50) |
| p50 | 0.29 s (0.23-0.29) | 0.16 s (0.16-0.18) |
| core-s a query | 2.27 (2.07-2.42) | 1.43 (1.42-1.44) |
| MB a query | 27 (26-30) | 19 (18-20) |
| load | 52 s (46-53) | 36 s (35-37) |

## 100 sites, and growth

4.2M records on the machine of run B; commit d6e7eb7, three alternating runs each. Every answer was
right, and none was refused. 100 sites have not been run at 42M records.

```sh
./ruvale bench --site-count 100 --people 1800000 --seed 5 --warm-up 3 \
    --phase rate=5,duration=60 --phase rate=5,duration=60
```

| | 17 sites | 100 sites | ratio of the medians |
|---|---|---|---|
| p99, first minute | 0.53-0.70 s | 1.28-1.40 s | 2.6 |
| p99, second minute | 0.40-0.41 s | 0.54-0.64 s | 1.54 |
| core-s a query | 0.96 | 2.13 | 2.2 |
| memory | 37-40 GB | 73-77 GB | |
| load | 36 s | 86 s | |

The goal of 1.5 times is missed: each query makes 200 calls to 200 JVMs that share the machine.

At 17 sites, ten times the records cost 9 times the bytes, 5.4 times the load time, and 2.4 times the
CPU of a query, because calls and compilation dominate at the small size.

## On slow links and under overload

42M records and the standard load on 13 virtual machines of 8 cores: six workers, three for all sites, three
for the other roles, and the client. Each pair of operators shared 1 Gbit/s each way. Round trips between
operators and to the sites were set to 10 ms. One download between two workers reached 626 Mbit/s beside a
light load, and one from a site 1,005 Mbit/s. The links were tunnels that use the machines' cores, so speeds vary.
Each row is one short phase of `bench`, and **its answers were not checked against the oracle**.

| offered queries/s | queries | refused | answers' p50 / p99 | MB a query | conditions |
|---|---|---|---|---|---|
| 0.3 | 15 | 0 | 4.5 / 11.3 s | 176 | no batches; an export ran on the sites' machines |
| 1 | 60 | 0 | 19.1 / 62.7 s | 179 | nearly cold caches; a worker was cut off during the last answers |
| 1 | 40 | 0 | 7.9 / 22.4 s | 154 | that worker returned, and another fell to 100 Mbit/s for 32 s |
| 1 | 40 | 0 | 11.0 / 29.6 s | 150 | directly afterwards |
| 1.5 | 75 | 29 | 32.2 / 68.4 s | 252 | no batches; the first load after the start, with needless standby evaluations |
| 10 | 200 | 139 | 25.5 / 50.5 s | 114 | no batches; 1.13 answers/s; refusals after p99 0.094 s |

```mermaid
xychart-beta
  title "Waits of answered queries: p99 (bars) and p50 (line)"
  x-axis "offered queries/s; for 1, the last phase" ["0.3", "1", "10"]
  y-axis "seconds" 0 --> 60
  bar [11.3, 29.6, 50.5]
  line [4.5, 11.0, 25.5]
```

The targets of 3 s at 1 query/s, and of 5 s during a fault, are missed. A worker sends 86% of its bytes to one
peer, so at 150 MB a query the link carries about 1 query/s, and the peak load saturates it. Ten times that
load does not lower the throughput, and refusals meet their target of 0.2 s.

## On separate machines

42M records on 20 virtual machines: 4 cores for each worker, and 8 machines of 8 cores for all other
nodes; commit 9011569, seed 31. Their tunnels carried roughly 1 Gbit/s, which limited every figure, and
their speeds differed and varied. This is one `bench` run on a cluster from `cluster init --nodes
aggregator=4 --hosts ...`, with warm caches, in which workers were stopped between phases of
`mix=readmission`. All 1,131 answers agreed with the oracle.

| worker machines for each operator | 1 | 2 | 4 |
|---|---|---|---|
| queries/s, offered 1.25 for each machine; three phases of 30 s | 0.84-0.96 | 1.29-1.63 | 2.93-3.22 |
| one at a time, p50 | 1.3 s | 1.1 s | 1.5 s |
| with 1 Gbit/s and 10 ms between operators, p50 / longest of 10 | 2.0 / 2.3 s | | |

The median throughput grows 3.3 times. Four shards gave a single query no gain on these links. A linear
regression took 6 to 14 s with the 10 ms. With one of the 12 workers limited to 100 Mbit/s, the
longest of 30 waits at 1 query/s was 3.6, 3.8 and 9.0 s in three phases, and nothing was refused;
[the journal](query-failover.md#a-slow-triple) has the phases in between, with an older
gateway. The load took 606 s.

## Slow links, with the scheduling of 0ff5a2d

The [same setup](release-measurements.md#setup) on other machines, one run each. All 1,360 answers were within the oracle's bounds.

| offered queries/s | queries | refused | answers' p50 / p99 | answers/s | MB a query |
|---|---|---|---|---|---|
| 0.25 | 25 | 0 | 1.8 / 5.1 s | | 133 |
| 0.5, soon after a restart | 40 | 0 | 2.6 / 10.4 s | | 190 |
| 1 | 60 | 0 | 2.9 / 11.4 s | | 149 |
| 1 | 60 | 0 | 3.1 / 11.5 s | | 156 |
| 2 | 90 | 5 | 10.0 / 45.3 s | 1.34 | 153 |
| 12 | 720 | 560 | 32.6 / 67.7 s | 1.57 | 138 |

| within 10 s | other projects' p50 / p99 | answered, and their p99 | refused |
|---|---|---|---|
| 300 standard queries | 2.5 / 8.4 s | 25, in 28 s | 275, within 0.25 s |
| 12 logistic regressions | 3.2 / 6.1 s | 11, in 29 s | 1 |

| fault, from 10 to 15 s into the phase | queries/s | queries | refused | answers' p50 / p99 |
|---|---|---|---|---|
| a worker limited to 100 Mbit/s for 70 s | 0.5 | 60 | 0 | 3.7 / 23.2 s |
| the same until the end | 1 | 60 | 0 | 11.1 / 43.1 s |
| a worker's machine cut off until the end | 1 | 60 | 1 | 4.5 / 18.8 s |
| power loss for 20 s of a worker, of a gateway with two control members, and of seven site replicas | 1 | 70 | 0 | 5.4 / 37.9 s |

## The standard load, before the sort and the packed programs

An idle machine answered about 4.2 standard queries/s at 42M records, so at 5 queries/s a queue grew. That machine was
slower than the one of the performance page.

| figure | measured | target |
|---|---|---|
| p99 at 5 queries/s | 9.0 and 10.2 s in two of eight minutes; the other six had refusals | 1 s |
| highest rate with p99 within 1 s | 2 queries/s in one phase, but the phase at 1 query/s missed it | 10 |
| p99 at 5 queries/s while a node is killed or paused | 2.6 to 25 s; refusals in 2 of 12 faults | 2 s, nothing refused |
| p99 at 1 query/s in the first minute after all nodes start | 8.1, 5.9, 7.7 and 6.9 s; p50 0.5 to 0.9 s | 2 s |
| CPU of all nodes for each query | 4.1 core-s one at a time; 5.4 to 7.8 at 5 queries/s; 12 to 14 in the first minute | 1.5 |
| MB that one operator sends: median, mean, largest of 100 queries | 96, 141, 1,135 | 50, 100, 400 |
| CPU of the `dense` readmission query against [HPMPC](#against-a-general-engine) | about half; not measured in one run | a sixth |
| p99 at 1 query/s with the largest site paused, on [standby shares](../../docs/design/standby-shares.md), first outage | 8.5 s; p50 0.66 s; none of 60 refused; 454 MB a query | 3 s |

At 5 queries/s the aggregators use 77% of the CPU time and the sites 17%. The nodes hold up to 98 GB.

| queries/s | queries | refused | answers' p50 | answers' p99 |
|---|---|---|---|---|
| 1 | 30 | 0 | 0.33 s | 1.46 s |
| 2 | 60 | 0 | 0.32 s | 0.89 s |
| 3 | 90 | 0 | 0.39 s | 2.05 s |
| 3, directly after a restart with standby shares | 90 | 1 | 2.8 s | 12.8 s |
| 3, directly after a load, in another run | 60 | 0 | 8.3 s | 16.3 s |
| 5, second minute after a start; four runs | 300 each | 10, 5, 9, 16 | 6.7, 6.0, 4.0, 4.6 s | 53, 31, 37, 43 s |
| 5, third minute | 300 each | 7, 11, 0, 0 | 5.9, 6.8, 1.6, 1.9 s | 49, 38, 9.0, 10.2 s |
| 8, of which 4.6 were answered | 240 | 36 | 5.8 s | 29 s |
| 5 of `dense` | 200 | 0 | 0.73 s | 10.2 s |
| 1, beside another project's sweep | 30 | 0 | 0.71 s | 1.87 s |
| that sweep | 300 | 39 | 24 s | 43 s |

Every refusal came within about 0.14 s. Release 0.1.0 had a p99 of 0.7 to 2.9 s for `dense` at 42M records,
[on other machines and with caches that only `dense` had filled](#release-010).

p99 of 105 queries at 5 queries/s. The machine is overloaded at that rate without a fault too.

| node | killed | paused |
|---|---|---|
| aggregator worker | 2 refused; answers 14.5 s | 23.5 s |
| gateway | 6 refused; answers 15.4 s | 8.0 s |
| control leader | 12.3 s | 12.9 s |
| replica of the largest site | 2.6 s | 3.8 s |
| shuffler | 5.7 s | 10.8 s |
| linker | 11.5 s | 25.3 s |

Batches of 1,000 rows were acknowledged within 5.1 s, or 9.4 s while a shuffler was killed. A local
cluster publishes at once; [epochs](../../docs/design/epochs.md#acknowledgement) has the times under a real network's default.

The oracle checked 305 answers, a sample of these runs' 4,974 and the exact queries, and rejected 63. It
then ignored the default birth dates that sites learn. On 126 answers from a second load, that oracle
rejected 31, all with an age, and the corrected one rejected one. Three coefficients of that fit lay outside their bounds, because of
[rounding in the fits](damped-newton-fits.md).

## Against release 0.1.0, at 4.2M records

Three alternating runs each on one idle machine of that type; median and range. All 2,004 answers were right.
In release 0.1.0, `dense` is named `standard`. [Another section](#against-the-baseline-at-42m-records)
compares the baseline with an earlier version.

```sh
./ruvale bench --people 1800000 --seed 4101 --warm-up 3 \
    --phase mix=dense,rate=5,duration=15 --phase mix=dense,rate=5,duration=40 \
    --phase=mix={count,readmission},sequential=12 --phase mix=groups300,sequential=5 \
    --phase=mix={mean,survival},sequential=6 --phase=mix={regression,logistic},sequential=5
```

| `dense` at 5 queries/s | release 0.1.0 | before 7e785f2 |
|---|---|---|
| p99, first 15 s | 0.98 s (0.73-1.42) | 0.56 s (0.55-0.75) |
| p99, next 40 s | 0.45 s (0.44-0.53) | 0.39 s (0.37-0.40) |
| p50 | 0.158 s (0.150-0.175) | 0.184 s (0.172-0.197) |
| core-s a query | 1.27 (1.23-1.40) | 1.32 (1.30-1.38) |
| MB a query | 19.5 | 11.4 |
| load | 43 s (40-57) | 48 s (46-52) |

| one at a time: release 0.1.0, before 7e785f2 | p50 in seconds | core-s | MB |
|---|---|---|---|
| `count` | 0.099, 0.096 | 0.80, 0.82 | 1.9, 1.8 |
| `readmission`, **slower** | 0.144, 0.177 | 1.11, 1.39 | 16, 15 |
| `groups300` | 0.211, 0.220 | 2.10, 1.88 | 66, 27 |
| `mean`, **slower** | 0.174, 0.247 | 1.36, 1.68 | 42, 40 |
| `survival`, **slower** | 0.147, 0.172 | 1.10, 1.43 | 34, 11 |
| `regression` | 0.232, 0.210 | 2.01, 1.72 | 76, 32 |
| `logistic` | 0.345, 0.249 | 2.36, 1.77 | 151, 44 |

## Builds behind the manual's figures

The starred figures on one machine are from shortly before commit a95225a9. The comparison with release 0.1.0 ran commit
172e8766 with a capacity epsilon of 0.025. On slow links, workers and gateways ran faaab47 in series A and
f633baa in series B, and the other nodes 7e785f2.

## Slow links before the balanced replication

Commit `a95225a9` and slightly earlier builds, on 21 machines with 10 ms to all nodes. A star marks a phase without ingest batches.

| offered queries/s | series | queries | refused | answers' p50 / p99 | MB a query |
|---|---|---|---|---|---|
| 0.5 | B* | 20 | 0 | 2.1 / 2.9 s | 147 |
| 1 | A* | 60 | 0 | 5.1 / 10.3 s | 171 |
| 1 | A | 60 | 0 | 6.5 / 11.9 s | 152 |
| 1 | A | 60 | 0 | 4.6 / 16.2 s | 162 |
| 1 | B* | 60 | 0 | 4.4 / 10.6 s | 170 |
| 15 | A | 900 | 742 | 33.4 / 55.7 s | 131 |

| within 10 s | series | other projects' p50 / p99 | answered, and their p99 | refused, and their p99 |
|---|---|---|---|---|
| 300 standard queries | A* | 4.2 / 12.3 s | 34, in 47 s | 266, in 0.25 s |
| 300 standard queries | B* | 4.3 / 16.8 s | 18, in 44 s | 282, in 0.23 s |
| 12 logistic regressions | A* | 5.2 / 10.6 s | 12, in 27 s | 0 |

| fault | series | queries/s | queries | refused | answers' p50 / p99 |
|---|---|---|---|---|---|
| a worker limited to 100 Mbit/s, from 2 s on | A* | 1 | 60 | 0 | 9.3 / 29.3 s |
| the same, while a worker of the other triple lost half of its CPU time | B* | 1 | 60 | 4 | 24.5 / 54.5 s |
| a worker's machine cut off, from 10 s on | A | 1 | 60 | 0 | 10.8 / 30.9 s |
| the same | B* | 1 | 60 | 3 | 11.8 / 28.0 s |
| the minute after its return, with one unplanned heartbeat timeout | A | 0.5 | 30 | 0 | 6.3 / 26.3 s |
| all workers restarted, with empty caches | A* | 0.7 | 28 | 0 | 3.7 / 7.8 s |
| the same | B* | 0.7 | 28 | 0 | 3.8 / 7.2 s |

## On a slower machine

Three runs on another idle machine with 32 threads, at 42M records, shortly before commit a95225a9. Each starts all nodes. The oracle did not check these answers.

| phase | refused | answers' p99, in seconds | core-s a query | MB a query |
|---|---|---|---|---|
| 40 queries at 1 query/s | 0, 0, 0 | 9.3, 9.0, 4.2 | 15.8, 13.1, 12.5 | 168, 149, 181 |
| 250 at 5 queries/s | 21, 7, 0 | 32, 18, 13 | 7.3, 6.6, 6.2 | 141, 147, 152 |
| 250 more | 0, 0, 0 | 8.4, 4.4, 15.1 | 6.2, 4.9, 5.8 | 143, 137, 149 |

That build's `dense` load (commit ef4d458) had a p99 of 3.2 to 3.9 s, and 15 to 24 s with refusals in its first 30 s. On the fast
machine, its standard load had a p99 of 1.3 to 1.6 s at 150 MB a query, 2.6 s in the first minute, and 4.3 s for a killed worker.

## Each class against the baseline

Commit 388e861 against 172e8766 with the later changes of compaction and batches. Medians of three alternating runs at 41.3M records,
with unchecked answers. Each run starts all nodes and warms up with three queries, so the first classes still build matrices.

| baseline, new | p50 in seconds | core-s | MB |
|---|---|---|---|
| `count` | 0.23, 0.18 | 3.6, 5.1 | 20, 113 |
| `readmission` | 0.58, 0.48 | 10.4, 8.8 | 280, 378 |
| `groups300` | 2.61, 0.62 | 46.7, 9.8 | 1,278, 363 |
| `mean` | 0.92, 0.29 | 17.3, 4.5 | 705, 100 |
| `survival` | 1.02, 0.28 | 16.5, 3.7 | 651, 58 |
| `regression` | 1.96, 0.72 | 33.8, 14.0 | 1,224, 524 |
| `logistic` | 8.93, 0.99 | 132, 14.3 | 3,020, 574 |

The same build against commit dec2177 at 467,000 records, on a busy host. All 378 answers were right. Only the wait of `logistic` lies outside
the old commit's range.

| dec2177, new | p50 in seconds | core-s | MB |
|---|---|---|---|
| `count` | 0.11, 0.14 | 1.5, 1.4 | 0.3, 0.3 |
| `readmission` | 0.16, 0.20 | 1.5, 1.8 | 2.4, 3.6 |
| `groups300` | 0.20, 0.22 | 1.6, 1.8 | 9.1, 5.0 |
| `mean` | 0.17, 0.19 | 1.2, 1.6 | 6.5, 3.6 |
| `survival` | 0.15, 0.20 | 1.1, 1.7 | 4.5, 2.3 |
| `regression` | 0.22, 0.24 | 1.6, 2.3 | 9.4, 5.7 |
| `logistic` | 0.30, 0.47 | 1.8, 3.1 | 23, 13 |

Against the baseline at that size, with a shorter warm-up, the medians of those seven classes were 0.14, 0.21, 0.25, 0.22, 0.21, 0.25
and 0.44 s. The baseline's were 0.15, 0.26, 0.37, 0.24, 0.22, 0.28 and 0.50 s. The new build's 84 answers were right.
