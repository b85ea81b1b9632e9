# Sorted sums needed up to 1.8 times their estimated memory

**Cause.** A run waits at each opening while its replay catches up, so the arrays of both are live. The estimate counted one run, and neither the sentinels nor the planes of the columns' split.

`SortMemoryTest` measures the live arrays of the sort's middle party at each large message, on 49,152 lanes. Bits for each lane:

| keys | columns | measured | old estimate | new estimate |
|---|---|---|---|---|
| 4,096 | none (`SortedCounts`) | 416 | 512 | 512 |
| 4,096 | 1 of 64 bits | 964 | 896 | 1,472 |
| 4 | 16 of 64 bits | 10,617 | 6,656 | 13,825 |
| 4,096 | 16 of 64 bits | 12,034 | 6,656 | 15,872 |
| 4,096 | 16 of 1 bit | 6,374 | 6,656 | 10,832 |
| 4,096 | 4 of 12 bits, and 4 products | 3,482 | 3,584 | 5,872 |

The new estimate also counts two copies of the sorted columns that the samples miss: a mask that is live between two messages, and a message in flight.

**Cost.** A tally with sorted sums is split into more passes. Its effect on a query's duration is not measured.
