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

## Late refusals, congestion and the window

42M records on [21 machines](earlier-measurements.md#slow-links-before-the-balanced-replication), whose hosts withheld up to half of a worker's CPU time. Old and new builds got
the same queries, but did not alternate, and equal runs differed by a factor of two.

| problem | change | gain by itself |
|---|---|---|
| Fair queueing let cheaper arrivals pass an admitted query until its timeout | An admission is a commitment: the fair order applies only among the queries up to the first that would be late | None of 742 refusals took over 0.4 s; before, on other machines, over 1% took 60 s. No query expired in 15 simulations |
| Two queries each held one shard's memory | Shards are admitted in order | A unit test only. No debit timeout occurred under overload |
| Concurrent queries replicated the same column | The first claims it, and the others wait | Cold p50 / p99: 9.4 / 15.4 s before, and 7.3 / 13.0 s after, with no fewer bytes in that run, which had reruns. With all changes, 210 MB a query against 237 |
| A slow triple was excluded only after a hedge had won, and then kept its other attempts | The pings' queueing delay, with a low rate, excludes it and fails its attempts | It had queries for 24 s before, and 4 to 6 s after. p50 / p99: 23.8 / 66.7 s with 6 refused before; 12.0 / 24.1 s with none refused after |
| One triple filled 140 of 240 MB/s with 12 batches | The window grows with the idle round trip, and shrinks with the queue | With fixed factors on one triple, in turn, p99: 14.6 and 10.1 s at 2, 14.4 and 21.2 s at 1, and 13.0 s at 1.5. Two triples gain nothing |
| A project's third concurrent query ran in the background, and was among the longest waits after a lost worker | Only a project with over twice its slots is a sweep | Not measurable in the noise. A sweep's first queries now compete with other projects |

| tried | result |
|---|---|
| earliest timeout first as soon as any query is critical, and sweeps up to the whole capacity | In the simulation, five sweeps got another project refused |
| a fixed window of 32 | One triple sent 165 MB/s, but round trips rose to 50 ms, and with two triples p50 was 9.5 s against 5.9 |
| exclusion at the first three delayed pings | It took 0.8 s, but stalls of a busy host excluded a healthy triple three times under overload: 0.91 answers/s, and one query unanswered after 80 s. The 2 s rule made no false exclusion in the last two series, but did exclude a triple on the busiest hosts before them |
| hedges below a quarter of the peak rate | None of 18 won while no link was limited |
| probing an excluded triple within its group | The replay waited for the busy triple and never reached the rate; no readmission within 45 s |
| padded pings, which would also show a slow idle link | Not built: they would delay the abort signals on the same connection |

Before two workers on the busiest hosts were replaced, nearly the final build had these p50 / p99 at 1 query/s, with none refused:
9.3 / 17.7 s and 6.3 / 11.8 s without a fault, 6.6 / 17.6 s with the slow link, and 7.4 / 22.9 s with a lost worker.

**A wrong guess: that the survivor's empty caches cause the wait after a lost worker.** Its reruns lacked only 10 to 90 MB each. The survivor's
capacity equals the load, so every burst stays queued. No gain was shown here: 23 to 31 s, against 18.8 s earlier on other machines.

## One full link, and one rule for slow triples

On [15 machines](release-measurements.md#setup), with a log line for each lane. Two hosts first withheld three quarters of a worker's CPU time
(p50 22 s, 7 of 60 refused), and were replaced. Builds got the same queries, once each, and did not alternate. Only the last build's answers were checked.

**Idle links: the rounds.** A lane waits for over 90% of its time. A ring of plain sockets with messages of 45 KB on average showed that the transport adds little.
The table has milliseconds for a round on warm connections, in each of two triples.

| | BBR | CUBIC |
|---|---|---|
| one lane, almost no payload | 6.6, 6.6 | 5.7, 6.5 |
| 4 lanes; their bytes on one connection | 7.1, 7.3; 8.0, 8.9 | 6.0, 8.3; 7.1, 9.9 |
| 12 lanes; their bytes on one connection | 9.5, 11.3; 12.3, 13.9 | 7.7, 11.8; 12.4, 13.6 |

So neither multiplexing nor another congestion control was built.

**Bursts: one link.** Narrow columns are all replicated between the second and the third operator, whose link carried 31% more than the others and was full.
A wrong guess was that processor sharing doubles the longest wait.

| change, each on top of the last | p50 / p99 of one minute at 1 query/s |
|---|---|
| commit `a95225a9` | 4.0 / 15.8 s |
| directions chosen by bytes, and a fixed window of 12 | 4.2 / 15.5 s |
| a window of 7; a repeat on the same caches; not kept | 3.2 / 14.5 s |
| order of arrival, all of a query's batches queued at once, and a window of 10 | 4.7 / 16.8 s |
| every second plane replicated through the absent party; the adaptive window again; and 8% fewer bytes from changes to the compaction | 3.3 / 11.0 s |
| send buffers of 200 KB, to shorten the link's queue; a repeat on the same caches; not kept | 2.6 / 9.8 s |

The busiest operator's rate in the burst rose from 195 to 220 MB/s to 215 to 245. Another minute had 5.1 / 9.6 s before and 2.5 / 4.9 s
after, but warmer caches after. That and the later runs had send buffers fixed at the kernel's usual maximum. The order of arrival gained nothing. It stayed because it needs no throughput
meter, whose estimate on long round trips reflects the latency and not the capacity. Its effect on one machine was not measured.

**Slow triples.** Hedges, halving by shard durations and exclusion by ping delays became one estimate. The duration of a round covers slow
processors and links that let pings pass. It is not enough alone: a slightly slower triple holds all of an overload's queue. So it only says when the send rate is a capacity.
No healthy triple was excluded in any run, and none was halved in the last series. A slow one was left after 2 to 5 s.

| one worker at 100 Mbit/s | p50 / p99 |
|---|---|
| the last build | 4.2 / 9.6 s, in a run of 72 s |
| commit `a95225a9`, the same queries, colder caches | the run was ended after 100 s, without figures |
| the new rule before the balanced replication; other queries, of 159 MB | 7.9 / 33.9 s, with the survivor at 190 MB/s |

The survivor reused 13 finished batches in that run, and 6 in the last build's two faults. Batches are as long as the evaluation, so most are still in flight at a fault.

### Still open

- Waits within 3 s need fewer rounds and bytes. The first operator holds no narrow column, and sends a sixth less than the others.
- A rerun aborts the healthy triples' batches in flight.
- Gateways watch each other with `ProbeHistory`, since `FailureDetector` would lengthen its timeout after one pause. Control and the shuffler still read the system's clock directly.
- The simulation models attempts; it does not run `WorkerQueryExecutor`, whose threads block.
- Standby shares send about 6 bits for each of 24 code slots, of which 1.9 are used. Less needs another stored layout.
