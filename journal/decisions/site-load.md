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

## Not chosen

| option | why not |
|---|---|
| store the whole normalized identity | About 200 bytes of incompressible fingerprints a row, and the encoder's normalization depends on later name counts |
| a name cache of 4,096 entries instead of 65,536 | It saved 2.3 µs of garbage collection, and lost as much in misses |
| counts that each batch updates | They need an undo for dry runs and for conflicts between replicas. A digest for each date needs none |

## What remains

The profile is flat. Normalization, which runs twice, takes 14 µs; writing the entries 6; parsing clinical cells 5; the collector 5; cache misses in the name counts 4;
reading CSV 3.5; compressing 2.6.
