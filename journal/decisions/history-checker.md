# The history checker

## Problem

Each role had tests of its own failures, written by its author. Nothing checked the four promises from
the clients' side while several faults overlap. The checker was written from the promises and the
docs, without the roles' code as its specification.

## Decisions

**Record first, check offline.** The run writes events, batch files and each epoch's links (as
differences). The checks are functions of those files, so a test can edit a real history to inject a
violation, and `verify check` can repeat a check without a cluster.

**One writer for each site, and no linearizability search.** Staff send the next batch only when the
last is committed, so the order of a site's log is known, and an epoch's row count must be a prefix
sum of batch sizes. Simultaneous duplicates and repeats of old batches still race. The cost: two
*different* batches never race at one site.

**Every query is repeated at the end.** A query without an answer may or may not be debited. Once
each has a final answer, the debits must equal the distinct results exactly, instead of lying between
two bounds.

**Links between nodes.**

| option | why not |
|---|---|
| a network namespace for each node | needs privileges in CI, and shows only ciphertext |
| a network description for each node, with the proxy's addresses | control members take their peers' addresses from the replicated configuration; not tried |
| **a hosts file for each JVM** (`jdk.net.hosts.file`) | chosen: every node resolves `localhost` to its own proxy address, which identifies the sender, and the product needs no change |

The proxy terminates TLS with the test cluster's keys, which makes received messages searchable. It
holds bytes instead of dropping them, as TCP would. It cannot imitate a peer that vanishes without a
FIN, because its own kernel answers. That hid the second bug below from every local run.

**Failpoints are armed by a file.** With a system property, all nodes of a role would have to restart
to arm the one that leads. Now the first node that deletes the file halts. In a first run, 25 of 25
armed failpoints were reached in 330 s.

**Small JVMs.** On 8 cores, 24 nodes took 45 to 54 s to start, and the load average reached 129 after
a restart of all. Control then changed its leader every few seconds, and one run published 11 epochs in
300 s. With `-XX:TieredStopAtLevel=1` the start took 17 to 29 s. Aggregators and linkers keep the
optimizing compiler, and so do all nodes above 50,000 persons.

## What it found

| finding | how | fix |
|---|---|---|
| Linkers received the transport key wrapped for every site, under the sites' names. It reveals only the public list of sites, but a linker has no use for it | the marker `hospital` in messages from the shuffler, in each of the first four runs | the shuffler sends only the linker operator's entry |
| After a worker's machine lost power, queries hung until their deadline and were refused as `overloaded` | no violation: waits of 8 to 23 s *between* faults in run 102 | below |

Run 102 used the earlier link code, whose hang was not analysed; the cause was found by reading its
successor, and then reproduced on it. The pool of party links kept connections whose peer had lost power. A lane wrote its first bytes to
one, nobody read the reset, and pings passed on a new connection, so both sides waited. TCP keepalive
was on, with the default of two hours. It now probes after 1 s, which is before a worker has
restarted. Three machines, 500,000 persons, two power losses of one machine each (seed 104):

| | refused requests | longest wait |
|---|---|---|
| before | 24 | 20.4 s, the deadline |
| after | 1, with a 4 s timeout | 4.1 s |

## Mix delays and expiring epochs

These runs followed the new release rule for mixes, the workers' eviction of expired epochs, and
encoding version 3. The seeds were drawn at random, and each ran once.

| seed | commit | mix delay | retained epochs | faults | epochs | batches | results | first submissions refused | violations |
|---|---|---|---|---|---|---|---|---|---|
| 20465 | 8eeb112 | 0 | 256 | 38 | 104 | 171 | 277 | 43 of 279 | 0 |
| 34810 | 8eeb112 | 0 | 256 | 40 | 91 | 180 | 275 | 46 of 277 | 0 |
| 61877 | 8eeb112 | 20 s | 8 | 44 | 35 | 182 | 233 | 24 of 243 | 0 |
| 50910 | 8eeb112 | 0 | 16 | 23 | 197 | 206 | 258 | 41 of 265 | 0 |
| 72981 | abc2615 | 0 | 256 | 28 | 73 | 128 | 171 | 25 of 173 | 0 |
| 86555 | abc2615 | 20 s | 8 | 25 | 25 | 120 | 180 | 12 of 182 | 0 |
| 32669 | abc2615 | 20 s | 8 | 24 | 47 | 162 | 244 | 42 of 256 | 0 |

