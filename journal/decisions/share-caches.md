# Share caches

## Problem

One bit plane of 42M records is 5.3 MB in row order and 11.5 MB as replicated shares. After 65 queries
of the standard mix, a worker's slice cache held 1.3 to 1.7 GB of columns and derivations that later
queries use. The first settings gave it 1.1 GB. Each query also brings one to four planes that no
later query uses, and an LRU cache kept those too: 65 MB a second on each triple at 5 queries/s,
which flushes a column that 3% of the queries use.

## Changes

| change | gain by itself |
|---|---|
| a column of up to four planes is cached at its second use | replicated bytes -19% (2.80 to 2.28 GB), fetched bytes -16%, aggregator CPU 0.70 to 0.56 core-s a query, GC pauses 4.8 to 2.8 s. Without it, derivations were also evicted and rebuilt |
| heap of 5.6 GB instead of 4, slice cache of 38% instead of 28% | sized from the working set above; not measured alone |
| young generation of at most 640 MB, and no heap growth for throughput | resident memory of six workers at 4.2M records: 17.8 to 8.3 GB |
| a slice's shard follows from its segment, not from its batch's position | an epoch no longer moves cached slices to another triple; not measured |

The first row is from `bench --phase sequential=300` on 4.2M records and 4 sites, with both caches
scaled to a tenth (`slice_cache_percent` 4, `row_cache_percent` 1), one run each on a busy machine. The
workers of the second run had been restarted, like those of the first. The byte counts do not depend
on the machine; the CPU figure does.

The leader decides for its triple what enters the slice cache, since an entry that one worker lacks is
useless to the other two. The row cache needs no agreement, so each worker decides alone.

## Options that were not taken

- **Caffeine's W-TinyLFU.** Its admission depends on each process's own sketch, so three workers would
  keep different entries.
- **No row cache.** A new segment needs a few rows of every cached column. Asking a site for just those
  rows would tell it which of its records were linked to new ones.
- **Storing seeds instead of the pseudorandom shares.** Four of a column's six shares are a PRG's
  output, so the cache would be a third of the size, for about 0.05 core-s a query on paper. It is the
  next step if memory becomes the limit.
- **Dropping a segment's arrays after indexing** would save 420 MB a worker.

## Wrong guess

A cold query was priced at twice its replicated shares. That put a cold regression at 42M records near
the limit at which a query is refused. The replicated shares enter the cache or live for one batch, so
the price is now the row-order shares and staging buffers only.
