# Standby shares

## Problem

A query needs all of its sites. With 17 sites at 99.9% uptime, 1.7% of queries would be refused,
which is more than the whole p99 tail. The aggregators can replace a site only if they hold its
columns, and that weakens what the site keeps to itself.

## Three modes

All three are in the code: no setting, `standby_shares`, and `standby_shares` with `standby_always`.
Only the largest site (1.5M of 9.3M records) opted in. 4M persons, 17 sites, standard mix at 1
query/s, on a quiet 32-core AMD EPYC:

```sh
./ruvale cluster init --cluster c --expected-people 4000000 --max-query-epsilon 1e15 \
  --name-table name-table.csv --standby-shares hospital-01 --set hospital-01.standby_always=true
./ruvale bench --people 4000000 --cluster c --warm-up 3 \
  --phase rate=1,duration=30 --phase rate=1,duration=45,pause=hospital-01
```

| | live only | on timeout | always |
|---|---|---|---|
| site online: p50 / worst of 30 queries | 0.21 / 0.69 s | 0.23 / 0.88 s | 0.23 / 1.06 s |
| site online: bytes an operator sends for a query | 46 MB | 61 MB | 110 MB |
| site online: core-seconds a query, all nodes | 3.8 | 4.4 | 4.6 |
| site paused after 15 s: refused of 45 | 30 | 0 | 0 |
| site paused: p50 / worst | refused | 0.24 / 1.15 s | 0.25 / 0.75 s |
| site paused: bytes an operator sends | | 77 MB | 70 MB |
| peak memory of the six workers, online / paused | 14.7 / 18.7 GB | 16.5 / 19.9 GB | 19.7 / 22.8 GB |
| disk of all nodes | 7.6 GB | 9.5 GB | 9.5 GB |
| initial load | 63 s, 1,615 core-s | 86 s, 1,952 core-s | 75 s, 1,802 core-s |
| slowest of three 1,000-row batches, one at that site | 0.44 s | 1.23 s | 0.93 s |
| two colluding operators learn | the columns of queries that ran | all clinical columns | all clinical columns |
| the site sees its queries | yes | while online | no |

This is one run of each mode, and the two loads with standby shares do the same work, so their
difference (13%) shows the noise. **Both standby runs gave 3 wrong answers of 82**, from the compiler
bug below. It corrupted values and changed no message size, and the table was not measured again.
"Always" sends less in its second phase than in its first, as its code matches are cached by then.
"On timeout" should send what "live only" sends while the site is online. The extra 15 MB were not
traced; a probe that timed out under load would explain them.

Colluding operators get much in every mode: dates, ages and record types are the columns of ordinary
queries, and their layouts link those by person. Standby shares add full code lists and the columns
that nobody has asked for, and they are at rest, so two stolen disks suffice.

**Default: live only, and on timeout for a site that opts in.** That exposure must be the site's
decision. On timeout costs one delay of under a second at the start of an outage, where always costs
bytes between operators on every query, and hides the queries from the site.

## At 42M records

With the largest site (6.8M rows) paused at 1 query/s, nothing was refused. Commit `908d489` had a p99
of 4.3 s over 60 queries, all right; the slowest were two simultaneous regressions, each of which
matched six uncached code sets. After the changes of [worker stalls](worker-stalls.md), which are not
specific to standby shares, 90 unchecked queries had a p99 of 2.6 s. That was lucky: in a checked run of
`7b9386f`, a regression arrived 1.4 s into the first outage and took 6.6 s, of which the standby circuit
was 5.1 s. Two later outages had 1.9 and 1.4 s. Compilation, the page cache and the cache of code matches
were not told apart. Warming them would mean evaluating stored shares while the site is online.

The site (6.8M rows) failed three times for 60 s at 1 query/s, and the shares added 8.5 GB of disk:

| outage | queries | refused | p50 | p99 | core-s a query | MB that an operator sends |
|---|---|---|---|---|---|---|
| first, paused | 90 | 0 | 0.26 s | 6.6 s; the next two waits were 3.8 and 2.0 s | 5.3 | 294 |
| second, killed | 90 | 0 | 0.38 s | 1.9 s | 5.4 | 246 |
| third, paused | 90 | 0 | 0.25 s | 1.4 s | 5.1 | 221 |