Runs 50910 and 32669 had 2M persons on 13 machines of 4 cores, with `--seconds 600 --rate 0.5
--batch-seconds 8`. The first had 8 power losses of one machine, 2 of all, and 13 partitions; the second
had 10, 5 and 6, and 3 pauses. Their scans found markers only at sites. The other runs were local and drew
from all fault kinds, for 300 s at 8eeb112 and 200 s at abc2615, on a machine with other load.

`verify` has no option for either setting. On separate machines they came from `cluster init --mix-delay 20
--network-set control.max_retained_epochs=8`. The local runs used a build whose `VerifyCommand` adds the
same two settings to its `ClusterOptions`.

Epochs expired by count, and 2 to 7 requests in each such run were refused as `epoch_expired`. A short
`epoch_retention_seconds` was not tried. The checker must read every epoch's links, so a clock jump of 30
minutes, or an expiry during its final pass over the retained epochs, would be reported as a violation.

The checker does not check that a mix has cover, or that a batch meets its mix deadline. From commit
to acknowledgement, batches took a median of 11.6 s and at most 159 s in run 61877, and 4.8 s and 54 s in
run 32669, outages included.

## Required cover

These runs of commit 444a430 followed required cover, partial backlogs, and the recording of a plan
just before its first mix. The seeds were drawn at random, and each ran once.

| seed | machines | persons | cover period | faults | epochs | batches | results | first submissions refused | commit to acknowledgement: median, maximum | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 79170 | 1 | 20,000 | none; mix delay 0 | 26 | 72 | 124 | 167 | 8 of 170 | 3.0 s, 96 s | 0 |
| 69728 | 1 | 20,000 | 20 s | 27 | 35 | 121 | 158 | 21 of 160 | 5.1 s, 63 s | 0 |
| 39708 | 1 | 20,000 | 20 s | 22 | 26 | 116 | 182 | 13 of 185 | 5.5 s, 49 s | 0 |
| 90582 | 13 | 2M | 60 s | 32 | 37 | 207 | 242 | 20 of 246 | 9.7 s, 40 s | 0 |
| 17362 | 13 | 20,000 | 20 s | 30 | 77 | 378 | 261 | 2 of 264 | 4.7 s, 33 s | 0 |

The local runs took 200 s on a machine with other load. Run 39708 had `--faults
failpoint,site-outage,wipe,rollback,kill,restart-all`, and the other two all kinds. The runs on separate
machines had `--seconds 600 --rate 0.5`, and `--batch-seconds` 8 and 4. Run 90582 had 16 power losses of
one machine, 3 of all, 7 partitions and 6 pauses; run 17362 had 7, 3, 15 and 5, and 8 of its partitions
cut off a whole site. Their scans found markers only at sites. A power loss also drops unsynced log
lines, which the scan then cannot see.

Neither `verify` nor `cluster init` has an option for the cover period. On separate machines,
`cover_period_seconds` replaced `mix_delay_seconds` in `network.yaml`. The local runs used a build whose
`VerifyCommand` calls `ClusterOptions.setCoverPeriod`. Each site got `--mix-delay 0` about 45 s after the
workload ended, so that uncovered batches could be acknowledged.

A script compared the row counts of consecutive epochs. Under required cover, only the last epochs of runs
69728 and 39708 added rows of a single site, both after that override; in run 79170, 60 of 72 did.
The script did not check the amount of cover. In runs 69728, 90582 and 17362, at least one epoch took only part of a
site's committed batches. In run 90582 a recorded plan waited for its sites after a power loss of all
machines, and the epoch was published 6 s after the first such log line.

At the end of run 69728 all three sites waited for 45 s, until the override, with 717, 1,626 and 116 rows.
By `EpochPlanner`'s rules the second lacked cover, and without it so did the other two. Its oldest 1,156
rows would have covered them, but a part of a backlog only joins an epoch that is due without it.

In run 79170 no epoch was published for 73 s. All linkers lost their disks, and the relink was
interrupted twice: by a restart of all nodes, and by a halt at `shuffler.layout-replicated`.

Not covered: the change from coarse to narrow blocks, because the checker's population gets narrow
blocks in its first epoch, and `abandoned_sites`.

## Wrong guesses and misses

- The first stalls looked like a fault of one-way partitions in control. The logs showed timeouts
  between healthy nodes: the machine was saturated by compilers.
- The marker scan reported markers in two sites' files and none in the third. Segments are compressed,
  and a marker was visible only where Zstandard happened to leave it as a literal. A leaked segment
  could have passed. The scanner now decompresses frames, and finds markers at every site. The report
  lists permitted sightings for this reason: a scan that finds nothing proves nothing.
