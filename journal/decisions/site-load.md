# A site's CPU for a record

## Problem

At 42M records the sites took 147 µs a record for the first load. The limit is about 20: inflating, parsing, encoding and two cipher passes.
A batch of 1,000 rows also scanned all of a site's rows at about 1 µs each.

## Method

One JVM with a site's options and compiler directives takes one hospital's file (2.25M rows, `generate --people 6000000 --seed 77 --only-sites hospital-01`)
through upload, columns, indexes, name counts and 750 pulls, without TLS. The figures are the process's CPU time, compiler and collector included.
A site's total counts columns and indexes twice, once for each replica. Other work kept the 32 cores at a load of 50 to 90, which inflates every figure,
the later rows most. Each is one run. A digest of the decrypted encodings was equal in all.

| µs a record | upload | columns | indexes | name counts | encoding | site | core-s of a small batch | load |
|---|---|---|---|---|---|---|---|---|
| release 0.3.0, with the rule for namesakes | 62.4 | 2.4 | 13.6 | 3.2 | 25.7 | 123 | 2.3 | 50 |
| + stored summaries, and scans without streams | 47.2 | 2.5 | 0.7 | 4.4 | 28.9 | 87 | 0.7 | 89 |
| + normalization without regular expressions | 43.0 | 2.3 | 0.9 | 4.2 | 27.5 | 81 | 0.6 | 93 |
| + less inlining | 37.5 | 2.4 | 0.9 | 3.8 | 26.9 | 75 | 0.7 | 64 |

## Changes

- **Stored summaries.** An identity was normalized for the receipt, for the file's counts, in each replica's index, for the name counts and for the encoding.
  All but the last two need only two Soundex codes, the date, and hashes of the patient number and address. The parser computes those 16 bytes once, and the segment stores them.
  The limit on a patient's records takes its upper bounds from them too, and so lost its own index.
- **Scans.** A small batch still reads every summary, but recounts only the birth dates whose digest has changed, and groups only the identities whose
  sketch of patient numbers is full. Streams in these loops cost most, because a machine with many replicas does not optimize `java.util.stream`.
- **Normalization.** A set replaced the expression for temporary names, and ISO dates and single words skip the splitter. The transliterator was in a
  `ThreadLocal`, and so was built again for each virtual thread.
- **Inlining.** The compiler took 33 of 188 core-s, in methods that had inlined the whole normalizer. `FreqInlineSize=100` and `InlineSmallCode=1000` halved that,
  and the compiled code was no slower. `MaxInlineLevel=9` in place of the first saved half as much.
- **Both replicas encode** once one has 4,096 pending rows of a shuffler. This shortens a load on separate machines, and costs a second name count and compilation. It was not timed.

## Not chosen then

| option | why not |
|---|---|
| store the whole normalized identity | About 200 bytes of incompressible fingerprints a row, and the encoder's normalization depends on later name counts |
| a name cache of 4,096 entries instead of 65,536 | It saved 2.3 µs of garbage collection, and lost as much in misses |
| counts that each batch updates | They need an undo for dry runs and for conflicts between replicas. A digest for each date needs none |

## Cache misses

The profile was then flat, at 85 µs a record in the full load. Its largest leaves were lookups: in the name cache, the cell caches, the name counts and the
name table. A thread allocated 18 KB a record, which empties its core's cache every 60 records, so even small tables missed.

The method is the one above, with the population's name table (11.6 MB), on a machine at a load of 25 to 110. The first table has each changed method's share of one sampled profile
of each version, the earlier one with the built-in table. Decrypted encodings, record tokens and the segment's digest were equal. So were the encodings, flags and summaries
of 171,000 random identities made of reserved words and other scripts, in four size classes.

