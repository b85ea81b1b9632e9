# The circuits' roofline

## Limits

Measured on one core of the 32-core AMD EPYC, while other jobs kept the load between 30 and 150:
AES-CTR 23 GB/s, a copy through memory 9 GB/s. The aggregators' profile gave about 1 ns for each
byte of a TLS link, both ends together, and 30 us for each flush.

A party sends one bit for each AND, so gates are 8 times its bytes. Each sent byte needs two bytes
of masks, and each input share is read once. With B bytes sent and I read by each of three parties,
the circuit's floor is `3 (2B / 23 + I / 9)` ns and the links add `3B` ns.

| class | B, MB | I, MB | floor, core-s | measured | baseline | links | 1 Gbit/s and 10 ms, s |
|---|---|---|---|---|---|---|---|
| count | 11.5 | 28 | 0.01 | 0.09-0.28 | 0.19-0.45 | 0.03 | 0.25 |
| readmission | 124 | 240 | 0.11 | 0.42-0.70 | 1.7-2.3 | 0.37 | 1.7 |
| 300 groups | 549 | 290 | 0.24 | 2.3-5.9 | 11.4-12.2 | 1.6 | 5.2 |
| linear regression | 696 | 510 | 0.35 | 3.5-4.2 | 3.7-5.3 | 2.1 | 6.4 |
| logistic regression | 1,166 | 280 | 0.40 | 5.0-5.8 | 29-33 | 3.5 | 10.1 |

The measured columns are warm runs of `CircuitBenchmark`, old and new alternately, three times each.
I is counted from the inputs. "Links" and the last column are computed, the last as the bytes
plus 5 ms a round.

The floor is loose: it leaves out the stored carries, the ring products and the copies into
messages, and about a fifth of each measured time is the in-memory link. The profiles are flat:

| class | profile |
|---|---|
| readmission | link 32%, record gates 20%, masks 10%, parity counts 20% |
| linear regression | link 23%, ring products 15%, packing 16%, masks 7%, bits to integers 8%, gates 13% |
| logistic regression | extension of carries 23%, link 20%, adders 10%, loading tiles 8%, tails of rows 7%, masks 6% |

Links cost about two thirds as much as the circuits, so bytes were the first target.

## What each change gained alone

[Histograms](histograms.md) has the largest ones. Each figure here compares the final code with and
without that change, or the commits before and after it.

| change | gain |
|---|---|
| cached order and window matrices (already at the baseline) | readmission 387 to 124 MB; linear regression 948 to 696 |
| mask the one-hot selection, not each selected plane | linear regression 723 to 696 MB; readmission 127 to 124 |
| a public column of ones, where the cohort's bit was converted | linear regression 732 to 696 MB |
| no window for persons with one record | linear regression 717 to 696 MB |
| earliest date through the order matrix | survival 428 to 332 MB |
| a chain of full adders takes one round, and short rows go to the ring directly | count 18 to 12 rounds a batch, for 10.9 to 11.5 MB |
| logarithmic comparisons for persons with over 64 slots | 141 to 117 rounds, for 0.6 MB |
| programs cached across queries | compiling was 6% of a readmission's circuit, before its first round |
| gates share their row terms | three parties' programs for `limit: 100` took 2.1 GB, then 1.2 |

The program cache is keyed by the plan without the sites' expressions. A plan numbers its terms by
digest, so regressions with other code sets can still miss it.

## What failed

- **The linear regression's CPU did not move.** Drawing ring masks as whole integers instead of
  unpacking them, and expanding all bits of a limb in one pass, left it at 1.85 core-s for 9M
  persons, so both were reverted. Passes of 16 MB instead of 48 gained nothing either.
- Other limb widths and block sizes, on paper: the optimum is flat within 3% around 8 bits and 124.
- Keeping the vector kernels out of inlining, and compiling them at a twentieth of the usual
  threshold: 22-25 core-s for a cold JVM and 20 queries, with or without. A first query of each
  class still costs 1 to 4 core-s more, and a deoptimization later can double one query's CPU.

## Through real processes

3 sites and 1M persons, at a machine load of about 130; 98 answers were checked, and none was wrong.
At this size a query is mostly fixed costs: in a profile of the standard mix the circuits were a
quarter of the aggregators' CPU, and the JIT compiler and gRPC threads nearly half.

| one query at a time | core-s of all nodes | MB an operator |
|---|---|---|
| readmission, 20 groups | 1.39 | 10.3 |
| readmission, 300 groups | 2.14 | 40.7 |

## What is left

63 of the regression's 85 ring products are modulo 2^16 but use 32-bit lanes. Tiles of shorts would
save an estimated sixth of its circuit. A batch of the logistic regression has a fixed cost for each
cell, which larger batches would spread.
