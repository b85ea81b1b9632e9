# Where the time goes

Until release 0.3.0, a worker had only a timer for each phase, summed over all queries. That gives no slowest 1%, no times across
machines, and cannot tell computing from waiting. [`ruvale bench`](../../docs/reference/benchmark.md#where-the-time-goes) now prints
those tables itself.

## How it is measured

| choice | rejected | why |
|---|---|---|
| Each node keeps its last spans, and the benchmark polls them on the monitoring port | histograms in the metrics | they cannot be joined into one query's times across machines |
| | Flight Recorder or OpenTelemetry | every node would need a recording or an exporter, and the benchmark access to files on other machines or a collector. Not tried |
| A lane reads its thread's CPU clock and run-queue time at its start and end | elapsed time around the link calls | on a saturated machine, that counts waiting for a core as waiting for a peer |
| One link call in eight is timed on the CPU clock | all of them | each reading is a system call, and a query makes tens of thousands of link calls. The cost of either was not measured |
| Rounds are the longest chain of lanes | the sum that the scheduler counts | concurrent batches would count many times |
| Costs are divided by the submitted queries | by the released ones | refusals then raised the cost of a query in an overloaded run. Now they lower it, so read it beside the refusals |

A lane that overlaps several phases, such as the sampling of paddings, counts in the one in which it ends. A killed node loses the
spans of its last 5 s. The kernel's counters are interpolated between polls, 2 s apart in the load and 5 s in a phase.

## How the limits are counted

They are counts for this family of protocols, not proofs, for a mean standard query on 42M records.

| limit | parts |
|---|---|
| 30 MB from each operator | the OR of the marks 3.1; three passes with one-bit selectors 6.8; moving the members once 7.8; 40 gates for each of 2.08M selected slots 10.4; the tally 1.5 |
| 60 rounds | select 5, count and open 4, passes 15, shuffle 4, index 5, window 10, exists 5, tally 2, release 10 |
| 0.35 core-s | growing with the records: links and masks 0.09, scans 0.04, the permutation 0.02, sites 0.04, gates 0.03. Fixed: messages 0.02, RPCs 0.12. The sites' and the gates' parts are guesses |
| 11 µs for a round on one machine | a loopback message with its reader's wake-up |
| 36 µs for each loaded record | inflate 0.4, parse 3, encode 14, ten cipher passes 2, index 21 entries 2, search and cluster 15. Parsing and clustering are guesses |

The least wait is the CPU time spread over all cores, plus the bytes at the links' rate, plus the rounds: 12 ms on 32 cores.

## The first run at full size

Release 0.3.0 (d5340e43) against commit 8c8a7a25, which has one evaluation in place of two, the cached row counters, Gaussian noise and
the cheaper identities at sites. It lacks parity descent, leased tasks and the single first epoch. 41,982,777 records (seed 77) at 17 sites;
52 nodes with production JVM options and the client on one otherwise idle AMD EPYC machine with 32 cores and 128 GiB.

Each commit loaded a cluster once. Then they ran alternately, three times each, from stopped nodes, with the same queries in the runs of one number:

```sh
./ruvale bench --cluster DIR --people 18000000 --seed 77 --warm-up 0 --defer-check --mix count --sequential 1
./ruvale bench --cluster DIR --warm-up 0 --defer-check --phase rate=1,duration=60 --phase rate=5,duration=20 \
    --phase rate=5,duration=40 --phase sequential=40
```

The disk could not hold both clusters whole, so the two replicas of a site or shuffler shared each immutable file through a hard link, and with it its page cache.

**The oracle checked 86 answers of each commit, and none was wrong:** 70 evenly spaced ones of the third run's 400, on 13 epochs, and the checking run's 16,
of which 15 are exact. The other answers were not checked. Release 0.3.0 had the [corrected oracle](../bugs/verification/oracle-rejects-copied-rows.md).
Sampling was a wrong guess: a check was expected to take over five minutes, and took 115 and 121 s, of which 92 to 95 s built the oracle. Check all answers next time.

### The comparison

Runs 1, 2 and 3. Costs are for each submitted query; those of 0.3.0 are converted from its figures for each released one.

| figure | 0.3.0 | 8c8a7a25 | target | limit |
|---|---|---|---|---|
| **5 queries/s, 200 queries:** refused | 10, 7, 1 | 6, 0, 0 | 0 | |
| p99 of the answers, s | 27.0, 25.9, 28.9 | 14.3, 12.8, 6.7 | 0.7 | |
| p50, s | 7.8, 8.4, 6.7 | 3.0, 3.3, 2.7 | | 0.012 |
| core-s | 8.1, 8.0, 7.5 | 6.8, 6.5, 5.8 | 1.5 | 0.35 |
| MB | 227, 231, 214 | 133, 127, 110 | 60 | 30 |
| MB of the heaviest 5% | not measured | 614, 559, 457 | 200 | |
| rounds | not measured | 283, 272, 282 | 120 | 60 |
| peak memory, GB | 99, 100, 99 | 95, 96, 96 | 60 | |
| **the 100 queries before, at 5 queries/s:** refused | 4, 5, 3 | 0, 1, 0 | | |
| p99 of the answers, s | 14.3, 13.9, 12.7 | 8.1, 6.5, 8.8 | | |
| **the first minute, at 1 query/s:** longest of 60 waits, s | 7.5, 6.8, 16.3 | 3.1, 4.4, 5.3 | 2 | |
| p50, s | 1.37, 1.40, 1.65 | 0.65, 0.68, 0.83 | | |
| core-s | 22.2, 20.3, 20.2 | 12.0, 14.1, 13.0 | | |
| **40 queries, one at a time:** p50, s | 0.38, 0.39, 0.38 | 0.32, 0.34, 0.34 | | 0.012 |
| longest wait, s | 0.74, 1.37, 2.51 | 0.75, 1.10, 2.07 | | |
| core-s | 6.5, 7.1, 8.5 | 5.2, 5.6, 7.1 | 1.5 | 0.35 |
| mean MB | 243, 254, 304 | 130, 139, 177 | 60 | 30 |
| largest MB | 749, 1,677, 2,341 | 380, 851, 1,186 | | |
| rounds | not measured | 252, 249, 286 | 120 | 60 |
| **the load,** one run: seconds | 313 | 258 | 100 | 47 |
| core-s: all; sites; linkers | 8,001; 5,729; 1,521 | 5,853; 3,745; 1,460 | 3,000 | 1,510 |
| peak memory; disk, GB | 79; 41.6 | 79; 42.9 | 50 | |

Bytes fell by 41 to 49%, but CPU time only by 16 to 23%. **Every target is missed.** At 6 core-s a query, 5 queries/s need all 32 cores, so the
waits at that rate are those of a saturated machine, and small changes of CPU time move them severalfold. They were measured 80 to 120 s after
the nodes' first query. Compare only within one table: on another machine, single unchecked runs of 0.3.0 had these figures, and its load took 343 s and 8,885 core-s.

| queries/s | queries | refused | p50, s | p99, s | core-s | MB |
|---|---|---|---|---|---|---|
| one at a time | 100 | 0 | 0.33 | 1.5 | 6.1 | 207 |
| 1, in the first 45 s | 45 | 0 | 1.0 | 6.4 | 21 | 260 |
| 3, in two runs | 180, 150 | 0 | 0.71, 0.57 | 3.7, 2.5 | 6.2, 6.3 | 211, 238 |
| 5 | 300 | 0 | 2.4 | 7.9 | 5.9 | 239 |
| 10, of which 5.3 were answered | 300 | 35 | 8.0 | 35 | 5.6 | 230 |

### Queries at 5 queries/s

Run 2 of 8c8a7a25, which was chosen beforehand: p50 3.29 s and p99 12.8 s, against a limit of 0.012 s. The phases from `load` to `release` are the workers'.
The rows of `derive`, at most 0.006 s, are omitted.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.059 | 0.059 |  |  |  |  |  |  |  |
| load | 0.288 | 0.295 | 0.295 | 0.153 | 0.007 | 0 | 0.017 | 0.034 | 0.095 | 0 | 0 |
| queue | 0.319 | 0.326 | 0.326 | 0.059 | 0 | 0 | 0 | 0 | 0.059 | 0 | 0 |
| fetch | 0.572 | 0.581 | 0.581 | 0.252 | 0.004 | 0.002 | 0.032 | 0.088 | 0.125 | 16 | 0.04 |
| permute | 0.704 | 0.781 | 0.781 | 0.116 | 0.009 | 0 | 0.05 | 0.049 | 0.008 | 4.4 | 0.008 |
| select | 1.49 | 1.51 | 1.51 | 0.81 | 0.021 | 0.008 | 0.108 | 0.338 | 0.335 | 33.7 | 26.2 |
| debit | 1.49 | 1.51 | 1.51 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| evaluate | 3.14 | 3.15 | 3.15 | 1.65 | 0.113 | 0.048 | 0.424 | 0.862 | 0.202 | 205 | 97.1 |
| release | 3.33 | 3.34 | 3.34 | 0.19 | 0.013 | 0.005 | 0.049 | 0.116 | 0.007 | 28.8 | 0.74 |
| **all worker phases** | 3.34 | 3.35 | 3.35 | 3.23 | 0.167 | 0.063 | 0.68 | 1.49 | 0.836 | 284 | 124 |
| gateway inputs |  |  | 0.592 | 0.533 |  |  |  |  |  |  |  |
| gateway debit |  |  | 0.611 | 0.019 |  |  |  |  |  |  |  |
| gateway output |  |  | 3.35 | 2.74 |  |  |  |  |  |  |  |
| gateway store |  |  | 3.38 | 0.028 |  |  |  |  |  |  |  |
| answer |  |  | 3.38 |  |  |  |  |  |  |  |  |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.077 | 0.077 |  |  |  |  |  |  |  |
| load | 5.01 | 5.01 | 5.01 | 0.141 | 0.004 | 0 | 0.013 | 0.045 | 0.079 | 0 | 0 |
| queue | 9.95 | 9.95 | 9.95 | 4.95 | 0 | 0 | 0 | 0 | 4.95 | 0 | 0 |
| fetch | 10.3 | 10.4 | 10.4 | 0.381 | 0.005 | 0.003 | 0.049 | 0.265 | 0.059 | 20 | 0.048 |
| permute | 10.4 | 10.4 | 10.4 | 0.037 | 0.004 | 0 | 0.017 | 0.014 | 0.002 | 0 | 0 |
| select | 11.7 | 11.7 | 11.7 | 1.37 | 0.022 | 0.009 | 0.063 | 0.177 | 1.1 | 40.5 | 21.7 |
| debit | 11.7 | 11.7 | 11.7 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| evaluate | 12.9 | 12.9 | 12.9 | 1.19 | 0.165 | 0.056 | 0.2 | 0.461 | 0.309 | 159 | 132 |
| release | 13 | 13 | 13 | 0.073 | 0.005 | 0.004 | 0.03 | 0.031 | 0.002 | 30.5 | 0.106 |
| **all worker phases** | 13 | 13 | 13 | 8.15 | 0.205 | 0.072 | 0.373 | 0.993 | 6.5 | 248 | 153 |
| gateway inputs |  |  | 10.4 | 10.3 |  |  |  |  |  |  |  |
| gateway debit |  |  | 10.4 | 0.014 |  |  |  |  |  |  |  |
| gateway output |  |  | 13 | 2.63 |  |  |  |  |  |  |  |
| gateway store |  |  | 13 | 0.013 |  |  |  |  |  |  |  |
| answer |  |  | 13 |  |  |  |  |  |  |  |  |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 0.307 to 43.5 | 81% | 10% | 0% | 0% | 9% | 1690 | 3.93 | aggregator 21.5, site 4.6, control 1.1 |
| the rest | 43.5 to 46 | 75% | 10% | 0% | 0% | 14% | 1880 | 2.48 | aggregator 22.1, site 3, control 1 |

| slowest queries | at | wait | MB | rounds | why |
|---|---|---|---|---|---|
| a rate | 32.6 | 13.3 | 199 | 322 | 5.17 s in `queue`, waiting without a thread |
| a count | 32 | 12.8 | 108 | 173 | 4.73 s in `queue`, waiting without a thread |

| worker | a-1 | a-2 | b-1 | b-2 | c-1 | c-2 |
|---|---|---|---|---|---|---|
| was last | 15% | 15% | 17% | 17% | 23% | 15% |
| core-ms a MB | 9.88 | 9.69 | 9.38 | 9.45 | 9.36 | 9.36 |

- **The machine was computing:** 91% busy, with no disk wait. A typical query's workers computed and sent for 0.23 s of its 3.4 s, and waited for the rest: for a core,
  for peers that waited for one, or for a permit.
- **There is no long tail across workers.** The last one ends at most 0.08 s after the median one, and none is slower than the others.
- **The slowest queries waited for others,** and were not heavy. Their workers started 4.8 s after the admission, which no span covers and which is presumably
  the gateway's queue, and then queued for 5 s more. In run 3, the slowest was a count of 42 MB that spent 6.8 s in `select`, mostly without a thread.
- One of run 1's two slowest queries had a failed attempt, although no fault was injected. Its cause was not recorded.
- Sites take 4.6 cores and control 1.1, which is 1.3 core-s a query: most of the target of 1.5, before any worker runs.

Alone, in run 1, the machine was 56% idle, and the slowest query was a regression with 2.4 times the mean CPU time:

| one at a time: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission |  |  | 0.022 | 0.022 |  |  |  |  |  |  |  |
| load | 0.048 | 0.051 | 0.051 | 0.021 | 0.003 | 0 | 0.001 | 0.006 | 0.011 | 0 | 0 |
| queue | 0.055 | 0.055 | 0.055 | 0.009 | 0 | 0 | 0 | 0 | 0.009 | 0 | 0 |
| fetch | 0.098 | 0.098 | 0.098 | 0.043 | 0.004 | 0.003 | 0.004 | 0.011 | 0.021 | 20 | 0.049 |
| permute | 0.113 | 0.116 | 0.116 | 0.011 | 0.005 | 0 | 0.002 | 0.003 | 0.001 | 0 | 0 |
| select | 0.146 | 0.146 | 0.146 | 0.036 | 0.011 | 0.004 | 0.003 | 0.018 | 0.001 | 22.4 | 18.9 |
| debit | 0.146 | 0.146 | 0.146 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| evaluate | 0.297 | 0.299 | 0.299 | 0.152 | 0.063 | 0.033 | 0.012 | 0.042 | 0.002 | 190 | 94 |
| release | 0.31 | 0.31 | 0.31 | 0.012 | 0.003 | 0.003 | 0 | 0.004 | 0.001 | 28.3 | 0.217 |
| **all worker phases** | 0.31 | 0.311 | 0.311 | 0.285 | 0.09 | 0.043 | 0.024 | 0.083 | 0.046 | 260 | 113 |
| answer |  |  | 0.323 |  |  |  |  |  |  |  |  |

So CPU time comes first on one machine. The wait at 5 queries/s cannot approach the 0.3 s of a lone query until a query takes well under 6 core-s.

### The load

Commit 8c8a7a25: 258 s and 5,850 core-s, against a limit of 47 s and 1,510 core-s.

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 17 | 37.2 | 87.7 | 103 | 45.5 |
| site commit | 17 | 49.4 | 109 | 121 | 12.3 |
| shuffler mix, with the sites' encoding | 1 | | | 192 | 124 |
| shuffler link | 1 | | | 242 | 77.2 |
| shuffler layout | 1 | | | 258 | 22.7 |
| in an epoch | 17 | 137 | 258 | 258 | |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 0.146 to 258 | 66% | 6% | 5% | 1% | 23% | 281 | 261 | site 14.5, linker 5.7, shuffler 1.2 |
| until 90% of the sites had committed | 0.146 to 110 | 87% | 4% | 2% | 1% | 7% | 233 | 235 | site 23.7, linker 1.8, aggregator 1.5 |
| first epoch, mix | 23.9 to 48 | 94% | 3% | 0% | 1% | 2% | 75.5 | 124 | site 24.2, aggregator 4.1, linker 1.2 |
| link | 48 to 56.4 | 93% | 4% | 0% | 0% | 3% | 53.8 | 190 | site 18.5, linker 6, aggregator 5.2 |
| second epoch, mix | 64.9 to 109 | 79% | 4% | 5% | 0% | 12% | 432 | 438 | site 22.1, linker 2.2, shuffler 1.4 |
| link | 109 to 129 | 70% | 8% | 1% | 1% | 21% | 150 | 186 | linker 16.8, site 6.7, shuffler 0.4 |
| layout | 130 to 137 | 22% | 2% | 0% | 0% | 76% | 97.3 | 72.6 | shuffler 3.4, site 2.6, aggregator 0.7 |
| third epoch, mix | 137 to 193 | 67% | 6% | 3% | 0% | 24% | 655 | 336 | site 17.2, linker 3.1, shuffler 2 |
| link | 193 to 242 | 40% | 10% | 19% | 0% | 30% | 109 | 351 | linker 14.4, site 0.6, control 0.3 |
| layout | 243 to 258 | 13% | 2% | 0% | 0% | 85% | 88.5 | 104 | shuffler 3, site 0.6, linker 0.5 |

| last sites | committed | in an epoch | why |
|---|---|---|---|
| hospital-01 | 121 | 258 | 3.96 times the median site's rows at 1.54 times its rate; then 136 s of waiting for shufflers and linkers |
| hospital-02 | 109 | 258 | 3.35 times the rows at 1.45 times the rate; then 148 s of waiting |

The first half is bound by the sites' CPU time. The second is three steps in sequence, of which none fills the machine: the last link waits for the disk
for 19% of the cores' time, and a layout uses 3 cores. The largest sites have more work, and so miss the second epoch.

## The second run at full size

Commit bcf6da62 adds parity descent, shallow circuits, leased tasks with two homes, the single first epoch and cheaper linkage. The population and the method
are those of the first run, on a fresh machine of the same type, with shorter phases and therefore other queries:

```sh
RUVALE_JAVA_OPTIONS=-Xmx4g ./ruvale bench --cluster DIR --warm-up 0 --defer-check --phase rate=1,duration=40 \
    --phase rate=5,duration=15 --phase rate=5,duration=40 --phase sequential=25    # three times
./ruvale bench --cluster DIR --warm-up 0 --sequential 1
```

**The oracle checked all 1,037 answers of bcf6da62, on 31 epochs, in 330 s, and none was wrong.** No query was refused.

**The alternating comparison with 0.3.0 failed.** Its cluster was loaded second, into 42 GB of free disk, which was too little. That load timed out,
run 1 repeated it and ended with `disk_full`, and run 2 completed it before its phases. Its two remaining runs are unchecked, on a cluster with
interrupted loads, and cost more than in the first comparison, so no ratio should be taken from them. The column of 8c8a7a25 is copied from above;
a difference in time from it may be the machine's.

| figure | bcf6da62, runs 1, 2, 3 | 0.3.0, runs 2, 3 | 8c8a7a25, other machine | target | limit |
|---|---|---|---|---|---|
| **5 queries/s, 200 queries:** refused | 0, 0, 0 | 18, 18 | 6, 0, 0 | 0 | |
| p99 of the answers, s | 7.7, 19.4, 7.9 | 41.7, 36.2 | 14.3, 12.8, 6.7 | 0.7 | |
| p50 of the answers, s | 3.0, 4.7, 3.2 | 12.8, 9.6 | 3.0, 3.3, 2.7 | | 0.012 |
| core-s | 6.2, 6.5, 6.1 | 10.0, 9.6 | 6.8, 6.5, 5.8 | 1.5 | 0.35 |
| MB | 116, 132, 124 | 279, 278 | 133, 127, 110 | 60 | 30 |
| MB of the heaviest 5% | 521, 552, 548 | | 614, 559, 457 | 200 | |
| rounds | 188, 204, 196 | | 283, 272, 282 | 120 | 60 |
| peak memory, GB | 95, 96, 97 | 103, 99 | 95, 96, 96 | 60 | |
| **the 75 queries before:** refused | 0, 0, 0 | 2, 4 | 0, 1, 0 of 100 | | |
| p99 of the answers, s | 7.1, 8.1, 16.2 | 13.9, 21.2 | 8.1, 6.5, 8.8 | | |
| **at 1 query/s, after the start:** longest wait, s | 4.6, 3.5, 5.6 | 4.0, 10.5 | 3.1, 4.4, 5.3 | 2 | |
| **one at a time:** p50, s | 0.34, 0.34, 0.33 | 0.46, 0.46 | 0.32, 0.34, 0.34 | | 0.012 |
| core-s | 5.8, 4.9, 5.7 | 7.6, 8.7 | 5.2, 5.6, 7.1 | 1.5 | 0.35 |
| **the load,** one run: seconds | 246 | failed | 258 | 100 | 47 |
| core-s: all; sites; linkers | 5,317; 3,569; 1,202 | | 5,853; 3,745; 1,460 | 3,000 | 1,510 |
| peak memory; disk, GB | 63; 42.5 | | 79; 42.9 | 50 | |

Rounds fell by 30%, and the load's memory by 20%. A query's CPU time, bytes and median wait did not measurably change, and **the worst p99 is worse**
in both phases at 5 queries/s. Three runs on a saturated machine cannot tell a regression from variance. Every target but that of no refusals is still missed.

### Where the time goes at 5 queries/s

Run 2, which was chosen beforehand and was the worst: p50 4.7 s and p99 19.4 s. The rows of `derive` and `debit` are omitted.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission | | | 0.075 | 0.075 | | | | | | | |
| load | 0.281 | 0.29 | 0.29 | 0.156 | 0.006 | 0 | 0.021 | 0.039 | 0.09 | 0 | 0 |
| queue | 0.519 | 0.526 | 0.526 | 0.264 | 0 | 0 | 0 | 0 | 0.264 | 0 | 0 |
| fetch | 0.782 | 0.789 | 0.789 | 0.262 | 0.004 | 0.002 | 0.026 | 0.06 | 0.17 | 15 | 0.038 |
| permute | 0.914 | 0.992 | 0.992 | 0.121 | 0.01 | 0 | 0.049 | 0.057 | 0.005 | 5.5 | 0.01 |
| select | 2.69 | 2.71 | 2.71 | 1.79 | 0.026 | 0.01 | 0.113 | 0.342 | 1.3 | 34.8 | 31.6 |
| evaluate | 4.7 | 4.7 | 4.7 | 2 | 0.157 | 0.063 | 0.468 | 0.739 | 0.571 | 161 | 158 |
| release | 4.83 | 4.84 | 4.84 | 0.13 | 0.008 | 0.003 | 0.025 | 0.089 | 0.005 | 21.6 | 0.127 |
| **all worker phases** | 4.83 | 4.84 | 4.84 | 4.73 | 0.212 | 0.079 | 0.702 | 1.33 | 2.41 | 234 | 189 |
| answer | | | 4.88 | | | | | | | | |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission | | | 0.068 | 0.068 | | | | | | | |
| load | 6.02 | 6.04 | 6.04 | 0.093 | 0.006 | 0 | 0.012 | 0.019 | 0.057 | 0 | 0 |
| queue | 10.9 | 10.9 | 10.9 | 4.84 | 0 | 0 | 0 | 0 | 4.84 | 0 | 0 |
| fetch | 11.5 | 11.5 | 11.5 | 0.61 | 0.006 | 0.002 | 0.06 | 0.139 | 0.402 | 20 | 0.05 |
| permute | 11.7 | 11.9 | 11.9 | 0.243 | 0.011 | 0 | 0.092 | 0.134 | 0.006 | 0 | 0 |
| select | 19.8 | 19.8 | 19.8 | 8.06 | 0.054 | 0.016 | 0.194 | 0.661 | 7.13 | 82.5 | 13.1 |
| evaluate | 21.2 | 21.2 | 21.2 | 1.42 | 0.17 | 0.058 | 0.3 | 0.503 | 0.39 | 234 | 50.8 |
| release | 21.2 | 21.2 | 21.2 | 0.056 | 0.006 | 0.002 | 0.017 | 0.03 | 0.001 | 15.5 | 0.087 |
| **all worker phases** | 21.2 | 21.2 | 21.2 | 15.3 | 0.251 | 0.078 | 0.675 | 1.49 | 12.8 | 352 | 63.5 |
| answer | | | 21.3 | | | | | | | | |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 0.213 to 42.1 | 83% | 10% | 0% | 0% | 7% | 1760 | 4.75 | aggregator 21.7, site 4.9, control 1.2 |
| the rest | 42.1 to 45.1 | 76% | 10% | 0% | 0% | 14% | 2080 | 2.11 | aggregator 22.9, site 2.5, control 1 |

The machine was computing, and no worker was slower: each was last for 12 to 21% of the queries. The two slowest queries were light, with 53 and 74 MB,
and waited for others three times: 5.9 s before their workers started, which no span covers, 4.8 s in `queue`, and 7.1 s in `select` without a thread.

### The load in one epoch

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 17 | 33.9 | 66.8 | 71.5 | 38.9 |
| site commit | 17 | 44 | 78.9 | 85 | 8.72 |
| shuffler mix, with the sites' encoding | 1 | | | 198 | 113 |
| shuffler link | 1 | | | 234 | 36.6 |
| shuffler layout | 1 | | | 246 | 10.5 |
| in an epoch | 17 | 246 | 246 | 246 | |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 0.148 to 246 | 60% | 8% | 4% | 0% | 28% | 276 | 217 | site 14.5, linker 4.9, shuffler 1.1 |
| until 90% of the sites had committed | 0.148 to 79 | 78% | 6% | 0% | 0% | 17% | 61 | 141 | site 23.5, aggregator 1.9, control 0.3 |
| mix | 85.2 to 198 | 55% | 9% | 7% | 0% | 28% | 491 | 323 | site 14.5, linker 3.7, shuffler 1.7 |
| link | 198 to 235 | 59% | 12% | 1% | 0% | 29% | 171 | 86.3 | linker 20.8, site 0.6, shuffler 0.3 |
| layout | 235 to 246 | 16% | 2% | 0% | 0% | 82% | 85.5 | 126 | shuffler 4.2, site 0.7, aggregator 0.3 |

The single epoch halved the time of linking and of the layout, but the mix now starts only after the largest site, with four times the median site's rows, has committed.
So the load gained 12 s, and the median site is published after 246 s instead of 137 s.

### What comes next

1. A query's CPU time: workers take 4.6 to 4.9 core-s, sites 0.9 to 1.1, and the others 0.5 to 0.6. Fewer rounds did not shorten a query on one machine.
   Their gain on slow links is not measured yet.
2. Give the wait before a worker starts a span, and find why a light query waits 7 s for a thread in `select`.
3. The load's mix takes 113 s with 28% of the cores idle, and overlaps nothing. At 5,317 core-s, even full cores would need 166 s, so the sites' 3,569 core-s must fall too.
4. Alternate with 8c8a7a25 on one machine to decide whether the p99 regressed. Each cluster needs more than 42 GB of free disk while it loads.

## The third run at full size

Release 0.3.0 (d5340e43) against commit ecb0ba93, which adds [one queue](one-queue.md), cheaper circuits and kernels, and a cheaper load at the sites.
The population, the machine's type and the phases are those of the second run. Each commit loaded a cluster once. Then they ran alternately on that machine,
three times each, from stopped nodes. Replicas shared their large files through hard links, except for the linkers of the running cluster.
The third run of ecb0ba93 ended with two more phases, and a check followed:

```sh
    ... --phase rate=5,duration=21,kill=aggregator-a-1 --phase rate=10,duration=20
./ruvale bench --cluster DIR --warm-up 0 --sequential 1
```

**The check has no verdict.** It was expected to take 400 s, and a timeout ended it after about 530 s. The oracle had its 36 epochs after 112 s, and had reported no wrong
answer by the end. It reports each at once but prints no progress, so it is unknown how many of the about 1,300 answers it compared.
The answers of 0.3.0 were not checked, because its oracle aborts at this size.

### The alternating comparison

Runs 1, 2 and 3. Costs are for each submitted query; those of 0.3.0 are converted from its figures for each released one. The machine is virtual, and its host
was busy in runs 1 and 3: it took 1%, 0% and 4% of the cores' time from the 200 queries of ecb0ba93.

| figure | 0.3.0 | ecb0ba93 | target | limit |
|---|---|---|---|---|
| **5 queries/s, 200 queries:** refused | 13, 10, 26 | 0, 0, 0 | 0, met | |
| p99 of the answers, s | 27.0, 29.4, 27.6 | 9.0, 9.8, 12.1 | 0.7, missed | |
| p50 of the answers, s | 7.8, 10.9, 10.6 | 3.4, 5.9, 7.3 | | 0.012 |
| answers a second | 3.4, 3.6, 3.3 | 4.2, 4.6, 4.2 | | |
| core-s | 8.0, 7.9, 7.7 | 6.4, 6.3, 6.5 | 1.5, missed | 0.35 |
| of the workers | 6.1, 6.0, 5.9 | 4.8, 4.8, 4.8 | | |
| of the sites | 1.2, 1.2, 1.1 | 1.1, 1.0, 1.1 | | |
| MB | 201, 225, 194 | 106, 117, 107 | 60, missed | 30 |
| MB of the heaviest 5% | not measured | 498, 477, 443 | 200, missed | |
| rounds | not measured | 163, 166, 167 | 120, missed | 60 |
| peak memory, GB | 100, 99, 101 | 89, 91, 90 | 60, missed | |
| **the 75 queries before, at 5 queries/s:** refused | 2, 2, 4 | 0, 0, 0 | | |
| longest wait of the answers, s | 16.9, 13.3, 27.5 | 13.0, 16.0, 21.6 | | |
| p50 of the answers, s | 9.5, 6.8, 10.3 | 6.8, 3.9, 8.0 | | |
| core-s | 9.7, 8.1, 12.3 | 8.0, 7.0, 9.0 | | |
| **the first 40 s, at 1 query/s:** longest wait, s | 10.2, 8.6, 11.4 | 5.6, 3.1, 7.0 | 2, missed | |
| p50, s | 1.8, 1.8, 2.5 | 0.71, 0.64, 1.4 | | |
| core-s | 27.1, 22.8, 25.6 | 13.9, 13.6, 15.9 | | |
| **25 queries, one at a time:** p50, s | 0.46, 0.40, 0.44 | 0.36, 0.30, 0.31 | | 0.012 |
| longest wait, s | 0.99, 0.99, 1.43 | 0.73, 0.73, 1.17 | | |
| core-s | 8.1, 6.5, 8.2 | 6.1, 4.8, 6.0 | 1.5, missed | 0.35 |
| mean MB | 277, 231, 255 | 138, 104, 125 | 60, missed | 30 |
| rounds | not measured | 163, 150, 163 | 120, missed | 60 |
| **the load,** one run: seconds | 315 | 217 | 100, missed | 47 |
| core-s: all; sites; linkers | 7,868; 5,529; 1,599 | 4,487; 2,948; 1,005 | 3,000, missed | 1,510 |
| peak memory; disk, GB | 82.0; 41.4 | 50.1; 42.5 | 50, missed | |

| ecb0ba93, once | queries | refused | p50 of the answers, s | p99, s | core-s | answers a second | target |
|---|---|---|---|---|---|---|---|
| 5 queries/s, a worker killed | 105 | 0 | 3.7 | 5.0 | 6.1 | | p99 of 1.5 s, missed |
| 10 queries/s, after that worker's restart | 200 | 14 | 22.7 | 48.3 | 7.6 | 3.3 | p99 of 1 s and 20 answers a second, missed |

Against 0.3.0, the p99 at 5 queries/s fell by 56 to 67%, the bytes by 45 to 48%, and the CPU time by 16 to 20%. **Only the target of no refusals at that rate is met.** What is no better, or worse:

- **A query's CPU time has not measurably fallen since 8c8a7a25,** which saved 16 to 23% against 0.3.0 in the first run. The gains of the kernels and circuits do not show here.
- **The median at 5 queries/s is worse** than the 3.0 to 4.7 s of bcf6da62 on another machine, while the worst p99 fell from 19.4 to 12.1 s. Serving the oldest query first
  would have both effects, but no run isolates it. The p99 of bcf6da62's other two runs, 7.7 and 7.9 s, was better than all three here.
- In run 2, the longest wait of the 75 queries was worse than that of 0.3.0, which refused two of them.
- At 10 queries/s, fewer were answered than at 5, and fewer than the 5.3 a second of 0.3.0 on another machine. The restarted worker was cold, which may explain it.

### Queries of ecb0ba93

Run 2 at 5 queries/s, which was chosen beforehand: p50 5.9 s and p99 9.8 s, against a limit of 0.012 s. The workers' rows of `derive` and `debit` are omitted.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission | | | 0.065 | 0.065 | | | | | | | |
| gateway queue | | | 0.465 | 0.4 | | | | | | | |
| load | 0.661 | 0.788 | 0.788 | 0.168 | 0.005 | 0 | 0.032 | 0.049 | 0.081 | 0 | 0 |
| queue | 2.15 | 2.16 | 2.16 | 1.48 | 0 | 0 | 0 | 0 | 1.48 | 0 | 0 |
| fetch | 2.32 | 2.33 | 2.33 | 0.171 | 0.003 | 0.001 | 0.021 | 0.048 | 0.097 | 10.4 | 0.027 |
| permute | 2.5 | 2.6 | 2.6 | 0.153 | 0.009 | 0 | 0.057 | 0.081 | 0.005 | 9.9 | 0.02 |
| select | 4.19 | 4.21 | 4.21 | 1.72 | 0.022 | 0.008 | 0.115 | 0.43 | 1.15 | 32.3 | 21.1 |
| evaluate | 5.71 | 5.72 | 5.72 | 1.51 | 0.073 | 0.031 | 0.333 | 0.759 | 0.317 | 108 | 74.1 |
| release | 5.86 | 5.87 | 5.87 | 0.145 | 0.005 | 0.002 | 0.031 | 0.103 | 0.003 | 13.4 | 0.084 |
| **all worker phases** | 5.86 | 5.87 | 5.87 | 5.35 | 0.118 | 0.043 | 0.589 | 1.47 | 3.13 | 167 | 95 |
| answer | | | 5.92 | | | | | | | | |

| slowest 1% | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission | | | 0.051 | 0.051 | | | | | | | |
| gateway queue | | | 0.052 | 0.001 | | | | | | | |
| load | 0.223 | 0.288 | 0.288 | 0.153 | 0.004 | 0 | 0.027 | 0.054 | 0.068 | 0 | 0 |
| queue | 8.77 | 8.78 | 8.78 | 8.55 | 0 | 0 | 0 | 0 | 8.55 | 0 | 0 |
| fetch | 9.17 | 9.19 | 9.19 | 0.385 | 0.006 | 0.003 | 0.036 | 0.075 | 0.265 | 20 | 0.05 |
| permute | 9.44 | 9.52 | 9.52 | 0.229 | 0.027 | 0 | 0.067 | 0.132 | 0.002 | 0 | 0 |
| select | 10.4 | 10.4 | 10.4 | 1.02 | 0.075 | 0.033 | 0.229 | 0.645 | 0.04 | 20 | 180 |
| evaluate | 15.4 | 15.4 | 15.4 | 4.99 | 0.344 | 0.143 | 0.949 | 3.5 | 0.059 | 201 | 426 |
| release | 15.6 | 15.6 | 15.6 | 0.198 | 0.006 | 0.003 | 0.039 | 0.146 | 0.003 | 20 | 0.016 |
| **all worker phases** | 15.6 | 15.6 | 15.6 | 15.5 | 0.463 | 0.182 | 1.35 | 4.55 | 8.99 | 260 | 603 |
| answer | | | 15.7 | | | | | | | | |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 0.21 to 40.7 | 82% | 11% | 0% | 0% | 7% | 1610 | 4.48 | aggregator 21.6, site 5, control 1 |
| the rest | 40.7 to 43.6 | 73% | 10% | 0% | 0% | 17% | 1940 | 1.48 | aggregator 23.5, site 1.1, control 0.7 |

| slowest queries | at | wait | MB | rounds | why |
|---|---|---|---|---|---|
| a dense regression | 25.1 | 17.3 | 484 | 246 | 3.44 times the mean CPU time; 12.8 s in `queue`, waiting without a thread |
| a dense regression | 21.3 | 14.1 | 723 | 274 | 5.17 times the mean CPU time; 7.14 s in `evaluate`, mostly waiting for peers |

| worker | a-1 | a-2 | b-1 | b-2 | c-1 | c-2 |
|---|---|---|---|---|---|---|
| was last | 14% | 8% | 20% | 19% | 15% | 25% |
| MB a query | 46 | 47.8 | 54 | 57.4 | 54.7 | 57.4 |
| core-ms a MB | 8.97 | 9.09 | 8.86 | 8.67 | 8.65 | 8.6 |

- **The machine was computing:** 93% busy, with no disk wait. At 6.3 core-s a query, 5 queries/s need 31.5 of the 32 cores. A typical query's workers computed and sent for 0.16 s of its 5.9 s.
  Alone, a typical query took 0.29 s, of which they computed and sent for 0.11 s, and the machine was 56% idle.
- **There is no long tail across workers.** The last one ends at most 0.13 s after the median one, and none is slower.
- **The slowest queries are now heavy ones,** with 603 MB against 64 MB in the second run. In runs 1 and 3 they had 777 and 415 MB.
- **The queries' spans cover 2.8 of the workers' 4.75 core-s,** as the sum of MB times core-ms a MB. The other 2 core-s exceed the target by themselves, and this run has no profile of them.
  Compilation, garbage collection, new epochs and RPCs are the candidates.

### The load of ecb0ba93

217 s and 4,490 core-s, against a limit of 47 s and 1,510 core-s.

| phase | nodes | half done | 90% | last | seconds a node |
|---|---|---|---|---|---|
| site parse | 17 | 24.4 | 56 | 60.2 | 30.4 |
| site commit | 17 | 36.4 | 68.1 | 72.4 | 9.7 |
| shuffler mix, with the sites' encoding | 1 | | | 169 | 96.7 |
| shuffler link | 1 | | | 207 | 37.9 |
| shuffler layout | 1 | | | 217 | 9.63 |
| in an epoch | 17 | 217 | 217 | 217 | |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% of the sites were in an epoch | 0.166 to 217 | 61% | 5% | 7% | 0% | 27% | 315 | 253 | site 13.6, linker 4.6, shuffler 1.2 |
| until 90% of the sites had committed | 0.166 to 68.3 | 84% | 4% | 0% | 0% | 12% | 83.3 | 202 | site 24.6, aggregator 2.2, control 0.3 |
| mix | 72.6 to 169 | 51% | 5% | 13% | 0% | 31% | 574 | 355 | site 12.2, linker 3, shuffler 1.9 |
| link | 169 to 207 | 54% | 9% | 8% | 0% | 29% | 156 | 112 | linker 18.5, site 0.6, shuffler 0.4 |
| layout | 207 to 217 | 23% | 2% | 0% | 0% | 75% | 97.4 | 118 | shuffler 5.3, linker 1, site 1 |

The last sites to commit have more work: 3.96 and 3.35 times the median site's rows. The mix still starts after them and takes 45% of the time,
with 44% of the cores idle or waiting for the disk. At 4,487 core-s, even full cores would need 140 s, and the sites' 2,948 core-s alone nearly reach the target.

## The fourth run at full size

Release 0.3.0 (d5340e43) against commit 2c379492, with the population, the machine's type and the hard links of the third run. Each commit loaded a cluster once.
Then they ran alternately, three times each, from stopped nodes. The measured phase follows 30 queries, and 115 in the third run, so its nodes are colder.

```sh
RUVALE_JAVA_OPTIONS=-Xmx4g ./ruvale bench --cluster DIR --warm-up 0 --defer-check --phase rate=1,duration=30 --phase rate=5,duration=40
    ... --phase rate=5,duration=21,kill=aggregator-a-1    # only in run 3 of 2c379492
./ruvale bench --cluster DIR --warm-up 0 --sequential 1
```

**The oracle checked 366 answers of 2c379492, on 11 epochs, in 176 s, and none was wrong:** all 335 of run 3, the last 15 of run 2, and the checking run's 16.
Its 446 earlier answers, nearly all of runs 1 and 2, were dropped unchecked to bound the check's time. The answers of 0.3.0 were not checked, because its oracle aborts at this size.

Runs 1, 2 and 3. Costs are for each submitted query; those of 0.3.0 are converted from its figures for each released one.

| figure | 0.3.0 | 2c379492 | target | limit |
|---|---|---|---|---|
| **5 queries/s, 200 queries:** refused | 17, 19, 21 | 0, 0, 0 | 0, met | |
| p99 of the answers, s | 28.4, 21.0, 29.6 | **22.3**, 6.1, 8.8 | 0.7, missed | |
| p50 of the answers, s | 11.3, 10.1, 10.3 | 7.1, 3.3, 5.9 | | 0.012 |
| answers a second | 3.4, 3.5, 3.3 | 4.5, 4.7, 4.6 | | |
| core-s | 7.9, 7.7, 7.9 | 6.4, 5.7, 5.9 | 1.5, missed | 0.35 |
| of the workers | 5.7, 5.4, 5.8 | 4.6, 4.1, 4.2 | | |
| of the sites | 1.5, 1.6, 1.4 | 1.2, 1.1, 1.1 | | |
| MB | 214, 185, 213 | 115, 111, 119 | 60, missed | 30 |
| MB of the heaviest 5% | not measured | 487, 425, 518 | 200, missed | |
| rounds | not measured | 165, 162, 167 | 120, missed | 60 |
| peak memory, GB | 99, 98, 98 | 89, 88, 89 | 60, missed | |
| **the first 30 s, at 1 query/s:** longest wait, s | 6.1, 8.9, 7.2 | 4.6, 3.0, 4.0 | 2, missed | |
| p50, s | 1.9, 4.2, 1.8 | 0.76, 0.93, 0.98 | | |
| core-s | 25.2, 29.0, 22.6 | 14.4, 16.6, 13.7 | | |
| **a worker killed, 105 queries at 5 queries/s,** one run: refused | not measured | 0 | | |
| p50; p99, s | not measured | 2.4; 5.0 | p99 of 1.5, missed | |
| **the load,** one run: seconds | 305 | 195 | 100, missed | 47 |
| core-s: all; sites; linkers | 7,844; 5,617; 1,499 | 4,498; 3,035; 964 | 3,000, missed | 1,510 |
| peak memory; disk, GB | 74.3; 41.6 | 50.4; 42.5 | 50, missed | |

Against 0.3.0, the p99 at 5 queries/s fell by 22 to 71%, the bytes by 40 to 46%, and the CPU time by 19 to 26%. **Only the target of no refusals is met.** What is no better, or worse:

- **Run 1's p99 of 22.3 s is worse than all of the third run's (9.0 to 12.1 s), and than run 2 of 0.3.0.** Its slowest 1% had only 166 MB. They waited 11.6 s in the gateway's queue
  and 5.7 s in the workers'. The machine was 92% busy, against 85% and 87% in runs 2 and 3. No profile shows why these queries waited so much longer than the median one.
- Bytes, rounds, memory, the p99 with a killed worker and the load's CPU time are those of the third run.

### Queries of 2c379492

Run 2 at 5 queries/s, which was chosen beforehand and is the best of the three: p50 3.3 s and p99 6.1 s, against a limit of 0.012 s. The workers' rows of `derive` and `debit` are omitted.

| typical: the middle fifth | half done | 90% | last | seconds | computing | sending and receiving | waiting for a core | waiting for peers | waiting without a thread | rounds | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| admission | | | 0.063 | 0.063 | | | | | | | |
| gateway queue | | | 0.114 | 0.052 | | | | | | | |
| load | 0.285 | 0.406 | 0.406 | 0.152 | 0.005 | 0 | 0.027 | 0.041 | 0.079 | 0 | 0 |
| queue | 0.57 | 0.58 | 0.58 | 0.262 | 0 | 0 | 0 | 0 | 0.261 | 0 | 0 |
| fetch | 0.705 | 0.723 | 0.723 | 0.139 | 0.003 | 0.001 | 0.016 | 0.033 | 0.086 | 8.45 | 0.023 |
| permute | 0.854 | 0.969 | 0.969 | 0.136 | 0.009 | 0 | 0.058 | 0.061 | 0.008 | 8.83 | 0.018 |
| select | 1.79 | 1.81 | 1.81 | 0.95 | 0.016 | 0.007 | 0.105 | 0.361 | 0.461 | 29.8 | 23 |
| evaluate | 3.08 | 3.08 | 3.08 | 1.28 | 0.063 | 0.029 | 0.3 | 0.63 | 0.258 | 109 | 64.1 |
| release | 3.2 | 3.21 | 3.21 | 0.12 | 0.005 | 0.002 | 0.028 | 0.081 | 0.005 | 13 | 0.035 |
| **all worker phases** | 3.2 | 3.21 | 3.21 | 3.04 | 0.102 | 0.04 | 0.535 | 1.21 | 1.16 | 162 | 86.8 |
| answer | | | 3.25 | | | | | | | | |
| **slowest 1%,** all worker phases | 6.63 | 6.64 | 6.64 | 6.36 | 0.232 | 0.099 | 1.01 | 2.23 | 2.79 | 200 | 382 |
| **slowest 1% of run 1,** all worker phases | 23.3 | 23.3 | 23.3 | 11.6 | 0.139 | 0.056 | 0.548 | 4.53 | 6.36 | 169 | 166 |

| machine | seconds | computing | kernel | disk wait | stolen | idle | sent MB/s | disk MB/s | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|---|
| until 90% were answered | 0.094 to 40.8 | 75% | 10% | 0% | 0% | 15% | 1520 | 4.67 | aggregator 18.7, site 5.2, control 1 |
| the rest | 40.8 to 43.1 | 71% | 12% | 0% | 0% | 17% | 2390 | 1.72 | aggregator 23.1, site 1.2, control 0.8 |

- **The machine was computing.** At 5.7 to 6.4 core-s a query, 5 queries/s need 29 to 32 of the 32 cores. A typical query's workers computed and sent for 0.14 s of its 3.25 s.
- **There is no long tail across workers.** For a typical query, the last one ends at most 0.12 s after the median one. Each was last in 12 to 19% of the queries.
- **The slowest queries** were a dense regression (7.0 s, 607 MB, 4.55 times the mean CPU time) and a rate (6.3 s, 157 MB). Both spent the longest in `evaluate`, mostly waiting for peers.
- The queries' spans cover 2.5 of the workers' 4.1 core-s. This run has no profile of the rest.

### The load of 2c379492

195 s and 4,498 core-s, against a limit of 47 s and 1,510 core-s.

| phase | half done | 90% | last | computing | kernel | disk wait | idle | cores of the busiest roles |
|---|---|---|---|---|---|---|---|---|
| parse and commit at 17 sites | 36.1 | 68.7 | 74.1 | 85% | 4% | 0% | 11% | site 25.4, aggregator 1.9 |
| mix, with the sites' encoding | | | 154 | 61% | 5% | 7% | 27% | site 14.8, linker 3.5, shuffler 2.2 |
| link | | | 186 | 62% | 10% | 1% | 27% | linker 21.1, site 0.7 |
| layout | | | 195 | 24% | 2% | 0% | 74% | shuffler 6.2, linker 0.9 |

The last sites to commit have more work: 3.96 and 3.35 times the median site's rows. Against the third run, the mix fell from 97 to 79 s and the linking from 38 to 32 s.
The load's CPU time is the same, and each was measured once, so the difference may be the machine's.
