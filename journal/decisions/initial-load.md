# Loading 42M records

## Problem

From CSV to a published epoch in 5 minutes, 80 GB of memory and 40 GB of disk, on 32 cores. The path had
only run on small data. At 4.2M records each linker already held 7 GB, which pointed to far more than 80 GB.

With the changes below, `./ruvale bench --people 18000000` loaded in 227 s and 58 GB on an otherwise idle
32-core machine (one run, commit f5883d7). All other runs here were on a 32-core AMD EPYC that other work kept
at a load of 50 to 200. Their wall times say little, and their core-seconds are inflated too.

## Roofline

Five minutes are 9,600 core-s, or 229 µs a record. The estimate assumes compiled code and one epoch.

| work | basis | estimate, core-s |
|---|---|---|
| parse, validate and compress | 5 µs a record, assumed | 210 |
| encode and encrypt | the encoder's target of 10 µs | 420 |
| move 284 bytes to the shuffler and on to 3 linkers | 48 GB at 0.4 GB a core-second, at both ends | 240 |
| index 9.5 entries a record, twice | 90 ns an entry, measured | 70 |
| look up blocks, read encodings, compare and cluster | 15 µs a record, assumed | 630 |
| in all | | 1,570: 49 s on 32 cores |

## Runs

| | first | second |
|---|---|---|
| wall time | 397 s | 491 s, on a busier machine |
| core-s: in all | 6,124 | 5,655 |
| sites / linkers / shufflers | 3,378 / 2,066 / 307 | 3,000 / 2,027 / 308 |
| peak memory: in all / linkers | 65 / 24.3 GB | 57.6 / 17.3 GB |
| disk | 33.7 GB | 33.4 GB |
| epochs, in millions of new records | 0.7, 13.7, 27.6 | 0.7, 24.0, 17.3 |

The second run also has another seed and other blocking passes, so its gains cannot be assigned to single
changes. Its phases took 231 s (mix), 207 s (link), 22 s (layout) and 5 s (publish).

## Changes

| change | gain by itself |
|---|---|
| Stop G1 from expanding the heaps of linkers and shufflers ahead of their live data | three linkers held 21 GB at 4.2M records before, and 24 GB at 42M after |
| Sorted runs with a directory, in place of a chained hash table | see the next table |
| Only a site's first live replica encodes | one name count and one compilation of the encoder for each site, not two; not timed alone |
| Resolve a layout's rows once and in parallel; write segments in parallel | not timed alone; the step took about 25 s for the last 27.6M records before, and 22 s for all three epochs after |
| Resolve each block and member once in a search; skip blocks of one record | not timed alone |
| Six TLS threads, not two, in shufflers and linkers | not timed alone; TLS was 40% of the shuffler's profile outside the compiler |
| Decode only the rows of a block that a mix asks for | after both runs, and not timed; it matters at 100 sites, where a pull is about 640 of 4,096 rows |

The index, in one thread, with four shards of 5.85M entries, three alternating runs:

| | bytes an entry | build, ns an entry | lookup, ns |
|---|---|---|---|
| chained hash table | 15.2 | 145 to 169 | 864 to 1,224 |
| sorted runs | 8.6 | 72 to 100 | 432 to 584 |

That should have saved about 200 core-s, yet the linkers' total barely moved between the runs. The split into
epochs differed, and probably used it up (see the first item below).

## Where the rest goes

The load costs 3.6 times the estimate.

- **Relinking.** Small sites commit first, and an epoch starts at once. Each later epoch reclusters the
  earlier records that it touches: 58.2M records were clustered for 42.0M. The shuffler cannot know that an
  upload is under way, and waiting would delay every ordinary batch.
- **Compilation.** 52 JVMs compile the same code. In a profile at 2.3M records the compiler took 31% of the
  sites' CPU, 28% of a linker's and 40% of the shufflers'.
- **Normalization** took 24% of the sites' remaining CPU in that profile, since it runs for the quality
  summary, the name counts and the encoding. Names are now memoized.
- **Garbage collection** paused each linker for 34 s, probably because the searches of ten chunks are live at
  each collection. Smaller chunks or a larger young generation were not tried.
- Lookups for an initial load are random, where a distributed sort would be sequential. That would be a
  second code path, which has to give the same clusters.

## Restart

A linker verifies and indexes its 8.8 GB at each start: 80 core-s and 82 s, with a cold cache at a load of
170. Queries do not wait for it. Reading only the index entries would cut the bytes to a quarter, but would
leave corrupt encodings undetected until both copies might have them, so the full pass stays. The lease holder
loaded its ledger and layout in 41 s in the same start. At a load of about 100, a later start had all 52 nodes ready in
50 s, and the lease holder loaded in 21 s.

## A join by sorting

On separate machines, the link step of 42M records took 86 s, bound by the linkers' CPU. Of one linker's 475 core-s, reading encodings took 11%, index lookups 8%, the rest of the search 12%,
clustering 10% and sorting the index 6%. Netty, garbage collection and the compiler took about 10% each.

We planned to replace the search of a bulk load by a partitioned join, and did not build it. The search already reads in batches of thousands of keys, and with 2.3M records it reaches each
1.07 times. By calculation both designs move about 400 bytes a record between linkers, since each encoding must meet its component once. A join would replace the reads and lookups with scans and two shuffles,
which by the profile saves a quarter of the link step at most. It would need a second path with the same clusters, scratch files, and recovery from the loss of a linker that holds them.

| change | gain by itself |
|---|---|
| Sort the index by three stable counting passes over the key, since serials already ascend | 50 to 52 ns an entry before, 8 to 11 after, in two alternating runs on shards of 7.2M entries. That is about 5% of a linker's CPU, all before the first chunk |
| Read nearly adjacent encodings in one call; omit blocks of one record from a lookup's result; hash two entries of an encoding; sort a component's entries as single longs | not measurable: 28 to 31 core-s for 2.3M records before and after, at a machine load of 70 to 100. The digest of all clusters is equal |
| Chunks that grow with the number of linkers | not adopted without a measurement on many machines. By calculation a chunk makes about 370 calls with 32 linkers, but eight chunks of four times the size would keep 0.7 GB live in a young generation of 1 GB |
| A binary search that drops finished keys at each step | 133 to 211 ns against 191 to 211. Rejected |
