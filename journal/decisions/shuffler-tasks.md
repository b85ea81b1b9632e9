# Dividing the shuffler

## Problem

At 126M records the lease holder carried every ciphertext (450,000 records/s, bound by its link), held over 12 GB, and
its successor loaded for 68 s. It kept about 55 bytes a record in a hash table of tokens, an index of rows and the
segments, and needed as much again to build a layout. At 420M that meant 16 minutes of mixing and 40 GB.

## Options

| option | outcome |
|---|---|
| 64 partitions by record token, each with a lease, a ledger and serials of its own | rejected on paper. Linkers need one sequence of mixes. A person's records lie in many partitions, so persons need a second partitioning. An epoch needs a commit across leases, and stored ledgers a conversion |
| one holder with indexes on disk | rejected on paper: its link stays the limit |
| indexes in memory on each file's owner | rejected on paper. A token can be in any ledger file, so a day's 450,000 corrections would be 90M random probes of 200 tables, which is no faster than reading them. A failover would rebuild them |
| **one coordinator, and repeatable tasks that scan immutable files on their owners** | chosen. The files were already immutable, bounded and named by content, so no format changed. A failover is a repeated call |

The price is that a small epoch no longer costs only its change: a correction scans all tokens, and a changed person all
rows. That is sequential, at a few nanoseconds a record, and divides among the shufflers.

## Gain

On separate machines at 100 sites, one run each. The earlier runs had other machines and an older build, so this is no alternating comparison.

| | before, 42M | after, 42M | before, 126M | after, 420M |
|---|---|---|---|---|
| shufflers | 2 | 2 | 2 | 20 |
| load | 394 s | 361 s | 588 s | 726 s |
| records mixed in a second | | | 450,000 | about 1,900,000 in the largest epoch |
| peak memory of the busiest shuffler | 5.9 GB | 3.4 GB | over 12.3 GB | 7.3 GB; 4.5 GB on the holder after the largest epoch |
| from the holder's loss to the next epoch; of which loading | | | 75 s; 68 s | 21 s; 5 s |

What is left: a full segment is built by one shuffler, so the layouts of the load took 169 s. The load on one machine was not measured again.
A former holder that returned from a partition began to load the newer epoch before it noticed that it had no lease; it published nothing.

## Details that matter

- A first load must not look up 420M tokens. A site marks the rows of a log that has only additions. The first version marked
  any batch of additions. That is wrong if rows can be linked out of order: a record can be added again after a withdrawal that is not linked yet.
- Files of a running epoch or relink are unreferenced for minutes, on shufflers that know nothing of that work. So each asks the
  holder how old its unpublished work is, and only then reads control's state. In the other order, a publication between the two calls deletes live files.
- Segments were filled by a person's first row, which the holder no longer knows. They are now filled in order of person size.
  A bucket then lies in one or two segments, so its first slot is as dense as before.
- With more linkers, a search called them one after another, and 8 mixes were in flight whatever their number. The calls are now
  concurrent, and the window is two mixes a linker. Neither gain was measured alone.

## What failed

- A task that throws is repeated on the holder, so that it sees the original exception. For a dead site that doubled a 2 s wait, which
  exceeded `EpochScheduleTest`'s interval of 3 s: postponements followed each other, and no batch was acknowledged. A site that has been down for 2 s now fails at once.
- A linker that one shuffler could not reach dropped out of the epoch, so one shuffler without links could stop all epochs. The holder now sends that mix itself.
- The first form of the relink's shuffle kept 7,000 buffered bucket files on each shuffler, where one failed write spoils all earlier ones. It
  was not built. A run is one file, so a lost shuffler's runs are pulled again and no others. Runs are deleted only at the end, which adds
  up to 300 bytes a record to the peak disk use of a relink on one machine.

## Limits below a billion records

The figures are from one shuffler in one process with 4 threads, on 42M serials in 15M random clusters. Each is one run, at a machine load of about 55.

| change | before | after |
|---|---|---|
| Workers add their responses to the cluster set without a lock, in pages of one cluster size | one lock for every cluster; arrays of up to 0.9 GB that grew by copying | the lock covers only the bits of the seeds. Not timed with many linkers |
| Each batch's slots are sorted in its own task, and buckets are built in parallel | first layout 47 core-s, with sorting and building on one thread | 37 core-s, and the same digest. With 4 threads both took 11 s, so the gain in elapsed time needs more cores |
| Person ids go to a segment's builder as differences | 4 to 5 bytes each | 1 byte: by calculation 0.6 of the 2.6 GB that leave the holder at 420M |
| The row directory | a relink's layout took 41 s and 76 core-s; 21 batches each scanned 42M rows | 21 s and 68 core-s, which now grow linearly |
| Row sets are lists of differences | one bit for each row of the network, so a message failed above 537M rows | about a byte for each row of the set |

The holder's own thread took 1.3 to 1.8 s for the first layout and 3.5 s for the relink, or 40 and 85 ns a record. It assigns the ids in order, while
segments are already being built. What bounds a first layout at 420M is probably the holder's link, with 2 GB of clusters, and the copies of seven full segments.

| option for the join of a relink | outcome |
|---|---|
| an index for each segment | rejected on paper. Every batch would still go to every segment: 144 GB at a billion records |
| look a cluster up in the bucket of its size, by its first row | rejected on paper. A key rotation changes the first rows, and merged segments have all sizes |
| segments write a file for each partition | rejected on paper. The loss of one shuffler would lose the relink's result, unless the files were copied too |
| **partitions that their owners pull and cache** | chosen. They are functions of immutable files, as all tasks are |

A scan is cheaper for few batches. At 21 batches the directory took 11% less CPU, so the limit is 16.

## Erasing removed encodings

A relink from all sites erased them, once a fifth were removed. At a billion records that needs 200 reachable sites and twice the linkers' disks.
A linker now rewrites a shard by itself. Frames keep their mix ids, so the two copies of a shard need not agree on what they have erased, and a copy can mix frames of both.

That needs clusters to ignore removed records entirely. One rule did not: a shared identity in an oversized block counted removed records towards its minimum of 128.
So an incremental epoch could differ from a relink. It now counts the live ones.

An erased encoding is one zero byte, and not empty, since tests have empty ones. A search that reaches one fails, and starts a relink. Otherwise a restored epoch could turn
that record into a person of its own.

The quality sample moved behind the publication in the same change. It took 12 to 15 core-s of the linkers, in the first epoch and after each 5% of change.
