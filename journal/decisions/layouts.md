# Layouts: immutable segments with tombstones

## Problem

A layout lists the rows of each person: about 400 MB at 42M records (8 bytes a person and 6 a slot). An
epoch comes every 10 s, six aggregator workers need its layout, and what they derive from it is expensive.

## Options

| option | bytes of a 1,000-row epoch | outcome |
|---|---|---|
| a whole layout for each epoch | 400 MB to each reader, and every cache is lost | rejected on paper |
| segments, and a live mask for each in every epoch | 2.3 MB of masks, times 256 retained epochs | rejected on paper |
| segments, and tombstone files that absorb their predecessors | in proportion to the change, with a logarithmic number of rewrites | chosen |

A masked person still costs a query its gates, and each further segment costs rounds, while a merge costs
the aggregators their cache of the merged segments. So small segments merge eagerly (when the smaller ones
sum to half of the next), and a full one only when a fifth of its slots are masked. In `MergePolicyTest`,
1,000 equal epochs never leave more than 8 segments, and write each slot fewer than 10 times.

## Details that matter

- A cluster that equals a published person leaves that person in its segment. A refit or key rotation
  therefore rewrites only the persons that differ, and ids are stable without a separate mechanism.
- Files are named by content, so a later segment can have the digest of one that left the layout. Its old
  tombstones would then mask live persons, so tombstones must leave with their segment.
- A background merge works on a snapshot. When an epoch adopts it, persons who changed meanwhile are masked
  in the result.
- Before publication the live rows are counted against the ledger. A mismatch starts a relink instead of
  publishing a wrong epoch.

## Thirty daily batches

[docs/design/epochs.md](../../docs/design/epochs.md) has the table. Time and CPU did not creep: the linkers took 38 to 49 core-s
on all days but the first and two others. Those two, days 11 and 23, also peaked 5 GB higher, as expected when all
shards merge their largest index runs on the same day. On day 22 the shuffler used 15 core-s and 3 GB more, for what
appears to be the rewrite of a full segment, and no day after the first took over 14 s.

Two things did grow: the aggregators from 8 to 19 GB without a query, and the disk by 23% for 18% more rows.
The figures below are from a tenth of that size, one run each:

```sh
./ruvale bench --people 1800000 --site-count 4 --daily-batches 30 --daily-rows 25000 \
    --epoch-retention 5 --warm-up 0 --phase mix=count,sequential=1
```

| bytes per live record, idle | day 1 | day 30, before | day 30, after |
|---|---|---|---|
| live heap of six workers | 123 before, 116 after | 396 | 114 |
| live heap of linkers, shufflers and sites | 414 | 411 | 412 |
| disk | 813 | 830 | 830 |

### Worker memory

The first guess, uncollected garbage, was half of it. After a full collection a worker had 13 segments and 903
slices, for a layout of 2 segments. The first three fixes were measured only together, and the fourth only by
`EpochRetentionTest`.

| cause | fix |
|---|---|
| Slices were the values of a cache with weak keys. They outlived their segment by a marking cycle, the next epoch's cleanup and another cycle, and G1 sized the heap for them. | The layout owns its slices, and the cache has weak values. |
| Up to six superseded layouts expired after 30 s, but only the next epoch removed them: a day later. | A timer removes them. A layout that a query had to load again stays for 10 idle minutes, since stale entries no longer cover that case. |
| The reader kept 32 tombstone files, most of them absorbed by later ones. | It keeps those of the newest epoch. |
| The shares of merged segments stayed until the slice cache was full. This needs queries, so the run did not show it. | They go with the last retained epoch that has the segment. Evicting them with the layout would make queries on an older epoch cold. |
| A merge needs its old and its new segment at once, and G1 keeps that peak until 70% of the heap is free. | `MaxHeapFreeRatio=45` |

For the last row, one JVM with a worker's options and only its `LayoutCache` followed 61 synthetic epochs that grow
from 43M to 55M slots, with a periodic collection every 3 s in place of idle days. One run each:

