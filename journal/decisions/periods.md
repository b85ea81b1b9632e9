# Periods, dependent variables and ages on a date

## Problem

A monthly series of 36 months needed 36 variables and 36 measures, in two queries. By sex, 52 of its 72 cells were null, since each measure got 1/36 of epsilon.
It had no denominator: nothing could say "observed, and adult, on the first of the month". A window could follow only the index record, so a washout before a switch of treatment was inexpressible.

The target is 36 months by sex on 18M persons in 5 s on one machine of 32 cores.

## Where the period lives

| option | bits that a party sends for each person | why not |
|---|---|---|
| 36 queries of one month | 3,630 (measured: 227 MB each) | each selects the birth month and the sex again, and computes the age |
| units as with `select: all`, and the period as a secret factor | over 4,700 for the tally alone (counted: 288 cells cost about 130 bits for each of 36 units) | the period of a unit is public, so decoding it is waste |
| sites share a period number, and aggregators decode it | about 380 for `observed`, against 160 (counted, with the sites' traffic) | a trie costs one AND for each record, period and bound. It would move fewer planes in a compaction |
| **substitute each period's dates, with one tally for each** | **743** (measured) | |

The compiler binds the query once, with the period as an input. `PeriodExpansion` then substitutes each period. Expressions are hash-consed, so whatever does not read the period stays one node,
and the existing planner moves each condition on a record and a period to the sites. The record circuit sees one unit with 36 times the planes, so compaction, passes, fault checks and goals needed no change.
Only the tally learned about parts. The price is one shared plane for each such condition and period: 512 planes allow 13 of them in 36 months.

## Measurements

`CircuitBenchmark` on 18M persons and 42M records, with a cohort that selects nearly everyone. The bytes are exact. The times are the three parties' thread time in one run after one warm-up, at a load average of 50.
They leave out the sites' evaluation of 72 one-bit columns, their replication, and TLS.

| query | MB that a party sends | rounds | core-s |
|---|---|---|---|
| one month by sex | 227 | 202 | 1.7 |
| 36 months by sex | 1,673 | 161 | 12.3 |
| the same without `StepTables` | 5,159 | 241 | 23.6 |
| the same with `max` in place of `last`, so that sites share 36 ages | 3,784 | 534 | 33.2 |
| 36 months, standardized by three ages and sex | 2,228 | 205 | 15.2 |
| 36 months by sex, on the EHR population | 1,293 | 628 | 10.3 |

Of the 1,673 MB, the records take 1,041 and the tally 620. The least that this design could send for the records is one bit for each further slot, period and `exists`, which is 215 MB, and about five for each person and period,
for the cohort and the masks of three planes, which is 405 MB. Selecting the sex and the birth month takes about 180 MB.

On a local cluster with 1M persons and 2.3M records at three sites, at a load average of 95, the third such query with a new code took 3.5 core-s at the aggregators and 2.0 at the sites, with TLS.
Eighteen times that is 100 core-s, or 3.1 s on 32 cores. It is an extrapolation, which counts the fixed costs 18 times; the full size was not run.

A first measurement showed 77 MB. The benchmark's sample had no birth months, so its selection kept nobody.

## Age on a date

Segments store the age at `start_date`, and the birth date as an identifier.

| option | result |
|---|---|
| estimate it from `age` and `start_date` | Needs nothing new, but is a year off for about a quarter of the records. A cohort of adults would differ from R's. |
| the exact birth date | Two calls of `age_on` would select the persons born on one day, so a query could name an identifier. |
| the birth month, rounded down | Exact on no date: everyone born after the first ages early. |
| **the birth month, rounded up** | Exact on each first of a month, where periods and most index dates start. It reveals a month, as rounding down does. |

The site derives it when it loads its columns, for the rows that have an age. So placeholder dates, learned default dates and the segments of earlier releases need no case of their own.
It reaches the aggregators only as shares of a query's columns. It is left out of standby shares, which stay at the aggregators for years; such a query therefore needs the site.

An age before birth is -1 and not null. A null would make the filter of `last` depend on the period, which means 36 tournaments instead of one.

## Names

The canonical text sorts the variables, so "earlier" cannot mean the order in the document. Any order without a cycle is valid.
A column hides a variable, since existing queries have a variable `age` beside `where: age > 65`. If that variable is an `age_on`, the two readings differ silently, so the name is refused.
The identity lowered the case of `anchor`, which would have given the variables `d` and `D` one stored result.

A chain of variables finds only the first three visits, and not any three within a year. That needed an aggregate, `min_span`.

## Faults found on the way

- An incidence whose `time` is the period's length was withheld, because a time with few values can count the persons who have one of them. A time that reads only the period is public in each cell.
- A cohort that required a variable around an anchor was not compacted, because the selection did not follow the anchor's own conditions.
- The papers passed their test, but a default network refused them: the test cluster has no limit for one query's cost. They now take their share of the budget as an argument.
- `QueryCircuitTest` compared the message sizes of two different layouts. It passed only while no plan had a gate count that depends on the unused lanes, which are public.
