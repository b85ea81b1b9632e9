# The fixed costs of a query

## Problem

At 42M records, sites took 0.9 to 1.1 core-s of a query, control 0.3 and the gateways 0.12. With 2.3M records at the same 17 sites they took
0.8 to 1.0, 0.4 and 0.2, so nearly all of it is fixed. All figures here are from that small network, on a machine with a load average of 60 to 190.
CPU times varied by 20% between runs, so each comparison gave its variants to different nodes of one run.

| a site replica's profile, at 3 queries/s | share |
|---|---|
| the JIT compilers, mostly for the ingest of the benchmark's batches | 30% |
| gRPC's event loops and executor | 28% |
| serving shares: evaluating 6, the audit log 3, parsing 2.5 | 16% |
| polling loops | 11% |

No method had more than 1% by itself. A process that wakes on a busy machine has cold caches: a loop that did nothing took 0.2 ms for each wake-up.
At 42M records the scans were 13% of a replica's time, and the uploads 11%.

## Changes

| change | gain by itself |
|---|---|
| registers, the marker, the ticket's key, the log position and reconnection wait for an event, and no longer poll | a replica wakes 104 times a second instead of 133, together with the next three rows. Its CPU time did not measurably change |
| control's heartbeats are handled on the event loop | 14 to 7 wake-ups a second of a replica's virtual threads |
| a call for shares is dispatched on the event loop | 10 to 6 wake-ups a second of its handlers |
| a fixed flow-control window, without gRPC's bandwidth pings | 25 to 20 wake-ups a second of its event loops |
| a TLS session remembers its membership check until the network description changes | the check was 2% of each role's profile |
| control compares its state once for all watchers, in one pass | the comparison was 18% of control's profile. Control took 0.30 to 0.41 core-s a query afterwards, and 0.41 to 0.44 before |
| a lane reads its run-queue time without a buffered reader | the reading was 0.9% of a worker's profile |

## What did not work

| option | result |
|---|---|
| JDK 25's AOT cache with method profiles | with `jdk.incubator.vector` in the module graph, JDK 25.0.3 writes a cache without linked classes, and so without profiles. Sites and workers need that module. What remains is a class archive, which [saves 10% of a start](start-up-time.md#nodes) |
| sites with the quick compiler only | 7 to 9 core-s a replica for 90 queries instead of 3.3, since the Vector API then allocates |
| sites with thresholds of a quarter, or of five to ten times | 3.2 and 3.4 core-s, against 3.3 to 3.7 |
| workers that do not optimize RPC, parsing and planning | the optimizing compiler took 8.1 core-s instead of 7.7: their callees became hot instead |
| workers that optimize only the kernels, the links and the cryptography | 13 core-s less for a worker's start and first 50 queries, of 75. But the next 90 cost 2.5 core-s more outside the compiler, of 30, and that lasts |
| workers with the sites' inlining limits | in the circuits' benchmark, 15 core-s of compilation instead of 28, but 9% more for the circuits, which would last. One run each |
| writes of 252 KB instead of 63 KB on a party link, other read buffers, CUBIC on loopback | 0.7 to 1.2 ns a byte in each case |

A link's profile is 55% kernel, 11% AES-GCM, and 11% copies, of which BoringSSL's own are half. The copies in Java are therefore worth about 1% of a
worker's time, and an interface that lends buffers was not built. The optimizing compiler's time in a worker is spread over 1,700 methods, none above 2%.

## The first query

In the small network, with the warm-ups of a large one, the first query after a start took 5.8 s: 1.0 s in the admission, 0.6 s to load it and dial the links,
0.9 s for the sites' shares, and 0.4 s to build and store the result. Nearly half of a worker's time in the first eight queries was still the optimizing compiler's.
So a gateway now compiles the warm-up's queries and builds their results when it starts, a large network's worker sends 115 MB to itself over TLS,
and a large site's warm-up parses its columns. In one later run, with another and lighter query, the same four steps took 0.36, 0.24, 0.46 and 0.04 s,
and the query 2.6 s. A worker's warm-up took 32 s instead of 28. The first minute was not measured again at 42M records.

## Memory

Live data and resident memory after queries at 42M records, on machines of 32 GB:

| node | live heap, GB | resident, GB | the rest |
|---|---|---|---|
| worker | 4.6 | 11 to 16 | room for caches and queries, touched in advance |
| linker | 3.4 | 4.0 to 4.7 | a young generation of 0.5 GB |
| the largest site's replica | 0.42 | 1.4 | 0.7 GB of free heap after its upload, and 0.25 GB of classes and code |
| shuffler | 0.03 | 0.9 | a young generation of 0.5 GB |

Smaller initial heaps that shrink after a marking cycle, in a load of 2.3M records at three sites; one run each:

| role | resident after the load, MB | peak, MB | the collector's share of the CPU time |
|---|---|---|---|
| **site** | 703 to 429 | 735 to 585 | 7.8% to 10.1% |
| linker | 899 to 624 | 1,322 to 833 | 5.7% to 9.4% |
| shuffler | 939 to 439 | 988 to 776 | 4.0% to 4.9% |

Only the sites have them, since there are 34 of those. After a restart and 28 queries, the small network's replicas had 11.5 GB instead of 15.8. The run also had `GCTimeRatio=24`, which was left out, because G1
scales that threshold to its minimum while a heap is far below its limit. The target of 60 GB needs workers with about half of their heaps, and so with smaller caches, which costs CPU time.

## What stands in the way

A query makes about 35 calls to sites, each of which wakes a process with cold caches several times. Sites on their own machines do not share that cost.
The rest is gRPC at 0.2 to 0.5 ms for each message, on heartbeats that bound the time of a failover.
