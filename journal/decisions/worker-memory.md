# A worker's memory, under overload and after a start

All runs are at 42M records with all nodes on one 32-thread machine, beside other work. They show causes;
[the performance page](../../docs/reference/performance.md) has the figures of an idle machine.

## Workers ran out of heap

At 4 to 5 queries/s, both workers of the second operator ended with `OutOfMemoryError`, and every later query
was refused. That operator and the third hold all narrow columns, but only the first one admits queries.

A class histogram of an idle worker showed 4.1 GB live in a heap of 5.9: slice cache 2.2, row cache 0.7, pooled
arrays 0.7, layout 0.45. Running queries then added three things that the budget had missed:

- A query was priced at its replicated shares alone. Since compaction those live until the evaluation, beside
  the row-order shares and the staging buffers. [An earlier entry](share-caches.md#wrong-guess) had halved that
  price, which was right while shares lived for one batch.
- A waiting query held the plan that it was priced by, and so references to matrices that the cache had evicted.
- The batches in flight hold about 1.2 GB.

The price is now twice the replicated shares, a waiting query holds two numbers, and the caches take 40% of a
heap of 6.7 GB instead of 50% of 5.9. Any such budget is an estimate, so the caches' values are also soft: a
full heap then costs one full collection of about 0.25 s and cache misses. The handshake already copes with
workers whose caches differ. These changes were measured together. Afterwards an overload refused 29 of 300
queries within 0.09 s and lost no worker.

## The first minute

The p99 of a cold minute varied from 2 to 20 s. The first guess was uncompiled vector code, and it was a part:

| change | gain by itself, one run each |
|---|---|
| sites compute and discard shares before they report ready | the first fetches took 0.6-0.8 s instead of 2.7-2.9 s |
| workers run the permutation's loops too | the first permutations took 0.3-0.8 s instead of 0.9-2.3 s |
| both | p99 17 s against 14 s: no gain |
| workers touch their heap before they report ready | p99 2.5 s against 15 s, p50 1.0 against 8.7 s |

The collector's log had the cause. The heap grew from 1 to 5 GB in 20 s, and G1 took the page faults of the new
regions while it copied into them: pauses of 0.1 to 0.4 s, nearly all system time, twice a second. Any of three
workers' pauses stops a query. A page's first use is very slow in a virtual machine that returns free memory to
its host, which explains the variation.

`-XX:+AlwaysPreTouch` with a fixed heap would give a small network's six workers 40 GB, and would add that to the
peak of a first load. So a worker allocates and drops the arrays itself, once it has indexed 10M slots, and then
stops the heap from shrinking.

After a start every query lacks the wide columns, so only two or three are admitted at a time. The others kept
that price after the first had cached the columns, and waited up to 11 s at 2 queries/s. An admitted query now
returns the difference. Its gain was not measured alone.

## What this cost, and what is left

On an idle machine no worker ran out of memory, but the gain of the cold minute was smaller than above: its p99 was
6 to 8 s when the sites had restarted too. Workers touch their heap at the first large epoch, which comes before the
end of a first load, so the load's peak rose from 64 to 79 GB.

At 5 queries/s that machine took 5.4 to 7.8 core-s a query, where a cluster that had served for 20 minutes took 3.5.
`dense` had a p99 of 10 s after the standard load. The suspects were the slice cache and the rule for building matrices.

## The collector and the compilers, not the caches

A profile of the third minute after a start, with native and JVM threads, showed that guess to be wrong. Of 4.7 core-s a query, a
quarter went to the JVMs' collectors and compilers. The machine was shared, so the shares below count, and the totals less.

| change | gain by itself |
|---|---|
| compiled programs as arrays of integers. The program cache had held 2.9M instructions, as 85% of a worker's objects. In the same run, mixed collections went from eight steps to two | collector from 18% to 8% of a worker's profile |
| a shuffle loads 256 values before it packs them, so that more cache misses overlap | its gather from 6.2% to 4.8% |
| [a sort for sums in many groups](grouped-sums.md) | the heaviest query halves |
| on a machine with many site replicas, RPC and query parsing get only the quick compiler | the sites' compilers from 71 to 32 core-s in 48 s |
| workers do not inline the PRG, the pools, the links and the permutation's loops; a large node is ready only when its compiler's queue is empty | not measured alone |

In one run each, the third minute's p99 went from 17.8 s to 4.9 s without the sort and the last row, and to 1.9 s with them; a query took
4.7, 3.4 and 3.0 core-s. In the first minute, 65 to 70% of a site's time was still its compilers.

### All of these together

Three runs each, alternating, on a slower idle machine, at 42M records. Each run starts all nodes, and has the phases
`rate=1,duration=40` and twice `rate=5,duration=50`. The oracle did not check these answers. The host delayed 7e785f2's
processors for 16 to 36 s in a run, and f633baa's for 3 to 12 s.

| phase | figure | commit 7e785f2 | commit f633baa |
|---|---|---|---|
| 1 query/s | p99, in seconds | 9.2, 11.2, 16.7 | 9.3, 9.0, 4.2 |
| 5 queries/s | refused, of 250 | 5, 38, 48 | 21, 7, 0 |
| | answers' p99 | 38, 36, 54 | 32, 18, 13 |
| 5 queries/s again | refused, of 250 | 27, 21, 31 | 0, 0, 0 |
| | answers' p99 | 36, 39, 38 | 8.4, 4.4, 15.1 |
| | core-s a query | 8.4, 8.3, 8.7 | 6.2, 4.9, 5.8 |
| | MB a query | 179, 168, 177 | 143, 137, 149 |
