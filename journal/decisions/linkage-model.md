# The linkage model and its fit

## Problem

Users have no labels, weights do not transfer between population sizes, and in the prototype EM
collapsed at 42M records. The public sets differ widely: 1.1 to 10 records a person, with and without
households, and with up to 40% of pairs differing in one part of the date.

## Design

The default model has fixed error rates, and a prior that scales with the population. Its
alternative hypothesis is a mixture of strangers, co-residents, relatives, namesakes and twins, since
agreement on surname and address says nothing against a relative.

A fit is one step: cluster under the default model, count, and replace the parameters within bounds.
Pairs with one `patient_id` give the error rates where there are enough of them. F1 with the first
list of passes:

| set | default model | fitted |
|---|---|---|
| febrl3 | 0.904 | 0.994 |
| febrl4 | 0.932 | 0.991 |
| rldata10000 | 0.952 | 0.963 |
| historical_50k | 0.771 | 0.873 |
| pseudopeople_census | 0.998 | 0.998 |

The febrl sets have no households, and replace whole names. The fit sees that few relatives share an
address, and then reads apparent twins as errors. The census set has households and keeps them apart.

| option | result |
|---|---|
| a second step | historical_50k 0.882 to 0.892, but the generated set without addresses 0.9894 to 0.9881; a third step changed nothing. Not worth a second survey |
| a default prior of 0.4 instead of 1.2 before the step | rldata10000 0.944 to 0.955, historical_50k 0.882 to 0.869. Rejected |
| counting strangers 1.7 times in a small network, where they share more blocks | rldata10000 0.948 to 0.963, others within 0.003. Kept |
| fitting above 1M rows unasked | not built: each new model clusters all records again |

The public sets were looked at while constants were chosen, so they are not held-out data.

## Tuning at 42M

A coordinate search over about 40 constants ran on the sample of [linkage-blocking.md](linkage-blocking.md),
seed 101. It moved F1 from 0.9743 to 0.9755 and no further: the evidence is the limit, not the
weights. What remains is a choice on one curve.

| operating point | precision | F1 | count error |
|---|---|---|---|
| best F1 | 0.9886 | 0.9755 | 1.97% |
| larger merges need more evidence | 0.9926 | 0.9733 | 2.03% |
| shipped, with the final passes | 0.9938 | 0.9719 | 2.13% |

The shipped point favours precision: a false merge mixes two people's histories, and where sites
have `patient_id` the recall comes from there. With it, the lenient point had precision 0.989.

## Failures

- The first search capped each component's loss at 600 pairs, to reduce noise. It then gave up the
  merges of large clusters, and F1 fell to 0.9655.
- A higher prior lowered the count error by merging twins of one sex whose given names plainly
  differ; 7 in 10 such pairs of single records are twins. A scenario test caught it, and the weight
  of twins went back up. False merges that cancel splits improve the count and nothing else.
- A refit from a sample took the sample's clusters for the population: about 130,000 persons
  instead of 18M, a prior 7 bits too high. It was found by reading, and now has a test.

## Result on an unseen seed

Seed 7 at 42M gave precision 0.9928, F1 0.9728 and a count error of 2.28%, against targets of 0.993,
0.978 and 2%. The sample had been optimistic by 0.001 in precision and 0.15 points in the count. The
constants were left as they were.

A second, throwaway generator (US census names, a public nickname list, middle names, 5% partial
dates, 40% of people in one postal code) gave F1 0.975 and +2.4% on 88,000 records, and 0.965 and
+4.1% on 443,000. Nicknames that the built-in list lacks were a frequent cause of its splits.

## A second set of hard cases

55 new cases of two persons and 31 of one, model-labelled, beside 80,000 standard persons. 20 merged and 2 split; after the
changes below, 9 and 1. Of 37 and 15 further cases, written afterwards, 6 merged and none split. Costs are for 300,000 persons,
seed 57, with and without `patient_id`, from F1 0.9969 and 0.9661 and count errors of 0.85% and 3.69%.

| change | cases | cost |
|---|---|---|
| more default dates, `zz` aliases, birth orders after the surname or in camel case, `Filho` | 7 | none measured |
| a brother and a sister may share a patient number | 1 | none. For twins of one sex too: F1 0.9950, rejected |
| `Jr` on one record and another decade mean a child | 1 | under 0.03 and 0.09 points of count error |
| two frequent given names with one substitution near the start differ | 2 | 0.02 and 0.11 points |
| instead, 4 bits for twins at any weak agreement | 3 to 4 | 0.12 and 0.46 points. Rejected |
| a compound conflict in any block counts | a hash collision had merged twins in 1 of 3 runs | F1 0.9643 without `patient_id`, since collisions also invent conflicts for nicknames. None once it needs the level of a typo in all blocks |

What still merges has the evidence of one person: equal temporary names, a father and son under one number, a nickname pair.
