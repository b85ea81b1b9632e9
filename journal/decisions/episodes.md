# Episodes and references to the index record

## Problem

A transfer is two inpatient records at two sites. A readmission query counted it as a readmission, or
anchored its window on the wrong discharge. No site can merge the two, since none knows the links, so the
aggregators must merge intervals on shares, for persons with 1 to 5,000 records in (site, row) order.

## Representation

An episode is its first record with another end date. A definition adds two inputs to each slot,
`StartsEpisode` and `EpisodeEnd`, and `from` is then only a filter and a renamed column. Index selection,
windows, every aggregate, compaction and the sensitivity analysis stay as they are. The other design, a second
table of episodes in sorted order, would carry every column through the sort and need a join for queries that
mix records and episodes.

A record expression used to run whole at the sites. `RecordParts` now cuts it into the largest parts that a
site can compute, and the aggregators combine those. `index.site` is the same column, selected by the index's
one-hot vector. A query without these features has one part, and takes the old path.

The selection cannot know episodes, so it tests what the first record must satisfy: the site conjuncts of the
filter, and the definition's `where`. That is a superset. The record circuit had assumed that every selected
person has an index record, and now assumes it only if the index filter is one of the conditions.

## Measurements

`CircuitBenchmark` on a heart failure study with one definition, five variables, attrition and three measures:
18M persons, 0.2% of the records in the index, no cached matrices. Bytes and rounds are exact. CPU is of all
three parties, in two warm runs on a heavily loaded machine, and its differences between the sorts are noise.

| design | MB that a party sends | rounds | core-s |
|---|---|---|---|
| the same study on records, for comparison | 93 | 259 | 1.1-1.2 |
| ripple comparators, 2 bits for each key bit | 227 | 1,943 | 2.5 |
| tree comparators above 6 slots | 259 | 692 | 2.2-2.3 |
| pipelined comparators above 16 slots | 262 | 591 | 2.4-2.6 |
| pipelined above 6 slots | 265 | 461 | 2.1-2.2 |
| the same, but unsorting all ends to select the index's | 289 | 454 | 1.9 |
| **pipelined for all** | **266** | **436** | 2.4-2.6 |

- A comparator that starts at the most significant bit knows the top bits of its outputs after two rounds. The 55
  layers for 1,024 slots then overlap. At 10 ms round trips, the 1,500 rounds that this saves are about 7.5 s, and the
  39 MB that it adds are 0.3 s at 1 Gbit/s.
- I expected ripple comparators to pay for small buckets. Those are compacted, so they saved 1 MB, and their
  rounds add to the compaction's. One comparator remains.
- Most queries need only the index episode's end. Finding it by its start among the sorted rows saves 25 MB.

On a local cluster with 300,000 persons, the study took 0.7 to 0.9 s, and 0.5 to 1.1 s on records (three
alternating runs). One more person with 4,900 records, in a bucket of 8,192 slots, raised it to 2.6 and 3.4 s.

## What remains

138 of the 266 MB go to five buckets that hold 0.04% of the persons, those with over 48 records. They are smaller
than the padding of a capacity, so they are never compacted, and a sort costs k log^2 k. Options, estimated and not built:

| option | estimate | why not |
|---|---|---|
| compare all pairs, without sorting | 32k bits a slot: 4,000 at k = 128, against about 1,100 | loses from about 16 slots |
| ranks from all pairs, with one-hot digits and a permutation matrix | half the bits up to 64 slots, no gain from 256 | a second mechanism, with quadratic local work |
| cache the two inputs for the large buckets, by definition | removes most of the 138 MB from a repeated definition | needs agreement on another cache; the best next step if studies become frequent |
| cap the records of a person | any | changes answers |

## Found on the way

- `cohort: a OR b` never had a selection: SQL's `OR` is lowered to `NOT (NOT a AND NOT b)`, and the reader looked
  for an `OR` node. The first unit test of the selection showed it.
- The SQL oracle ignored the `where` of an `index` variable.

The oracle finds episodes where the number of covering records returns to zero, and a unit test from a bit set
of days, so that neither repeats the circuit's running maximum.
