# Tasks with two homes

[The manual](../../docs/design/scheduling.md#tasks) has the rules, and the argument that a duplicate opens nothing new.

## Problem

At 420M records half of the queries were refused. Each query waited for the slowest of its static shards, one slow triple aborted every
running attempt, and on uneven links the cluster delivered 39% of their sum. Halving, exclusion and replays
([overload](overload.md)) each repaired one symptom.

## Design, and the options that lost

| question | chosen | rejected, and why |
|---|---|---|
| What is a task? | One of 1,024 keys, to which workers map chunks | The chunk itself, with its cost. A gateway would learn the layout's shape, of which it now sees the size in steps of 16M slots |
| What does a triple get? | One lease with all of its tasks, at once | Pulling tasks within a window. The debit waits for every task's inputs, and a lone query would get its rounds several times |
| What wins? | A whole lease, or all leases that divide it | Single tasks. A batch has one total for all of its chunks, so separate sums would cost a tally for each |
| Stealing | The hedge: idle homes take a late lease early, and busy ones never | Moving unstarted leases. A worker admits 12 at once, so nearly none is unstarted |
| Where do sums wait? | On the workers, until the gateway ends its call | Sealed, at the gateway. That survives a worker, but a fit's units cannot travel, and the gateway would hold data |
| When are winners named? | With the leases, and again when they change | After the leases have finished. That adds a round trip to the gateway to every query |
| Memory deadlocks | Wound-wait, by the query's start | `ShardOrder`, which took a round for each shard. Debiting before all inputs are there would charge for a query whose site is down |
| Who forwards rows? | Any worker on which the attempt is open, over gRPC | Lanes of the party links: the owner would have to know each lease, and each stream took a thread and a connection |
| A lost triple's homes | They stay, and the other home takes all | Hashing again without it. That changes every worker's home set, and with it the row masks |

Earliest-finish assignment in task order gives an idle triple a *prefix* of the tasks. The chunks lie in a range that the gateway does not know,
so that prefix can hold all or none. `TaskDivision` therefore takes only the counts from that pass, and deals again.

The first wound-wait only freed the memory. With 100 queries whose priorities were the reverse of their ages, it never finished: the two first in the queue
yielded to each other. The oldest waiter now moves to the front.

The last division before a refusal for memory ignores the homes, and deals the tasks in turn. The chunks of long histories are large and adjacent, and two homes can give one triple several of them.

Repeated queries remain for one purpose, warming a restarted triple. A cold lease loses to its hedge and is revoked before it has cached anything,
so real tasks alone would never warm it.

## In virtual time

`ClusterSimulation` runs the product's queue and schedules. It has 13 chunks for each triple with log-normal sizes (sigma 0.6), true costs that differ from the prices
(sigma 0.5), 0.7 s of fetch and rounds, and a capacity of 1 query/s. It has no caches and no CPU. "Static" is an even division among the homes, without hedges or exclusion.
The figures are medians of seeds 11 to 15, static → tasks.

| triples | throughput at ten times the capacity, speeds 0.41 to 1.5, against their sum | the same, equal speeds | p99 at 0.5 queries/s | with one triple lost and one at a quarter, two thirds of the time | other projects' p99 beside a sweep |
|---|---|---|---|---|---|
| 2 | 45% → 100% | 97% → 100% | 10.2 → 9.9 s | | 6.9 → 7.8 s |
| 8 | 41% → 99% | 78% → 100% | 13.9 → 12.2 s | 55 → 18.3 s | 10.2 → 9.6 s |
| 20 | 38% → 95% | 72% → 99% | 17.6 → 11.7 s | 54 → 14.6 s | 12.0 → 9.3 s |
| 48 | 35% → 93% | 68% → 99% | 28.0 → 12.4 s | 54 → 15.0 s | 14.5 → 12.1 s |
| 100 | 34% → 89% | 63% → 98% | 21.5 → 13.4 s | 58 → 17.9 s | 14.8 → 10.6 s |

- The static division reproduces the recorded 39%.
- The worst seed on uneven triples had 81%, at 20 triples. A p99 of 450 queries varies by a factor of three between seeds. The sweep's column has other arrivals than the two before it.
- Hedges repeated under 1% of the work without faults. So the gain is from the assignment, and hedges matter for sudden faults.
- The first version of the p99 test compared runs with different arrivals, and failed for that reason. All runs of a seed now get the same queries.

## Repeated divisions

Workers cached row counters by a lease's set of slices, and nearly every division was new. The counters are gone since, but a chunk's shares and matrices are still cold on a home that seldom gets it. Rounding the quotas would still change all leases whenever one triple's rate
crosses a step. So a gateway repeats a recent division that is nearly as fast. Means of five seeds, 600 s at half of the capacity; the simulation has no caches, and so shows only the cost.

| tolerance | new leases at 2, 8, 20 triples | mean wait, s |
|---|---|---|
| none | 44%, 100%, 100% | 2.32, 2.60, 2.74 |
| **1.1** | 6%, 30%, 36% | 2.29, 2.60, 2.75 |
| 1.2 | 3%, 17%, 21% | 2.34, 2.63, 2.90 |
| 1.35 | 1%, 8%, 12% | 2.28, 2.72, 2.91 |
| 1.5 | 1%, 8%, 10% | 2.30, 2.87, 2.95 |

The first choice was 1.2. It raised the p99 of 20 triples to 1.52 times that of two in one test, against a limit of 1.5.
A task's second home now sees it less often, so more of its shares are cold after a fault.

## A slow link

On separate machines with one worker's link at 100 Mbit/s, p99 at 1 query/s was 33 s. The slow triple kept a tenth of the bytes, and so stayed saturated, and a hedge waited
for the other home's whole backlog, although it is older than that work. Leases now report their progress, and a triple whose lease has twice the others' duration left is excluded.

| question | chosen | rejected, and why |
|---|---|---|
| What does a lease report? | The part of its planned bytes. In 200 leases of the harness at 42M records, the first worker sent 0.84 to 1.22 times the plan. A small `select: all` query sent under half, so a lease is measured against the last report of a finished one | Its bytes or its rate, which show a gateway the layout's size and the capacities |
| Does progress alone start a hedge? | Only on a slow triple. Elsewhere it only prevents one | Whenever the other home would be earlier. Healthy triples then repeated over 1% of their work in one test |
| From how many reports? | Two. Bytes come in bursts, but in 198 replayed leases on idle links no extrapolation exceeded 1.15 times the duration, and a slow triple needs 2 | Four. The p99 below was then 6.4 s on 2 triples |
| When? | Only in the evaluation, and while no older lease runs | Always. A cold or a delayed lease would exclude a healthy triple, and a cold one would then never get warm |

In virtual time, with one triple at a twentieth of its speed, the p99 fell from 6.6 to 5.4 s on 2 triples, from 5.1 to 3.8 s on 3, and from 4.0 to 2.6 s on 8
(medians of 40 seeds). The worst seed on 2 triples rose from 11.2 to 12.0 s. Without a fault, the worst of 100 runs repeated 0.4% of its work, and 0.3% before. It has not run on separate machines.

That test also found that a query with a single lease was never hedged, and waited for ever on a stalled triple that still sent heartbeats. A backlog now leaves each triple some tasks.

### Probes

The [second run](separate-machines.md#the-second-run) still had a p99 of 28 s, and its slowest query spent 21 s in `select`. The rules had two gaps, which the simulation shows once a third of a lease's work precedes its evaluation.
A lease reported nothing during its selection, so it was hedged only after three times its sibling's duration. And after each exclusion, the idle triple's rate had returned to the mean, so it got half of every query until it was detected again.

Now a lease reports that it is its triple's oldest, and a slow triple gets single leases that are hedged from the start. The longest wait in 100 s at 1 query/s, as the median of 20 seeds, in seconds:

| one triple's speed | 2 triples: before, after | 8 triples |
|---|---|---|
| 1 | 1.7, 1.7 | 1.9, 1.9 |
| 1/4 | 3.7, 3.8 | 2.7, 2.7 |
| 1/20 | 5.2, 4.5 | 2.9, 2.9 |
| 1/100 | 5.6, 3.6 | 3.1, 2.5 |
| lost | 3.4, 3.4 | 2.3, 2.3 |

At a twentieth on two triples, the mean wait fell from 1.42 to 1.32 s, and the worst seed only from 16.5 to 15.3 s: the first detection still waits for a sibling. It has not run on separate machines.
The first version took any late lease without a report as slow, and had 3.6 s at a twentieth. But under overload those are merely queued, and 100 triples then delivered 81 to 86% of their sum instead of over 85 and 90%.

## The row exchange

The first version kept the row masks of [growth](growth.md), for a triple's whole home set. Leases differ from query to query, so that forwarded
twice the rows of a static shard, and all of them again for one missing slice. Masks for each slice would take 10 bytes a row, and packing
them costs about 2 ns for each row and plane (calculated).

Now the owner runs the permutation's first pass with the lease's own staging indexes, which it caches in 2 bytes a row. It sends exactly the rows of the missing slices,
with the bit counts of its source, so the existing check also covers its pass and the transfer. The packing of the old exchange had no such check.
The lease's worker copies one range for each site and staging index, and compares one digest for each site and column.

What still grows with the network: an owner transposes and counts each of its chunks once for each lease, if that lease needs 512 of the chunk's rows.
That is linear in the number of triples up to about 128. The row counters are cached by the set of slices, so leases mostly miss that cache.
An owner's staging buffers, for one site and lease at a time, are outside `query_memory_percent`.

### Owners by row count

An owner first had at most 1.25 times the mean number of *sites*. Now it has about 1.1 times the mean number of rows. Calculated for sites whose sizes
fall from 10 to 1, as medians of 40 hash functions, in multiples of the mean owner's rows:

| sites, owners | busiest owner: by sites → by rows | rows that move when an owner is lost |
|---|---|---|
| 17, 2 | 1.30 → 1.09 | 0.97 → 0.98 |
| 100, 20 | 1.96 → 1.16 | 1.0 → 3.2 |
| 200, 48 | 2.33 → 1.20 | 1.1 → 5.5 |

Every query waits for its busiest owner, while moved rows cost one more fetch of the columns that were cached. Owners of fixed row ranges would balance as well and
move less, for four times the calls to sites at 420M records. They are needed only once a site has more rows than the mean owner, and were not built.

## On real processes

One run on a busy machine, with 4 triples, `gateway.shard_count=4`, 60,000 persons at 4 sites and `batch_slot_count` 4,096. The standard load ran at 1 query/s during ingest.
None of the 72 checked answers was wrong, and no query was refused. The slowest of 21 queries took 1.2 s with a worker killed, and 2.3 s with one paused.
Whether a fault met a running query was not recorded. The run shows that the parts work together, and nothing about speed.

## Not done

In the order of their expected effect. [Two runs on separate machines](separate-machines.md) had two triples each.

1. **Measure many triples.** The simulation has no caches, so the cost of warming the second homes is unknown, and so is
   how far the rates drift when rounds dominate.
2. **Standby shares.** Every lease still evaluates all rows of a replaced site, and every worker stores them. Evaluate them in the row owner's triple, and forward the result like a site's.
3. **Owners of row ranges.** An owner has whole sites, so the largest site bounds the fetch, though not at the sizes above. `ColumnRange` needs an end, and `SliceRows` a range of chunks.
4. **Warm the shares of a new epoch or a merged segment** at both homes; only [its indexes](layouts.md#indexing-before-the-publication) are ready. A warm-up fills only those of a triple's home tasks that it gets.
5. **Task costs.** All tasks count as equal, which leaves a query's busiest triple about 1.4 times the mean at 20 triples. Workers could report each task's size in coarse steps, which is a decision on what gateways may learn.
6. **Links.** The leader of a triple [orders memory and batches](one-queue.md), and throttles deferred ones. The party links have no priorities of their own; [a send window](link-priorities.md) gained nothing.
7. **A Newton fit** is not hedged during its steps, and repeats them all after a fault.
