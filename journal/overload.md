# Overload and slow links

## Problem

Workers shared their links among all admitted queries. With one slow link about nine in ten queries were
refused, after 60 s, and a sweep of 300 queries took other queries' p99 from 1.4 s to 46 s.

## Decisions

| question | rejected | chosen |
|---|---|---|
| where queries wait | at the workers, as before: the query is already in the ledger and bound to a triple | at the gateway, which refuses before the ledger |
| capacity | the settings `sent_bytes_per_second` and `max_backlog_seconds`, which are wrong once a link changes | prices completed for each busy second |
| a stalled triple | moving single batches; not built, since cached shares are valid only in their triple | a hedge of the whole attempt |

`QueueSimulation` runs the queue in virtual time under tenfold overload, a sweep and lost triples. It does not
include the selector or the hedges.

## What 13 machines showed

The figures are in [earlier-measurements.md](earlier-measurements.md#on-slow-links-and-under-overload). The machines were released before the oracle had finished, and
before the phase with a sweep had ended. The two fixes below have tests but were not measured there.

- **Admission works.** At 10 queries/s, 1.13 were answered each second, and all of them within their timeout.
- **Scheduling cannot reach 3 s at 1 query/s.** The link is saturated. One worker's mean seconds for a session
  were: evaluate 7.4, select 5.5, fetch 2.7, derive 0.8, release 0.4, queue 0.3. A query of 91 MB on a nearly idle
  triple took 1.26, 0.27 and 0.12 s for the first three. On its open connections the worker had sent 3,001 MB to one peer and 476 MB to
  the other. Reversing the ring for half of the batches would give up to 1.7 times the capacity where each pair
  has its own link, and nothing where an operator's uplink is the limit. It was not tried.
- **A wrong guess: a replica that misses a 250 ms probe is offline.** Under the first load, workers suspected both replicas
  of healthy sites. One triple ran 9 standby evaluations, which were 3.3 of the 4.7 GB that a worker sent, and
  29 of 75 queries were refused. With a worker at 100 Mbit/s, attempts failed with "no replica answers". Now a
  late probe only starts a hedged request, and a failure needs a connection error or the adaptive timeout of 1 to 4 s.
  By those timeouts, the first queries during a silent outage wait about 0.75 s longer.

## An outage is not a capacity

When a test machine ran out of memory and stalled for minutes, the gateway afterwards refused a query with an
estimate of 191 s. The whole stall had counted as busy time, which decays only over 40 answers. A fixed cap on
an interval would overestimate a network whose queries really take 20 s, so the cap is also 8 mean intervals.

## One query is not a capacity either

On a machine with a load average of 80, a fault test's burst of 16 queries was refused with an estimate of 117 s, at
least twice the true wait. The gateway had seen only queries that ran one at a time, and counted all their time as
busy. Two corrections were tried: counting time in proportion to the running queries, up to two for each group, or
up to one. Both admit more of a sweep, and in one of five simulations other projects then waited 2.9 times as long
as usual, against a limit of 2.5. So the underestimate hides a gap in the isolation, and neither was kept.

That diagnosis was wrong. On an idle machine the same test was refused with 144 s, in a run of 9 s. A project's own
sequential queries had counted as other projects' arrivals, which left its burst 5% of the capacity. Arrivals are
now kept for each project, and its own count as at most one query.
