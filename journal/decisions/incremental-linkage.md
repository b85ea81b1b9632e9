# Incremental linkage: search the graph, store none

## Problem

A batch of 1,000 rows arrives every 10 s on top of 42M records. Its corrections and withdrawals split
persons as well as merge them, the result must equal a relink from scratch, and any linker may fail at
any step.

## Options

| option | cost | outcome |
|---|---|---|
| relink everything | 2,066 core-s in the linkers at 42M (measured) | only for refits and key rotation |
| store the edges and clusters, and update them | a second replicated, mutable structure, with undo for abandoned epochs | not built |
| store only encodings and a block index; search outwards from the changed records | repeats the comparisons of each touched component | chosen |

With the third, a shard is an append-only file, and an abandoned epoch is undone by truncation. A chunk
of seeds is a pure function of a view, so failover is a rerun and load balancing is a work queue. Merge,
split, initial load and refit are one code path. The price is random reads: the initial load does by
lookups what a sort would do sequentially ([initial-load.md](initial-load.md)).

## What equality with a relink needed

- Serials depend on the shuffle, so ties cannot break by serial. Components are ordered by encoding, and
  identical encodings, which only serials could tell apart, get one label.
- In a split block a new or removed entry moves *other* entries into or out of each other's window, and a
  block that crosses 128 records changes all its edges. The search reports those records as affected, and
  the shuffler seeds them too.
- The filter that defines edges uses the default model, so that a refit changes clusters but not components.

## Skew

Measured with `SkewTest` on three linkers; [docs/design/epochs.md](../../docs/design/epochs.md) has the figures. The
400,000-record block is built from synthetic sketches, since no shipped pass makes such a block. Inside
it a record costs 50 comparisons, five times the target for the whole network. Identical entries collapse
before any comparison, so 100,000 of them cost almost none.

Not solved: a component is clustered by one worker, in memory, and several chunks can find the same large
component at once. The cap of 5,000 records bounds the person, not the work.

## Failures found by running it

- **Small batches on a cold cache.** A chunk reads one encoding at a time, and chunks had at least 512
  seeds, so 1,000 rows kept two reads in flight. This disk gave 6,900 random reads a second to one thread
  and 25,700 to 16. Chunks now start at 64 seeds.
- **A wrong guess.** After a restart at 42M, eight batches of 1,000 rows took 5 to 9 s each, and the cold
  reads got the blame. But each went to another site, and a site's first pull after a start recounted the
  names of up to 500,000 rows. Sites now keep those counts on disk.
- **Files could expire before their epoch.** Unreferenced files are deleted after 60 s, and the layout
  step took about 25 s for 28M records, so a larger or slower load could have deleted its own files on every
  attempt. Found by reading; expiry is now suspended during that step.
- **One copy for too long.** An epoch published while the other shuffler was paused left its files
  uncopied, and the next epoch copied only its own. The holder now carries uncopied files forward.
- **Background jobs took every worker**, including the quality survey that each new lease holder starts.
  They now take a fifth, unless ingest waits for them.
