# The order of bytes on a long link

## Problem

Each lane is a TCP flow of its own ([party-links.md](party-links.md)), so all lanes' bytes meet in the bottleneck's first-in, first-out queue.
Between operators with 1 Gbit/s and 20 ms, a round took 14 ms for a lone query, 23 ms at 1 query/s and 43 ms under overload.

## Method

Workers' links in one JVM, through a TUN device whose user-space relay has a rate of 1 Gbit/s, a round trip of 20 ms and a buffer of 100 ms.
The machine's load average was 60 to 140, so the experiments ran at a raised priority, with the old and the new code at the same time.

## What was tried

A round of 1 KB takes 11 ms on the idle link. "Beside" means beside 20 lanes that send 1 MB in each round. Two runs each with BBR and with CUBIC:

| design | a light round beside them, ms | their Mbit/s |
|---|---|---|
| no window | 62 to 82 | 773 to 954 |
| a window that aims at 1.4 idle round trips | 18 to 24 | 591 to 819 |
| at 1.75 | 23 to 32 | 779 to 843 |

So the links were already full when there was enough to send. A window alone does not shorten the queue of bursts, because it grows until they fit,
and a queue in the other direction shrank it. The next designs therefore pace, by the one-way delay. They were timed with 36 synthetic queries
of 110 rounds, with log-normal sizes and Poisson arrivals, on two pairs of workers that share the link. One run each, in seconds:

| load | design | p50 | p90 | longest |
|---|---|---|---|---|
| 390 Mbit/s, normal priority | no window | 2.1 | 5.1 | 6.6 |
| | the median delay raises and lowers the rate | 2.8 | 7.3 | 9.4 |
| 390 Mbit/s | no window | 1.6 | 3.8 | 4.4 |
| | only the least delay lowers it; a query counts as younger for each byte | 1.7 | 3.6 | 5.3 |
| 610 Mbit/s, BBR | no window | 2.7 | 6.9 | 8.7 |
| | **only the least delay lowers it; strictly the oldest first** | 3.2 | 7.6 | 8.1 |
| 610 Mbit/s, CUBIC | no window | 2.8 | 7.6 | 8.7 |
| | the same | 3.3 | 7.8 | 7.9 |

The longest wait fell by 7 to 10%, and the median rose by 16 to 21%. That is much less than a replay of 70 real queries' lanes over an ideal
priority link predicts for 1 query/s: a p99 of 6.3 s instead of 10.5 s, and 7.8 s if bytes make a query younger, since the heaviest queries are the p99.
After these runs, the target of the queueing delay went from 4 to 6 ms, and the limit of a write that never waits from 16 to 32 KB.

## Failures and wrong guesses

- **A starved CPU looks like a queue.** At normal priority and a load average of 137, the rate fell to about 370 Mbit/s, and the mean wait doubled.
  That is why the rate has a floor, why only a delay of all pings in a round trip lowers it, and why a path below 5 ms has no window.
- An undamped step of the window oscillated, with queues of more than a round trip.
- The receiver's reads cannot acknowledge bytes: a lane may compute for long before it reads, and would hold the window meanwhile.
  The kernel's count of unacknowledged bytes needs a native call on a descriptor that the JDK does not expose.
- One multiplexed connection would order the bytes too, but only behind the kernel's buffer, and its links took 47% more CPU time.

## On separate machines, and its removal

The [second run on separate machines](separate-machines.md#the-second-run) sent the same queries with and without the window, once each. Waits are p50 and p99 in seconds.

| phase | with the window | without it |
|---|---|---|
| 1 query/s, first minute | 5.4, 17.1 | 5.2, 17.1 |
| one at a time | 1.86, 5.9 | 1.80, 6.2 |
| 1 query/s | 2.88, 7.6 | 2.85, 7.0 |
| 4 queries/s: answers a second | 1.86 | 1.90 |
| 1 query/s, 30 other queries | 3.2, 8.9 | 2.8, 11.3 |
| 1 query/s beside a sweep of 20 regressions | 9.2, 25.2 | 4.6, 15.3 |

In the last two rows, the workers with the window had run for only a minute, and the others for five. The window gained in one p99 of 30 queries, and lost in the case that it was built for.
**It is removed.** Commit 533530b6 has it. These machines' shaper may have a shorter queue than the emulated link, which was not measured; a link with a deep buffer is the reason to try it again.

## Uneven links

With one triple's machines limited to 200 Mbit/s and the other's to 600, a network of 42M records and 100 sites answered 18 of 72 queries, at 0.22 a second.
That is about 28% of what the links carry; the target is 85%. The faster triple's links were nearly full, mostly of attempts that were then abandoned.
Healthy sites and workers were declared failed over 100 times in two minutes.

**Wrong guess: a deep buffer.** UDP probes beside the load were never delayed by more than 110 ms, but up to 65% of them were lost on a link of 100 Mbit/s. These machines' packets have 60,000 bytes,
so that link's buffer holds about ten, and BBR keeps four in flight for each of 20 to 70 flows. TCP's backoff then silences a heartbeat's connection for seconds. Packets of 1,500 bytes were not tried.

The remedies were compared at 14M records and 30 sites, with limits of 100 and 300 Mbit/s, on the same 40 queries at 0.8 a second. The links carry about 0.9 a second.
One run each, on restarted workers. **These answers were not checked.**

| build | false failures | refused | p50, s | answers a second |
|---|---|---|---|---|
| before | 86 | 6 | 39 | 0.28 |
| the largest timeout after two false alarms, and a smaller window of batches behind a long queue | 57 | 5 | 44 | 0.34 |
| also the send window, with a floor of 20 Mbit/s and a target of 0.75 round trips | 54 | 0 | 40 | about 0.4 |
| also four timeouts for a site while the worker's link is congested | 13 | 1 | 29 | 0.39 |

The send window cut the probes' loss to at most 12%, but the links then stayed about half empty, and 34 of its 54 failures were sites'. It was not kept: it does not pace the sites, which send to a worker all at once, and it had cost time on even links.
The other changes are kept; they were not run together without it. **The target is missed, at 43%.** The next steps are to limit the sites that a worker reads at once, and to repeat this with small packets.
