# One order for all waits

[The manual](../../docs/design/scheduling.md#order) has the rules.

## Problem

At 42M records and 5 queries/s on a saturated machine, the slowest 1% were light queries. They waited 5.9 s in the gateway, 4.8 s for memory and 7.1 s for their first
batch ([the run](where-the-time-goes.md#the-second-run-at-full-size)). The leases were suspected, but a group of one triple has one lease and no hedge, and the run before the leases had the same symptom.

The cause, from the code, is three rules that each reordered the queue:

| rule | effect at saturation |
|---|---|
| A project had 2 slots for each group | The busiest project sends a sixth of the standard load. Once a query takes 5 s, those slots carry less than that, and its queries queue |
| With twice as many waiting, its queries ran in the background | They then waited up to 15 s on the worker and kept their slots, so the backlog stayed |
| A short query passed those of the last 10 s, and a query's age began at its slot | Every other query waited longer, and the time in the gateway counted for nothing |

The run did not record which queries were in the background, so this is not confirmed on it. `QueueSimulation`, changed so that workers serve by those priorities, has the same tail.
The table has medians of 21 seeds, and the worst p99, for 55 s of Zipf-distributed projects at a capacity of 5 queries/s.

| load | before: p50, p99, worst | one order |
|---|---|---|
| 0.5 | 0.3, 2.5, 5.3 s | 0.3, 2.5, 4.5 s |
| 0.8 | 0.4, 3.3, 10.9 s | 0.7, 3.2, 9.4 s |
| 1.0 | 1.6, 6.6, 33.4 s | 2.1, 5.6, 17.4 s |
| 1.1 | 3.0, 13.7, 37.7 s | 4.0, 9.1, 23.4 s |

The median pays for it. With workers that share their time equally, as in the committed simulation, the gateway's change alone gains nothing (15.6 and 15.5 s at 1.1).

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where is the one queue? | One order, at three resources: slots, memory and batches | One queue in the gateway. Several gateways share a triple, and only its leader knows the caches, and with them the memory |
| Whose clock? | Control's, at the admission | Each gateway's: one whose clock is behind would always be first |
| What is a sweep? | A project with most of the unfinished queries | A fixed count, which ordinary saturation reaches |
| How does long work yield? | At each round, on the leader alone | Between batches. A batch of a long history runs for seconds, and eight of them kept the links full |
| Large leases | Two thirds of the memory together | All of it. Then one cold query with many columns stopped every count until it was evaluated |

The order needs no cost. Prices remain for the admission's estimate and the division of tasks, and bytes for the window and the memory.

## Between operators

The lanes of 100 standard queries were recorded in the harness, at 42M records on two triples, and replayed in virtual time: 600 Poisson arrivals, 1 Gbit/s for each
pair of operators, 20 ms. A lone query's median was 2.3 s, against 2.6 s on real machines.

| links | p50, p95, p99 at 0.6 queries/s | at 1 query/s |
|---|---|---|
| shared equally by the lanes | 2.6, 4.7, 5.8 s | 3.5, 8.7, 11.1 s |
| the oldest query first | 2.5, 4.0, 4.8 s | 3.1, 5.6, 7.7 s |
| the same, 32 ns younger for each sent byte | 2.5, 4.6, 5.8 s | 2.9, 7.1, 8.1 s |

The heaviest queries are the p99, so nothing should demote them. With such links, a window of 9 times the default gained nothing over 2.4 times. On 70 of the queries, the default window
had a p99 of 6.9 s against 6.3 s with those links, and of 7.9 s against 10.5 s with equally shared ones.

## Messages in sequence outside the circuits

Counted from the code, for a query whose leases wait for nothing, as one-way delays between operators.

| step | before | now |
|---|---|---|
| the lease reaches the workers | 1 | 1 |
| heap sizes; the leader's hello; the followers' hellos | 3, after the compilation | 2, beside the sites' scans |
| the sites' shares | 2, after the hellos | 2, from the start, beside the compilation |
| the standby votes; the holders' digests | 2 | 2 |
| a stage's start signal, twice | 2 | 2 |
| fetched, the debit in control, its announcement and its confirmation | beside the selection | the same |
| the output shares | 1 | 1 |

On separate machines, a lone query spent 0.06 s in `load` and `queue` before its 0.18 s of `fetch`, and the slowest under load 0.19 s. The prefetch can hide those; its gain was not measured.
Admitting with the last known heap sizes would save one more delay of about 170, and was not built.

## Batches

The harness at 42M records showed 8 to 12 batches for most queries, but 15 and 24 for two heavy ones. With a window of 12, the one with 15 had 407 rounds in sequence, where
two similar queries with 9 and 12 batches had about 215. A stage now has 12 batches, or a multiple of that, and the largest start first.
A first limit of 64 MB for a batch assumed that passes bound its memory. They do not bound its compaction, so the limit is 40 MB, about what the earlier rounding allowed.
