# Query failover and scheduling

## Budget

A query may wait 2 s while a node is paused. In the worst case it has almost finished when the pause
begins, so it pays its own duration twice, and the detection once. With a 0.7 s regression, that
leaves 0.6 s for detection, and the other triple must be warm.

## Decisions

| problem | decision | effect |
|---|---|---|
| Two gateways polled six workers ten times a second. On a busy machine a gRPC call cost 1.5 ms in a worker's event loop alone; gRPC was over half of a gateway's CPU | workers stream their load | gateway CPU for each second of queries: 0.49 to 0.50 core-s before, 0.37 to 0.39 after (4.2M records, different mixes, so only roughly) |
| A paused worker was detected after 0.6 s, and got new queries until then | new queries avoid it after 0.25 s, and running ones move after 0.45 s. The limit doubles with each rerun | not measured alone |
| With one briefly silent worker in each triple, the selector formed a mixed triple. That has no cached shares, and its handshake drops those of both real triples | mixed triples are formed only when no aligned triple is left | found by reading, after false silences appeared in logs at load average 100 |
| Every query that waited for a dead site ran an attempt each second: compilation, admission and six TLS handshakes | two attempts a second for each site, however many queries wait | 1,000 waiting queries cause 2 attempts a second instead of 1,000 |
| Triples were balanced by session count, but a regression sends 40 times the bytes of a count | they are balanced by estimated gates | matters on separate machines only; not measured alone |
| A derivation was built on one thread. At 42M records one worker spent 40 s on them after a start, and queries ran without them meanwhile | three lanes | not measured alone |

## Measured

42M records, build `f5883d7`, an idle 32-thread machine, `--phase rate=1,duration=12` with the fault at 4 s. Each row is
only 12 queries, so a fault seldom met a running regression. None was refused, and all were right.

| fault | longest wait |
|---|---|
| worker paused / killed | 0.76 / 0.92 s |
| site replica paused / killed | 0.68 / 1.21 s |
| gateway paused / killed | 1.14 / 0.64 s |
| control leader paused | 0.97 s |

## Failure: quick detection made overload worse

At 5 queries/s, the third operator's workers, which receive the sites' masked planes, missed the 0.45 s
limit. The gateways reran all of their queries on the other triple, which then missed it too: p99 15 s. On
a machine with load average 180, 74 of 150 queries were refused, most of them after such timeouts, between workers too.

Four changes were made together. The gateway's limit grows with its running attempts, the workers' timeout grows
with their sessions, workers have 8 gRPC event loops instead of 2, and 10 batches are in flight instead of 20. In the next 780
queries at 3 and 5 queries/s no attempt failed, and p99 with the defaults was 3.9 s. The price is that a worker that really
pauses at peak load is detected later, up to 10 s. The starved machine and the faults above were not tried again.

## A slow triple

On separate machines, four triples once answered 0.8 queries/s where one answered 0.6: one triple had
lost much of its CPU to its host. The gateways kept the triples' unfinished work equal, so the slow one
ended each burst, and while all were idle it got a shard of every query.

| option | result |
|---|---|
| hedge a late query on an idle triple | not built: "late" needs an expected time, and on shared links a hedge slows the original |
| queue at the gateway, and assign a query when a triple is free | not built: the fair order is the workers', across gateways |
| the gateway times its own attempts | not built: a sharded attempt and a slow site say nothing about one triple |
| **workers report bytes for each second in which a batch runs** | below |

42M records, four triples, one worker limited to 100 Mbit/s, 30 readmission queries at 1 a second. The
two gateway builds took turns against the same workers.

| gateway | longest wait |
|---|---|
| equal unfinished work | one refused at its deadline, 21.8 s, 15.2 s |
| weighted by throughput | 3.6, 9.0, 3.8 s |

In that build the time of a failed batch counted, so one peer timeout could make a healthy triple
look 2.5 times slower. It is now discarded. A triple that still gets some queries never reaches the
expiry, and recovers slowly: 77 s after a limit was lifted, one reported 16 MB/s against 80.

The gain with four healthy triples was not measured by itself: the 3.3 times from one triple to four
came from other machines than the run that showed the problem. On those, the first 75 queries after
the load, at 1.5 a second, still waited 20 s at the median, while four triples compiled code and filled caches.

## Scheduling that was left alone

Earliest virtual finish time lets counts pass regressions, although the regressions are the p99.
First come, first served would minimize the longest wait on one queue. On one machine it would change
little, because the next query goes to the other triple and competes through the operating system. And
it would let one query of 30 s hold up every count. The order stayed.

## What still stalls

- After a large segment is rewritten, its slices are in no cache. Queries permute them again from the
  row cache, and run without derivations until those are rebuilt. Nothing warms them in advance.
- After a restart of the whole cluster no triple is warm. At 42M records on a busy machine, the first
  35 queries took 3.5 s on average.
