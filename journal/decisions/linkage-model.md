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

## A surname of 30% of persons

At 1M persons, 8.2% of those with that surname shared a cluster with a stranger, and the estimated precision was 0.9965 against a true 0.9847. The model took the most frequent class
to have a frequency of 0.25%, where it was 19%. The documented remedy, a refit, did nothing (8.3%): it raised that frequency 2.8 times.

| factor on the class's frequency | merged | split | F1 | count error |
|---|---|---|---|---|
| 1 | 8.2% | 1.4% | 0.9900 | -0.45% |
| 76, the true one | 3.8% | 1.8% | 0.9939 | +0.43% |
| 400 | 1.9% | 2.8% | 0.9935 | +1.08% |
| 2,000 | 0.96% | 4.1% | 0.9912 | +1.82% |

So the true frequency does not reach 1%, and each further merge that is avoided costs about one split. The shipped model takes the goal's side: it counts the skew a second time where
addresses conflict, for 1.00% and 4.3% on an unseen seed. Without that condition, a network without addresses would lose all links on common names.

| how the linker learns the frequency | outcome |
|---|---|
| a fifth frequency class | rejected unbuilt. It names the surname of 30% of the records, and needs a new encoding version |
| the sites report it | rejected unbuilt. An epoch would need its sites again |
| from the class's share alone | only an upper bound: twenty surnames of 4.5% each would count as one of 90% |
| namesakes at two addresses, as a difference in differences of both names' classes, if above 4 standard errors | failed. It missed six surnames of 5% and twenty of 4.5% even with all 2.3M records, where the sample has 300,000 |
| **the difference between given-name classes alone, plus one standard error, below that upper bound** | chosen. The class's share decides whether it applies, and has no noise |

The estimate is about 50 where 76 is true. The table in the docs used the expected counts of a sample of 300,000 records, so it omits that sample's noise, about a quarter of the estimate.
Small networks, and so the public sets, are not affected. The sample precedes the first link of a large network, at about 15 core-s.

## Ten times the persons

A plain sample of 1M persons has no strangers, and 180M do not fit in one process. Strangers who are confused nearly always share a birth date. So we generated all 180M, kept those born
in 160 days, and encoded them with name counts from the whole population. The same method with four years of 18M persons gave F1 0.9921 and +1.52%, where the full run has 0.9925 and +1.45%.

The first slices were born in 1965, and had no twins, since the generator's children are younger. They suggested merging all who differ only in the given name. The table is for those born in 1990, on another seed than the search used.

| change, cumulative | precision | recall | F1 | count error | false merges; splits, of all persons |
|---|---|---|---|---|---|
| places and names that grow (the recorded run without them had 0.975 and +3.0%) | 0.9907 | 0.9680 | 0.9792 | +2.12% | 0.92%; 3.04% |
| a further block weighs half of the growth in bits | 0.9887 | 0.9740 | 0.9813 | +1.94% | 0.97%; 2.91% |
| a shared part of a surname weighs less by the growth | 0.9898 | 0.9738 | 0.9817 | +2.08% | 0.86%; 2.95% |
| the penalty of a merge stops at 5 pairs, not 16 | 0.9851 | 0.9793 | 0.9822 | +1.79% | 0.98%; 2.76% |

| rejected, on the first slice | effect |
|---|---|
| the prior of 18M persons | count error +0.49%, but F1 stays at 0.980, and the persons who are merged with a stranger go from 1.6% to 3.6% |
| address frequencies that fall with the population, so that records keep those passes | F1 +0.0001, count error -0.05 points, and more strangers in blocks |
| 4 or 8 times the weight of an equal city or postal code | F1 unchanged or lower |
| edges down to -9, -11 or -13 bits | no gain |
| the same search at 18M | F1 0.9916 to 0.9923, but count error +1.50% to +1.74% |

The goals are not met, at either size. With a perfect model, the blocks alone leave F1 0.9957 and +1.46% at 18M, and 0.9922 and +2.01% at 180M. They also cause 3 of the 4 points of
lost deaths. Wider blocks are not affordable: at 180M, 2.4% of persons already share blocks with two or more strangers, against 0.44% at 18M. Graph matching was not run at that size.