## Code matching

A diagnosis list has 1.9 codes on average and is padded to 24 slots, so `has_code` is most of the
circuit. The table has the bits that a party sends for one row, as the mean of ten standard queries
of each class. The core-seconds are those of all three parties for 6.7M rows (the largest standard
site), extrapolated from chunks evaluated in one process on a busy machine, without TLS.

| design, each adding to the one above | planes a row | count | readmission | mean | regression | core-s, count / regression |
|---|---|---|---|---|---|---|
| 6 bits a character, one comparison for each pattern | 1,793 | 960 | 159 | 899 | 3,273 | 4.5 / 11.8 |
| two base-6 digits, a trie with branches joined by XOR | 1,793 | 813 | 131 | 724 | 2,190 | 3.8 / 8.6 |
| **one-hot digits in the first 3 characters** | 2,513 | 321 | 98 | 273 | 1,216 | 1.7 / 5.1 |
| **with the calls' results cached** | 2,513 | 30 | 71 | 38 | 163 | 0.3 / 0.8 |
| rejected: one-hot in all 7 characters, uncached | 3,473 | 280 | 95 | 263 | 1,216 | 1.6 / 5.1 |

An XOR of ANDs costs one bit, so a set of characters is an inner product of two one-hot digits, and
disjoint branches need no OR. A three-character prefix takes 5 bits a slot instead of 17. One-hot
characters would take 2, with more than twice the disk; that was not built. What remains after caching
is mostly the study period's two date comparisons. In the profile, gates and their messages are 70%
of the time and reading or expanding shares is 25%, with no single hot spot.

The cache holds calls, not columns, because each query combines a popular code set with a new period.

## Storage

- **Masks that are fixed for a chunk** would let a batch upload only its own rows. They were rejected:
  a restored history or a changed dictionary would put two values under one mask. So each version of
  the last chunk has its own masks, and the workers vote on a version that all three hold.
- **Repair from the other operators.** Each of an operator's two shares is held by one neighbour. So
  one RPC with one filter repairs from the site, a sibling or the neighbours.
- **Reads with a checksum for each plane, not a mapping.** A mapped file is verified once, and later
  damage would be a silent wrong answer.

## A compiler bug gave wrong answers

The tests and a benchmark at 0.5M persons passed. At 4M, 3 of 82 answers were wrong; one count was
6% too high, which is what one chunk of random bits adds.

Wrong guesses, in order: the trie (two of the queries shared a code set; fuzzing on shares found
nothing), an array released twice to the plane pool (an assertion never fired), the new party links.
Concurrent queries with uncached code lists on one site of 1.5M rows reproduced it: 24 wrong of 64.
Turning the pool off made it worse (21 of 24), which pointed to the garbage collector. Hashes of the
circuit's inputs differed between workers, for seeds and for explicit shares alike, and from some
plane on every plane was a copy of the one before.

The common step was `ByteBuffer.wrap(bytes).asLongBuffer().get(words)` in a loop that refills
`bytes`. Everything fits C2 of Temurin 25.0.3 keeping the array's address across a collection, when
it inlines the `Unsafe.copyMemory` intrinsic. The machine code was not inspected, and a small
standalone program did not reproduce it.

| change | wrong answers |
|---|---|
| `-XX:DisableIntrinsic=_copyMemory` | 0 of 20 |
| one worker each with `dontinline` for `Unsafe.copyMemory`, `MemorySegment.copy`, and a plain loop | 0 of 24 |

The live path had the same idiom in `ColumnSharing`, and other roles have bulk copies too. So every
JVM gets the `dontinline` option, which keeps the fast copy routine, and shares are read with plain
loops. No test of the suite runs long enough to trigger the bug; the benchmark's oracle found it.
That option proved incomplete; [jvm-options.md](jvm-options.md) has the cause and the option that replaced it.
With both changes, a benchmark with `standby_always` at 1.6M records gave 117 answers, none wrong.