| change | µs a record, before | after |
|---|---|---|
| Names of one or two plain words are parsed without a cache; addresses are hashed from one array | 11.2 | 6.0 |
| ISO dates and plain numbers are parsed without a cache; a code list is cached by entry; columns are resolved once | 6.3 | 1.9 |
| One AES call for a record, without missing fields; tables in place of divisions | 4.5 | 2.8 |
| A key and its value in one cache line, and a record's lookups issued together | 2.9 | 1.8 |
| Spelling corrections by fingerprint | 1.1 | 0.4 |
| One string for a CSV row, which shortens the serial reader | 3.5 | 2.6 |
| The hashes for frequent identifiers are computed while parsing, not by random reads | 1.4 | 0.4 |
| Decompressed row groups are kept for the next pull, and cells become strings when they are read | 1.7 | 1.2 |
| The collector, as a result | 4.8 | 3.0 |
| The stored summary decides whether a row has a shared identity. Not in this file; from the profile of another site in the full load | 14% of that replica's mix | 0 |
| Keys are unwrapped once, not for each pull. From the same profile | 4% | 0 |

Alternating runs without a profiler:

| µs a record | upload | indexes | name counts | encoding | in all | core-s of a small batch, the 4th to 6th |
|---|---|---|---|---|---|---|
| before | 27.3, 27.1 | 0.7, 0.7 | 3.4, 3.3 | 21.0, 20.2 | 52.5, 51.2 | 0.98, 0.96 |
| after | 17.5, 20.7 | 0.6, 0.7 | 2.7, 2.9 | 12.8, 14.5 | 33.5, 38.7 | 0.64, 0.70 |

Two pairs are all that the busy machine allowed. Other runs of the old code had 51 to 65 µs in all.

**Each distinct identity is encoded once** if its patient is frequent. On 2.39M rows of the EHR population, with 164,000 distinct identities of 32,000 patient numbers,
encoding fell from 22.2 to 7.7 µs a record. The rest is mostly the record's own token and ciphertext.

| wrong guess | finding |
|---|---|
| A patient has one identity, so one slot for each patient number will do | Patients had five, which evicted each other: 14.8 µs |
| Zstandard's level 1 is much faster | It saved 0.3 µs, for 3% more disk. Not kept |
| Parsing without a cache would take 0.3 µs a name | It takes 0.7 µs, in mispredicted branches and allocation |

## Small batches

A batch of 1,000 rows grouped all of a site's summaries by identity and by date, and probed every stored key, in about ten passes. Now:

- The rows are partitioned by birth date, with a digest for each partition. Only the changed ones are grouped, and those with a candidate for a shared identity.
- A row group's keys ascend, so a small file's keys are found by binary search.
- Which stored rows disagree with the current defaults is kept until the defaults change.
- A patient near the limit on records costs the identifiers of that patient's hash bucket, not of all rows.

That saved a third at 2.25M rows, as the table above shows, and 0.5 of 1.1 core-s in one run on the EHR population. Those figures include compilation. **It is still linear in the site's rows:** up to
five sequential scans of 16 bytes a row remain. Removing them needs the partitions in memory, for 16 more bytes a row, and an undo for dry runs.
Another large part is decompressing a row group for each corrected record.

## Overlapping the mix with the uploads

Each mix has the same fraction of every site's rows, so no linker can receive one before the last site has committed. Only the way to the shufflers can overlap.

| network | decision |
|---|---|
| with a schedule | Ciphertexts are stored before the acknowledgement anyway. A first load is now stored while it waits for the others, and its files are verified again before the acknowledgement |
| without one | They are not stored. That would write 16 GB at 42M records, and add two digests and a hop between shufflers to every row, about 3 µs by count. On one machine only 17% of the cores idle during the uploads. On 14 machines, the linkers' 500 core-s for the mix take as long as the sites' encoding would on both replicas. Not measured |
| both | Each replica counts names after a large commit, not in its first pull. That is 4 to 8 s of mostly serial work |

On 14 machines, the mix was bound by the machine with the first replicas. A site of median size had 3,000 rows in a pull, below the threshold of 4,096 pending rows,
so its replicas used 61 and 10 core-s. A pull now goes to the replica with the fewest pending rows. This was not timed on separate machines.

## What remains

The limit of 20 µs is missed. Of the 45 µs in the last profile, the compiler takes 6.5, normalization 6, the collector 3, the entries 2.8, reading CSV 2.6,
writing the segment 2.6, name counts 2.5, clinical cells 1.9, table lookups 1.8, and AES-GCM 1.3. The compiler and the name counts are fixed costs of each replica.
About 4 µs of a file's row are serial: reading, sorting, the defaults and the commit. They bound the largest site on separate machines.