| MB after day 30 and a full collection | live heap | resident |
|---|---|---|
| day 1, for comparison | 660 | 1,200 to 1,290 |
| before | 954 | 1,923 |
| the cache fixes | 837 | 1,851 |
| and `MaxHeapFreeRatio=45` | 839 | 1,578 |

The live heap is 16 bytes a slot on both days; masked persons add up to a quarter to the slots until their segment
is rewritten. On paper, a worker that uses over 3.1 GB of its 5.6 never shrinks, so the option does not affect warm
caches at 42M records. At 4.2M records and 8 to 12 queries/s, three alternating runs had 235, 235 and 236 pauses
(9.0, 4.2 and 3.5 s) before all these changes, and 234, 231 and 236 (6.4, 3.7 and 3.8 s) after. Those runs hit their
time limit before they reported latencies. Three later alternating runs on an idle machine gave a p99 of
0.60 s (0.55-1.27) before and 0.46 s (0.43-0.76) after, with a noisy host.

An idle G1 does one collection in one or two minutes, and needs several to free a merge's garbage. A shorter
`G1PeriodicGCInterval` or a `System.gc()` after a merge would free it sooner, but adds pauses that a query can hit.

### Disk

Nothing leaked. Thirty days took minutes, so all epochs were inside the retention window, and each shuffler held
347 MB on day 30, against 142 MB after day 1. With a retention of 5 s it held 165 MB. The remaining 2% a live record
are replaced and withdrawn rows. Linkers and shufflers drop those once they are a fifth of all; sites never do.

At 42M records, the workers' memory after a collection then went from 228 to 244 bytes a live record in 30
days. Before a collection it reached 15.9 GB, against 19.1 GB before these changes.

## Thirty daily batches

The [daily benchmark](../../docs/reference/benchmark.md#daily-batches) adds 250,000 rows a day over all sites: new records,
corrections and withdrawals. This is one run on 42M records, with seed 14 and commit abc2615, on the
same machine. Core-seconds are medians; memory and disk are those of each range's last day.

| days | median s | worst s | core-s | of linkers | GB, linkers and shufflers | GB, aggregators | GB of disk |
|---|---|---|---|---|---|---|---|
| 1 | 4.2 | 4.2 | 79 | 27 | 19.3 | 10.9 | 38.9 |
| 2 to 10 | 3.7 | 6.4 | 53 | 24 | 21.2 | 10.6 | 40.7 |
| 11 to 20 | 6.3 | 7.3 | 57 | 24 | 21.7 | 12.8 | 43.2 |
| 21 to 30 | 3.4 | 9.9 | 49 | 24 | 23.4 | 15.9 | 46.2 |

| bytes for each live record, idle | after day 1 (42.2M) | after day 30 (47.9M) |
|---|---|---|
| live heap of all nodes; of the aggregators | 456; 90 | 471; 97 |
| resident after a garbage collection, likewise | 1,237; 228 | 1,245; 244 |
| resident before it, likewise | 1,322; 262 | 1,356; 332 |
| disk | 908 | 932 |

What grows for each record is replaced and withdrawn rows, and masked persons in the layout. Merges bound
the masked persons, and a relink purges the encodings once a fifth are removed. Sites keep all their rows.

## Indexing before the publication

On separate machines, the first query of an epoch with 43M new slots waited 5 to 7 s for its workers' indexes, and its leases were hedged meanwhile.
A large merge or a relink does the same to every query of those seconds.

| option | why not, or why |
|---|---|
| Queries pin the newest epoch that the workers have loaded | A query after a publication could then miss its batches |
| Control records a proposed epoch, and the workers confirm it | A second state for each epoch, and control would have to know which workers are down |
| **The shuffler calls the workers before it publishes** | A lost call costs only time. Slices are cached by their segment's digest, so the published epoch finds them |

The caches of shares stay cold for a new segment. Filling them needs a site's rows, which a site sends only for an admitted query.
