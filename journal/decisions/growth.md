# Growth by machines

## Problem

Nothing had run above 42M records. Every worker indexed the whole layout and fetched all rows, every linker decrypted
every mix, and one machine generated the population and held the oracle. journal/decisions/release-measurements.md has the current figures.

## Decisions

| limit | change | gain by itself |
|---|---|---|
| a worker's layout and fetch | It reads only its slices. Each site is called by one shard, which forwards the other shards' rows | not measured alone |
| the shuffler sent each mix to all linkers | One linker decrypts it, and the others read their frames from that one | not measured alone. With 12 linkers, the old way needed 12 times the shuffler's link, which is the bottleneck |
| the generator and the oracle | Sites generate their own rows. The oracle splits records by linked person, and adds up the partitions' strata | 357 answers at 126M were checked in about 5 minutes on 21 machines |
| groups of shards | one group of twice the needed triples, chosen by position | see below |
| the shuffler | [divided later](shuffler-tasks.md) | Until then it was the steepest growth: 304 s of the 588 s load at 126M, over 12 GB, and a failover of 75 s |

## Which triples share a query

Before, a layout was cut into the fewest shards that fit, and the triples formed as many groups as possible. At 126M
that gave two groups of three. Each group filled its own caches over the same links. One lost triple regrouped all of them.

| 126M, six triples, 1 query/s; one run each, with different queries | two groups of three | one group of six |
|---|---|---|
| first minute: p50, refused, MB a query | 13.0 s, 3, 1,001 | 4.9 s, 0, 600 |
| second minute: p50, p99, MB a query | 4.9 s, 12.3 s, 583 | 3.7 s, 22.7 s, 530 |
| a worker's peak memory | 9.9 to 17.9 GB | 6.1 to 8.4 GB |

The p99 of 60 queries is one logistic regression, and says little. At 42M the old rule sharded only while all triples
were idle. With 1 Gbit/s and 10 ms, the same queries, restarted workers and `max_concurrent_batches: 40`, one run each:

| p50 / p99 / MB a query | sharded only when idle | always sharded |
|---|---|---|
| 50 s at 0.7 queries/s | 7.3 s / 19.1 s / 239 | 4.2 s / 12.5 s / 214 |
| then 60 s at 1 query/s | 9.6 s / 24.9 s / 206 | 8.3 s / 19.5 s / 188 |

The price is that the survivor of a lost triple has not cached that triple's slices. So a sharded attempt waits three times
longer for a silent worker: one stall of a healthy worker had moved seven running queries to a cold triple.

A wrong guess: that 12 batches in flight were too few for 10 ms. With 12, the same queries took 4.2 / 11.7 s and 7.0 / 16.7 s,
on a slightly later build. The links were full, and their queues had raised the round trip from 1.4 ms to 10-40 ms even without a limit.

The audit also found that a replay on a restarted triple, and a rerun after all triples had failed, used one triple for
the whole layout, which does not fit at large sizes.

## A slow triple

42M, 0.5 queries/s, one worker limited to 100 Mbit/s for 70 s.

| design | result |
|---|---|
| halve shards by each triple's measured bytes a second | Not run with the limit. After one stall, a healthy triple sent about a third of the other's bytes. That figure rises with a triple's load, so an idle triple keeps looking slow |
| halve by the time of the shards of one query, down to a sixteenth, and double again after a delay | p50 11.0 s, longest 46 s. A worker on a saturated link blamed its healthy peer, so queries moved to the slow triple. Even a sixteenth took up to 13 s |
| the same for a slowdown below 4; otherwise exclude the triple until a replay sends fast | p50 3.7 s, longest 23 s, on other queries. Both gateways excluded it within 8 s, and readmitted it within 11 s of the end |

## Shards can wait for each other

The debit follows the fetch of all shards, and each triple admits 12 queries. With up to 32 running queries, one shard
waited for the debit while the other was still queued, and 11 attempts ended at the 10 s debit timeout. Disjoint sets could
block each other until then. A gateway now runs 8 queries for each group, not for each triple.

That run also showed what a cold start costs: a burst of queries each replicated the same uncached columns, and the
first minute at 0.7 queries/s refused 7 of 42. Sessions do not share a replication in flight.

## Control with 3M results

An empty member downloaded the 2.1 GB snapshot in 14 minutes over 20 Mbit/s, and then stalled for 18 more. The
leader's log began right after that snapshot, and the leader had taken a newer one meanwhile. So Ratis could not
name the previous entry, and asked for a snapshot before its first entry, which the member had. The leader now asks for its newest.
With that the stall is gone, but the catch-up still took 28 minutes: the newer snapshot shared almost no file with the first,
probably because RocksDB had compacted the benchmark's merged state. That was not examined.

## 42M and 126M records, with an undivided shuffler

