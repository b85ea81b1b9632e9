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
| writes of 252 KB instead of 63 KB on a party link, other read buffers, CUBIC on loopback | 0.7 to 1.2 ns a byte in each case |

A link's profile is 55% kernel, 11% AES-GCM, and 11% copies, of which BoringSSL's own are half. The copies in Java are therefore worth about 1% of a
worker's time, and an interface that lends buffers was not built. The optimizing compiler's time in a worker is spread over 1,700 methods, none above 2%.

## What stands in the way

A query makes about 35 calls to sites, each of which wakes a process with cold caches several times. Sites on their own machines do not share that cost.
The rest is gRPC at 0.2 to 0.5 ms for each message, on heartbeats that bound the time of a failover.