- The checker did not find the wrong answers that the benchmark saw at 4M persons, from a miscompiled
  buffer copy. The 966 results that it checked at 2M persons were right. Whether its restarts,
  which discard compiled code, hid the bug is not known; a fault run does not replace a long steady one.
- Of 913 first submissions in runs 101 and 102, 241 were refused. Both schedules cut the power of all
  machines again before caches and compilers were warm, and both ran the earlier link code. With the fix
  and one such power loss, run 105 refused 4 of 92.

## Runs before release 0.1.0

On 11 virtual machines of 4 cores (AMD EPYC, joined by tunnels), with 2M persons and 4.7M records. The
faults were power loss that drops unsynced writes, of one machine or all; lost disks; partitions, also
one-way; pauses; packet loss; and clock jumps.

| seed | commit | minutes of faults | epochs | batches | results checked | retries compared | violations |
|---|---|---|---|---|---|---|---|
| 101 | 2224b8a | 9.5 | 159 | 201 | 367 | 404 | 0 |
| 102 | be70efe | 19.8 | 323 | 405 | 508 | 604 | 0 |
| 105 | 4f51050 | 3.5 | 76 | 84 | 91 | 119 | 0 |
| 2027 | 908d489 | 9 | 171 | 185 | 231 | 306 | 0 |
| 3108 | d6e7eb7 | 9.7 | 202 | 215 | 250 | 346 | 0 |
| 73519 | 63809ee | 9 | 206 | 216 | 261 | 360 | 0 |
| 50910 | 8eeb112 | 8.6 | 197 | 206 | 258 | 314 | 0 |
| 32669 | abc2615 | 8.7 | 47 | 162 | 244 | 306 | 0 |
| 90582 | 444a430 | 8.9 | 37 | 207 | 242 | 356 | 0 |
| 17362 | 444a430 | 8.7 | 77 | 378 | 261 | 387 | 0 |

Run 2027 had 9 machines, and only power loss, partitions and pauses. All machines lost power four
times in it, and 41 of its 238 first submissions were refused. Runs 3108 and 73519 had the same kinds of
fault on 13 machines, and 24 of 254 and 18 of 263 were refused. In run 73519 one of two triples was
also limited to 100 Mbit/s for 150 s. Before other faults overlapped, three of 35 queries took 13 to 17 s.
Runs 50910 and 32669, also on 13 machines, retained only 16 and 8 epochs. All machines lost power two and
five times, and 41 of 265 and 42 of 256 were refused. In runs 90582 and 17362, on 13 machines, all lost power three
times, and 20 of 246 and 2 of 264 were refused; 17362 had only 20,000 persons. These runs predate the schedule of epochs.

In run 105 the queries were answered again about 25 s after a power loss of all machines. The seven
failures of one machine that followed refused no query, and the longest wait was 3.7 s.

On one machine, 27 runs with 20,000 persons had 907 faults and 5,253 results, and no violation.
The last four had `--seconds 200`: seeds 79170, 69728 and 39708 at commit 444a430, and seed 90080 at a2f8f3f.
Nodes have halted at each of the 30 failpoints. On 8 cores the 24 nodes and the proxy compete for the
processor, so these waits are high:

| options | result |
|---|---|
| `--seed 712 --seconds 170 --faults kill,pause --concurrent-faults 1 --standby-sites 0` | 77 queries during faults. Those during a site replica's kill waited up to 4.7 s, and one with a 4 s timeout was refused; all others waited at most 1.9 s |
| `--seed 713 --seconds 170 --faults site-outage --concurrent-faults 1 --standby-sites 3` | 62 queries during 14 outages of a whole site; none refused, p99 7.1 s |

On a saturated processor, workers miss each other's 1.5 s timeout, queries rerun, and many are refused:
47 of 345 in a run beside a load average of 130 on 32 cores.
[Performance](../../docs/reference/performance.md) has the waits of the standard load while a node fails.

## After leased tasks, one evaluation and the new mix rule

Seed 5101 at cccf53cf, with all kinds of fault: 48 faults, 19 epochs, 156 batches, 672 results and 601 retries, and no violation.
It ran beside the full test run, at a load average of up to 138, and 361 of its 729 queries were refused, 265 of them in bursts.
No run on an idle machine shows how many of those refusals are the scheduler's.

## Outages of whole organizations

`--outages` adds a check of availability. It needs new work that both begins and ends within the outage, since a stored result or an earlier batch proves nothing. All runs had 5,000 persons and `--burst 20`,
on a shared machine at a load average of 70 to 140, so their waits are high.