The [standard population and load](../../docs/reference/benchmark.md), one run of each size, at the same time on separate virtual
machines (AMD EPYC, 4 GB for each core). Their links were tunnels that use the machines' cores, with round trips of
2 to 5 ms. One download between two workers reached 370 to 1,670 Mbit/s, depending on the pair, and the links limited
every wait. Both sizes got the same sequence of queries. The code was an earlier build, with one group of all triples;
it sent most bytes to one peer, so today's waits on these links may be shorter.

| machines × cores | 42M | 126M |
|---|---|---|
| workers, of all three operators | 6 × 8 | 18 × 8 |
| linkers | 4 × 6 | 12 × 6 |
| 200 site replicas | 7 × 8 | 21 × 8 |
| shufflers; control and gateways; client | 2 × 8; 3 × 2; 1 × 4 | the same |

| figure | 42M | 126M | ratio; the goal is 1.5 at 420M |
|---|---|---|---|
| p99 at 1 query/s, first and second minute | 13.6, 16.5 s | 14.6, 22.7 s | 1.08, 1.38 |
| p50 | 3.2, 3.2 s | 4.9, 3.7 s | |
| MB that an operator sends for a query | 198, 179 | 600, 530 | 3.0 |
| load, from the first byte to the last epoch | 394 s | 588 s | 1.49 |
| of which the shuffler mixed | 191 s | 304 s | |
| peak memory of a worker | 8.6 GB | 8.4 GB | 0.97 |
| of a linker | 5.9 GB | 6.2 GB | 1.05 |
| of a site replica | 0.9 GB | 1.5 GB | 1.7 |
| of the shuffler | 5.9 GB | at least 12.3 GB | **at least 2.1** |
| of any process | 8.6 GB | at least 12.3 GB | at least 1.43 |
| a day's batches at all sites, until published | 250,000 rows in 18 s | 750,000 rows in 29 s | |
| linkage: precision, recall, F1 | 0.996, 0.983, 0.989 | 0.993, 0.979, 0.986 | |
| cross-site F1, person-count error | 0.986, +1.8% | 0.982, +2.1% | |
| answers checked, wrong | 601, 0 | 357, 0 | |

At 17 sites, 42M records gave an F1 of 0.993, a cross-site F1 of 0.990 and a person-count error of +1.4%.

The shuffler's peak at 126M was last read a minute before the end of the load. The load ratio flatters the larger run: at 42M, 29 replicas shared each site machine and slowed the mix. At 126M the
shuffler mixed 450,000 records a second, sending 1.3 to 1.8 Gbit/s. At that rate 420M records would need 16 minutes for the mix alone, and
about 40 GB on the lease holder. **So the goals for load time and memory would be missed at 420M.**

## Losing machines at 126M

At 1 query/s, which nearly saturated the links. The machines were cut off silently, and stayed so until the end.

| lost | queries | refused | p50 / longest answer | batches |
|---|---|---|---|---|
| a worker | 60 | 1 | 11.2 / 28.9 s | within 2.1 s |
| also a machine of about 10 site replicas, a linker, the lease holder, and a gateway with two control members | 60 | 0 | 8.8 / 25.6 s | the other shuffler published after 75 s, of which it loaded for 68 s |

A site that had lost one of its two replicas accepted its batch only after the replica's return, because a batch needs two copies.
Within 42 s of that epoch the other linkers had copied 19 shards, of 128 copies; the lost linker had about 11.

## 420M records

One run of commit 7de0d4fc, beside one at 42M; journal/decisions/release-measurements.md has the figures. Ingest needed no retry, but queries collapsed.

- That build called a triple congested if its pings queued while it sent far less than the others' peak. With 20 triples on full links
  some triple often looked so: 18 did. Each verdict failed all running attempts, and moved shards to triples that had not cached them, whose
  heaps then filled. An answer cost 20 to 50 times the bytes of 42M, not 10. Another 25 attempts waited in vain for their debit.
  This explanation comes from the logs; no run without that rule confirms it. The rule has since been replaced.
- Linkage recall fell from 0.982 to 0.960, as it had begun to at 126M. The cause was not examined.
- The load's four epochs ran one after another, and the two before the large one took 116 s. The link step ran at half of the sampled linker's CPU.

## Still open

The late refusals, the shards' mutual wait and the repeated replication were [fixed later](overload.md#late-refusals-congestion-and-the-window).

- At 12 queries/s on 1 Gbit/s, over 1% of the refusals came at the 60 s timeout, not at once. The gateway had admitted those queries, so its
  estimate was too low; later arrivals of other projects probably passed them.
- Under a sweep the estimate errs the other way: it admitted 25 of 300 queries, which used half of their timeout.
- A lost or slow triple costs the whole attempt of every running query. Rerunning one shard needs the others to keep their sums.
