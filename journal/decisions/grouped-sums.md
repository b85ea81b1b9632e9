# Sums in many groups

## The problem

At 42M records and 5 queries/s, the slow-query log showed what made one phase's p99. A mean over about 1,000 groups on a
large cohort sent 1.7 GB and took 4 s, and the queries beside it waited for the processors. Such a query is about one in 300,
but it and its neighbours are the slowest 1%. Its tally was a product of two one-hot vectors, at about 3,000 bits a person.

## Options

| option | bits that a party sends for a person, at 1,000 groups | outcome |
|---|---|---|
| one-hot vectors of rows and columns | 3,300 | kept for few groups |
| opening the shuffled group codes, with dummies in every group | under 100, by calculation | not built: operators would see unthresholded counts of cells, and each chunk would need thousands of dummies for each cell |
| opening four bits of the code in that way | 800, by calculation | not built: it costs epsilon, for no more than the sort gains |
| a distributed point function for each person | 940, by calculation | not built: it is a cryptographic primitive, and each party would still expand 1,000 values for each person |
| a radix sort that carries the values | 900, by calculation | not built: it needs a conversion after the sort |
| **a radix sort of positions alone** | 850 | chosen. It reveals nothing |

A pass over one bit or three costs the three parties 144 bits for each bit of the key, and a pass over two costs 120. A position
and a digit fit 16 bits, which fixes the block at 16,384 elements.

## Gains

`CircuitBenchmark`, 18M persons, a mean of a window's sum by age, sex and site. The CPU times are from a shared machine, without TLS.

| records that match the index | one-hot: MB, rounds, core-s | sort |
|---|---|---|
| 0.2% | 205, 284, 1.8 | 132, 294, 1.35 |
| 5% | 1,534, 1,053, 9.0 | 685, 559, 4.2 |

Both columns include a smaller change. The one-hot tally counted its stripes' overflows with one lane for each tile, in
thousands of nearly empty planes, which was 3.3% of a worker's profile. With one lane for each pair of columns, that tally fell
from 5.9% to 2.7%, in two runs with different queries.

An independent reading of the sort listed each role's messages and masks, and found no leak. It found that the estimate
assumes full blocks: a batch of few persons also sorts its sentinels, at most 0.5 MB.

## Squares, passes and the verification of openings

A mean of a window's total cost was the slowest kind of query on separate machines. `CircuitBenchmark`, one query each on 18M persons, MB and rounds:

| change | query | before | after |
|---|---|---|---|
| the tally has passes of its own. Its memory had cut the record circuit into as many passes, each with all of its rounds | a mean of 10 bits in 680 groups | 539, 425 | 541, 272 |
| a sort squares modulo 2^64, for 64 bits instead of about 420; and it [verifies each opening](fault-checks.md#a-sorts-openings), which is 25 of the rounds. Measured together | a mean of 17 bits in 680 groups | 563, 326 | 498, 242 |
| the window of product sums has 1 MiB instead of 256 KiB | a dense linear regression | 451, 198 | 451, 182 |

These were priced and not built. The count of a group could come from the sentinels' positions instead of a column, which saves about 107 of 870 bits. With up to six groups, masking each
group's limbs saves about a fifth against the Boolean square. Toggling counters inside blocks of 64 or 128 units would count 2,048 cells for over 800 bits, against the sort's 600.