Seed 1, with three sites and three operators, had 18 outages, 38 epochs, 671 batches, 1,277 results and 1,622 retries. It broke no promise of results, batches, disclosure or separation. It found three things:

| finding | cause | change |
|---|---|---|
| Queries waited up to 15.9 s while a gateway was cut off | It still answered pings, and waited for control's timeout of 15 s | It refuses after 2.5 s without control, and clients fail over |
| In five of six outages of a site, no batch was acknowledged for 90 s | The other two sites did not cover each other, so the check demanded what the mix rule forbids | A known issue. The runs now have five sites, and the check requires acknowledgements if four can send |
| A site on old disks did not recover | The recorder sent a file that a retry had already recreated, which the site refuses until it is complete. The site recovered once it got the remaining files | The recorder and the runbook follow `batch_count` |

Five sites were a wrong guess. With seed 3, the largest had 42% of the records, and again nothing was acknowledged during its outage of 90 s; the run was stopped there. What counts is the share: the others' limits must add up to
the whole mix, and corrections are no cover. The check was left to fail. A fix must change the rule, for example to odds among the sites that are up, which tells the linker more.

Seed 2 had five sites and four operators. No query was refused for a failure while an operator was cut off, killed or on old disks, and the longest wait was 2.7 s. With a gateway cut off it was 4.5 s. Its 210 results broke no promise.

## An independent check before release 0.4.0

A second recorder and checker, written from the docs alone and not in this repository, used the HTTP APIs of commit 3b773ca4. It ran once, for 330 s, on 28 local nodes: four operators, four sites of which two
kept standby shares, and shufflers at two organizations. Epochs were cut every 5 s, with a mix delay of 4 s. It generated about 7,900 persons and computed their true counts itself, so it used neither the oracle nor the layouts.
Each batch had marker persons, whose count showed which epochs had it.

The 19 faults killed or paused several nodes at once: each operator in turn, two operators, sites, shufflers, linkers, gateways, two control members, and all nodes. In five, nodes returned on old or empty disks.

| promise | evidence |
|---|---|
| one epoch, complete or refused | 991 results at 56 epochs: 606 equal to the true counts, and 385 within their noise |
| acknowledged batches | 213 uploads and 52 snapshots, each in every epoch that was cut after its acknowledgement |
| no cell below 10 | 16,296 released cells; all 3,492 with a true count of 1 to 9 were suppressed |
| exact ledger | In 12 projects the debits equalled the distinct results. Two spent exactly their budget. None of 1,040 reads lacked the debit of an earlier result |
| identical retries | 1,662 had the same bytes. Four noisy queries, in seven projects, had the same cells while each operator was down in turn |
| standby shares | 90 new results while one operator and one or both of those sites were down; the longest wait was 2.3 s |
| opt-outs last | 51 opt-outs and 2 erasures; none of 70,502 rows that were sent again was stored |
| witnesses | After all data directories returned to epoch 9, control halted, and accepted none of 125 requests |
| restore | With control from epoch 9 and the other nodes' final disks, all 991 results and all budgets were the same. The new epoch had the same counts, and the opt-outs held |

**No promise was broken.** The checker found each of five planted violations. It also reported one stale epoch, which was its own error: two generated queries differed only in an unused field, so the second was a retry.
The rule now compares the fields that are sent, and ran on the same history.

`ruvale verify --seed 60417 --people 10000 --aggregator-operators 4 --standby-sites 2` ran beside it, with all faults but `clock`: 54 faults, 26 epochs, 164 batches, 531 results, 616 retries and no violation.
At a load average of about 50 on 32 cores, it had 178 of 564 queries refused, 110 of them in bursts.

Only `verify` covered lost links and separation. Neither covered power loss, clocks, the removal of erased rows from disks, the amount of cover in a mix, an operator's replacement, or privacy against an operator.
The second checker had only counts and rates, and no typing errors. Its sites each fit in one standby chunk, so it hardly tested the division of shares and leases among workers.

## Seeds that failed

Run these again after a change to the code that they name.

| seeds | failure | regression test |
|---|---|---|
| 1 to 4 | the shuffler sent linkers the transport key wrapped for each site, by name | `HistoryCheckerTest` |
| 102 and 104, on separate machines | after a worker's power loss, its peers reused dead connections, and queries waited until their deadline | `PartyLinkTest` checks the probes; the failure itself needs a power loss of one worker's machine |
