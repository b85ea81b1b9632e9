# Why saturated workers left cores idle

## Problem

At 42M records the p99 at 5 queries/s was 2 to 4 s, and the first explanation was "the machine is
CPU-bound". But a burst of 100 queries left 18% of the machine idle, with 50 runnable threads. The three
workers of a triple wait for each other in every round, so a pause in one stops all three. Each worker
paused for 15 to 40 ms about three times a second, to copy the shares of running queries out of the
young generation.

The figures are from one 32-thread AMD EPYC machine on which other work used up to 6 cores. Equal
configurations differed by up to 25%, so most changes are given by their share of the workers' profile.

## Changes

| change | gain by itself |
|---|---|
| one array pool for all threads behind each thread's own, also for the permutation's buffers. Before, whole pools were kept or dropped, and the next batch had other shapes | garbage collection from 8.3% of the profile to 2.7% |
| no limit on malloc arenas for workers. BoringSSL allocates each TLS record, and four arenas were a contended lock | about 2%, in futex calls |
| shares go straight into the TLS record's buffer and out of it, without a party's own buffers | about 1%, and 126 KB less garbage for each batch |
| product sums on the shares x + r, x - r and r: one multiplication and one array instead of two and three | the products from 6% to about 1.5%; a linear regression sends 4.5% more |
| the helper of a product sum is at most 512 KB ahead, instead of a whole pass | about 5% of a regression, within the noise; it ends the socket backlog on the heap |
| no helper method returns a vector. In two of three workers the JIT had not inlined one call of `load` | 55% of the workers' allocation |
| a joined batch weighs one batch in the scheduler. A count had run only two batches at a time | a count's circuit from 69 ms to about 30 |
| batches are joined up to 8 MB instead of 2 | a readmission from 1.85 to 1.6 core-s at the workers |
| 12 batches in flight instead of 10, and estimates at 2 GB/s, so fewer cheap queries pass an expensive one | 14 batches gave 11.6 queries/s against 10.5; the estimate was not measured |

The first five together took the burst from 7.4 to 9.7 queries/s.

On a second, idle machine, commit `93ada7f` (all but the vector change) ran against `a65ce71`, three
times each in turn, on one loaded cluster of 42M records. All nodes were restarted for each run and
warmed up with 35 queries. These answers were not checked.

| standard load, 5 queries/s | before | after |
|---|---|---|
| first 300 queries: p99 | 7.9, 4.7, 4.7 s | 2.3, 2.7, 2.9 s |
| next 500: p99 | 4.0, 3.9, 5.6 s | 2.1, 1.5, 2.1 s |
| next 500: core-s a query | 4.03, 4.25, 3.98 | 3.31, 3.33, 3.34 |
| readmission alone, core-s | 3.07, 2.87, 3.29 | 2.91, 2.95, 3.09 |

That machine needed 40% more CPU time for a query than the first one, for a reason that was not found.
The p99 is very sensitive to this.

## What did not work

| idea | result |
|---|---|
| generational Shenandoah, with 6.5 GB | 6.4 queries/s against 7.4 |
| passes of 16 MB, to stay in the cache | a linear regression took 8.5 core-s against 6.8: rounds cost more than cache misses |
| passes of 96 MB, and parity passes a quarter or four times as large | no gain |
| socket writes of 256 KB | no better than 48 KB |
| the permutation's first pass on four blocks at a time, for longer runs | kept, but still 1 ns an element |
| no optimizing compiler for gRPC and collections at the 17 sites | 0.74 and 0.51 core-s a query in two phases, against 0.72 and 0.52; reverted |
| glibc's `x86_rep_movsb_threshold`, for BoringSSL's copies | no change |

## What is left

Links are 37% of the workers' CPU, half of that in the kernel, and the permutation is 10%. The slowest
queries are two or more regressions that arrive together. On paper, a logistic regression needs only the
counts of its covariate patterns and X'y, which would save a third of its bytes. That changes what is
noised and gated, and was not built.
