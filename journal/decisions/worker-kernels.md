# A worker's kernels

## The problem

At 42M records the workers take 4.7 core-s of a standard query's 6.2, and the target for all nodes is 1.5. The profile of two real workers (commit 506d2ef4, about 170 queries) is flat:

| item | share | item | share |
|---|---|---|---|
| links | 20% | extraction | 6.6% |
| JIT compiler | 12% | tallies, with their replay | 5.8% |
| gates, their digests and masks | 12% | garbage collection | 5% |
| permutation | 10%, of which 4.3 for its check | compiling circuits | 4.2% |
| shuffles, with their replay | 10% | self-tests | 2% |

## Limits

One virtual core of the AMD EPYC (Zen 5), at a machine load of 35 to 60, in C. Nanoseconds for each 64 bytes:

| data in | load | store | load, XOR and store | the same, misaligned |
|---|---|---|---|---|
| first-level cache | 0.33 | 0.33 | 0.33 | 0.43 |
| second-level cache | 0.43 | 0.41 | 0.42 | 0.52 |
| third-level cache | 0.80 | 0.78 | 0.81 | 0.81 |
| memory | 3.8 to 7.2 | 5.4 | 6.2 | 6.4 |

So alignment is worth at most a quarter of a sequential pass, and nothing once the data comes from memory. **Planes therefore stay on the heap.** What counts is the number of passes and of scalar steps.

## What each change gained

The figures are profile samples of `CircuitBenchmark` for 45 queries, with the old and the new code running at the same time, one run each, at a machine load of 40 to 120. The unchanged extraction
had equal counts within 1% in the second pair, and within 7% in the third. None was measured on a cluster.

| change | gain by itself |
|---|---|
| the shuffle below | 3,083 to 1,747 samples; the circuits 1.34 to 1.12 core-s |
| instructions in one array with a counting sort, and a stored hash for each wire | compiling a gate graph 998 to 707 |
| elementwise gates and resharings overwrite a dead operand; shares of zero are drawn in blocks; a selection sums its classes level by level. These were measured only together | running circuits 4,926 to 4,556 |
| the extraction digests four rows and adds them to the parity row in one loop | medians of 3.9, 4.6 and 5.4 against 4.6, 4.4 and 6.3 ns a word, in the test below: about a tenth, within its noise |
| an input is digested at its first use, so it comes from memory once | local gates with their digests 1,766 to 1,611, in 30 queries |
| a plain map and a loop under the planner's estimates | planning 288 to 183, in those queries |
| the permutation's check below | the counters' 4.6 to 6.4 ns a slot are gone, which were 4.3% of a real worker; the first pass takes 2.0 instead of 1.8 |

### The shuffle

A query shuffles about 4M values of 64 bits, in tables of mostly 64 to 1,000 rows. Each took about 90 ns over the three parties, with the replay, and now takes about 45.
Three gathers, four transpositions and four masks in the cache would take about 5; the rest is drawing the permutations, digests, copies and cache misses.

- **The first mask is added before the permutation, not after it.** The receiver's view is the same, and the middle party gathers once, by the composed permutation, instead of twice.
- **A narrow column travels as bit rows.** A vector transposition is cheaper than packing values one by one.
- **Digests replace the replay.** A digest that puts bit (row, lane) at position row + lane is the same before and after a transposition, so it follows the data from the shares to each gather and from there to
  the result. The gather must keep the values' sum. A parity row with the XOR of all lanes was rejected on paper: only kept lanes are checked, so it would miss about 1 in 64 random words inside a transposition.
- **The marks are verified before they are opened.** The verification that preceded the shuffle now starts in the round of the first column. Each message carries its digest, so its receiver needs no further round.
  A shuffle takes 4 rounds instead of 5, but 5 instead of 4 after first member; a mean query takes 155 instead of 154. Encrypting the marks under the syndrome would take no round, but a one-bit error can be guessed.

1,680 injected faults in the shuffle, its replication and its masks gave no wrong output and no stall; 1,064 were detected and the others had no effect:

```sh
-Druvale.faultCount=420 -Druvale.faultSites='(LaneMatrix|ColumnShuffle|BitRow|Shuffle.*|AdditiveTable|Replicator|Words|Prg|PlaneKernels.addRun|Party).*'
```

Another 960 in the gates, the resharing and the extraction gave none either.

The first version failed its own checks once it was hot, because of [a second compiler bug](jvm-options.md#a-second-miscompilation).

### The permutation's check

The [cached row counters](query-path.md#the-row-counters-of-the-permutations-check) were keyed by a lease's slices. Leases vary, so the cache missed. Counters for each slice would be sparse, at 10 bytes a slot.
Now the first pass reads its rows a second time, from the cache, and sums their bytes; the planes must have that sum afterwards. The transposition is checked by the same sum, and the index by a checksum.
Its figures are medians of one thread's CPU time for 16M slots of random rows and three planes.

## What failed

**Other extraction kernels gained nothing.** The test was the shapes of 48M real row words, from memory, beside the old kernel. Reading them takes 0.8 to 1.9 ns a word.

| kernel | ns a word | the old one beside it |
|---|---|---|
| a flat loop over a table of steps, without stripes or scalar tails, with aligned native sums | 6.4 to 7.8 | 5.7 to 6.5 |
| sums on the heap, and the copy, digest and parity in one loop; 4, 8 or 16 rows for each tile of the selectors | 5.8 to 8.1 | 6.0 to 6.8 |
| the same with tiles of 2,048 to 8,192 words | 5.7 to 8.1 | 6.3 to 8.4 |
| the loop also prefetches the next tile | 6.7 to 8.9 | 5.1 to 6.8 |
| sums in registers, without stores | 5.5 to 11.5 | 6.4 to 7.5 |

The wrong guess was that misaligned stores set the time. A step of four rows took 5.1 ns with misaligned heap sums, 5.6 with aligned native ones, and 4.2 with everything aligned and transposed, all
on zeros in the first-level cache; on random data in a later run, 8.1, 8.2 and 6.0. With 6.8 passes over each word, the products alone take 2 ns a word, and the memory 1.3. Only fewer passes or narrower tables would gain much.

| other attempt | result |
|---|---|
| the permutation with 2^16 to 2^18 positions in a buffer, 1 to 8 chunks in a task, or no zeroing of its buffers | 3.3 to 5.3 ns a slot for both passes, against 3.7 to 4.0. A smaller buffer speeds up the second pass as much as it slows the first |
| `dontinline` for all vector kernels, in a cold JVM with 30 queries | C2 25.8 instead of 27.8 core-s, and the queries 41.1 instead of 39.5 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`, likewise | C2 15.4 core-s, and the queries 42.9. Its cost in a warm worker was not measured |

The profiler also misled: it charges an inlined vector loop to a neighbouring method. `foldStripe` seemed to take 6% of the circuits, which with `dontinline` turned out to be the parity row.

## What is left

After these changes no kernel has more than 11% of the circuits, or 4% of a worker. The large items are counts, not speeds:

- **The checks are near their limit of 5% of a query, and may exceed it.** Of the circuits' samples, replays of tallies and noise are 10%, self-tests 5% and row digests 7%; the digests include first readings from memory.
  That is 0.25 core-s or 4% of a query, without the checks inside the products, the extraction and the permutation. Self-tests could run once for a lease instead of once for a batch.
- **A sort still opens its positions before its replay.** Each pass would need a verification, and checks like the shuffle's instead of a replay.
- Allocation is diffuse: digests 14%, permutations 9%, transcripts 6%, and no other site above 5% of the circuits' bytes.
- Each worker compiles every bucket shape again for a plan that misses the program cache.
