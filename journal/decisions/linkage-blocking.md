# Encoding and blocking

## Problem

The first list of passes gave each pass tiers from coarse to fine. Under the settings for 18M people
it left 2.46% more clusters than persons *before any scoring* (349,000 records; every pair of one
person in a common block counted as linked). The target for the final count is 2%. With all limits
removed and 20 slots the figure was 0.42%, so the passes were the bottleneck, not the sketches.

The same list ruined small files under the default `expected_people`: F1 was 0.886, 0.921, 0.744 and
0.698 on febrl3, febrl4, rldata10000 and historical_50k.

Unless stated, figures are without `patient_id`, on seed 101. "The sample" is 3.5M records: the
persons in a twelfth of the match graph's components at 42M, so that it keeps their lookalikes.
A plain small population has no strangers and shows precision 0.999. The sample still overstates
precision by 0.001 to 0.002.

## Choosing passes

A search scored 700 conjunctions of name, date and address parts at three limits. A pass gained only
by pairs that the model would accept, and cost its entries and its expected strangers. With all pairs
compared, 1.68% of persons stayed split.

| list | entries | strangers a person | split persons |
|---|---|---|---|
| greedy, 16 passes | 8.7 | 0.49 | 2.38% |
| local search | 7.8 | 0.94 | 2.24% |
| local search, strangers 3.5 times as costly | 7.3 | 0.52 | 2.43% |

Tiers were replaced by one rule: skip a pass whose block is a subset of one already taken. The
list of version 2 was the second, edited for what the search did not model. Sites count names themselves
and can disagree on a limit, so two passes have none; they mirror each other under swapped names.

| change, alone | effect |
|---|---|
| the new list with spelling correction, 349,000 records | count error 3.34% to 2.90%, F1 0.9748 to 0.9782; 9.0 entries instead of 9.5 |
| spelling correction of given names, on the sample | count error 2.36% to 2.13%; F1 0.9723 to 0.9719 |
| lower limits for common names in passes without a date | count error 2.01% to 2.14%; stops the chaining of top surnames in [privacy-evaluation.md](privacy-evaluation.md) |
| no limit on date + given name (**rejected**) | F1 0.9751 to 0.9776, count error 2.04% to 1.90% |

The rejected pass is the only way found to reach F1 0.978: most lost pairs belong to women with many
records who change surname and move at once. But it puts up to seven strangers in a block, and
strangers in blocks are what graph matching feeds on. Emitting it only for women would halve that,
and tell the linker a record's sex, which is a clinical column.

## Blocks that resist graph matching

That list, of encoding version 2, let [graph matching](privacy-evaluation.md) identify 11% of 42M
records. The attack needs strangers in blocks, so a second search priced them by what they disclose.

It annealed lists over up to 1,600 conjunctions, on 262,000 persons of the 18M with the sites' real
name counts and the built-in name table. It counted each listed person's actual strangers among all
18M, which were up to ten times the estimate behind a limit. Nearly all identified persons were in
components of three or four, so the cost was the share of *persons with two or more strangers* (counted
up to 2.2 times for more), beside split persons and entries. The last three columns are the real encoder and attack at 42M records, with
`patient_id`.

| list | entries | two or more strangers | split, without / with `patient_id` | identities | F1 | count error |
|---|---|---|---|---|---|---|
| version 2 | 7.8 | 71% | 2.3 / 1.0% | 11.3% | 0.9929 | +0.57% |
| strangers priced by their number | 10.5 | 2.6% | 2.9 / 1.3% | 0.53% | | |
| the same, three times as costly | 10.0 | 0.50% | 3.5 / 1.5% | 0.13% | 0.9935 | +1.16% |
| annealed, with `REGION` | 11.0 | 0.45% | 3.3 / 1.4% | 0.15% | 0.9936 | +1.03% |
| the same, stricter | 11.2 | 0.29% | 3.3 / 1.5% | 0.09% | 0.9936 | +1.16% |
| **version 3**, edited from those two | 10.4 | 0.33% | 3.5 / 1.5% | 0.10% | 0.9937 | +1.11% |

The rows' models of an accepted pair differ by up to two bits, so their split rates are only roughly
comparable. The last row's real figures are from unseen seeds. No list met both the surname target and
the count target of 1%. We chose the surname target: a leak cannot be undone.

With `patient_id`, fewer false merges offset the splits: precision rose from 0.9930 to 0.9959,
and exactly recovered persons from 97.5% to 97.7%. Without it the loss is plain:
F1 fell from 0.9727 to 0.9644, and the count error rose from 2.28% to 3.18%. At 1M persons that count error went from 1.29% to 2.27%, and F1 from 0.986 to 0.981.

| idea | result |
|---|---|
| *buckets*: divide a block by one more value, and let a record that lacks it join every bucket | kept. Coarse blocks exist for records with a missing field, which have free slots anyway. 8 of the 18 passes have buckets |
| 11, 13 or 23 buckets instead of 5, with 14, 17 or 27 slots | at 1M persons, 2.33%, 2.30% and 2.14% split against 2.34%. Every ciphertext pays for the slots |
| 31 buckets, which the linker expands from one seed | 1.95% in the simulation. Not built: a network without birth dates would store six times the entries |
| the site as a part | never chosen |
| the first two characters of the postal code | kept; it survives most moves |
| a floor of 3e-5 for a given name | kept. With the surnames' floor, date + given name took 6% of records and tripled the persons with two strangers |
| a prior 2 bits higher, since fewer strangers are compared | count error 1.03% to 0.88%, but exactly recovered persons 97.73% to 97.58%. It only adds false merges. Rejected |
| the lower limits for common names | removed. No class of 100 records forms any more without them |

Two mistakes were found by review. A record without a sex wrote its two buckets in a fixed order, so a
slot told the linker the sex of everyone in that block; entries are now ordered by their keyed tokens.
And the pass on a surname's last letters was skipped beside one on the first word's ending, which lost
double names. With more blocks in common, two lookalikes also outscored a conflict of their health
numbers, whose weight went from 8 to 10 bits.

## Letter sketches

The first sketch was a permuted bit set of a name's letters. It gave the exact distance between any
two names in a block, strangers too, and graph matching used those distances as edge labels. The
sketch is now a syndrome in a random linear code, of the same 22 bits. It decodes up to distance 3;
1% of farther pairs decode as 3 by chance. Date parts went through an affine map, which kept ratios
of differences among three people; they now go through two, around a power. Neither change was
measured alone. Graph matching with a complete population list still works.

A hash of the last word of a surname collided for 1 pair in 127 and made strangers "close". The
field now holds the last four letters, and only confirms a small letter distance.

## Small networks

| option | result |
|---|---|
| a small *site* takes coarser passes | rejected unbuilt: it marks the records of a small registry |
| slots by `expected_people` (the first design) | 0.70 to 0.92 on four public sets under the default |
| 16 further slots while the network has at most 150,000 rows | within 0.01 of the F1 with an exact `expected_people` |

The further blocks have their own kind and tokens, and the model of a large network ignores them.

Their first list let graph matching identify 15% of the records of 20,000 persons (seed 101):

| small passes | identities | febrl3 | febrl4 | rldata10000 | historical_50k |
|---|---|---|---|---|---|
| the first list | 14.7% | 0.9946 | 0.9910 | 0.956 | 0.879 |
| all limits divided by 10 | 7.2% | 0.9926 | 0.9900 | 0.856 | 0.844 |
| the same, without the passes that join households | 0.8% | 0.9835 | 0.9844 | 0.856 | 0.805 |
| lower limits for coarse passes only; households in 5 buckets by birth year | 3.3% | 0.9892 | 0.9883 | 0.958 | 0.850 |
| **the same, households in 2 buckets by sex** | 3.9% | 0.9942 | 0.9908 | 0.959 | 0.868 |
| none | 0 | 0.9281 | 0.9439 | 0.403 | 0.714 |

What remained was 4 to 6%. In febrl, one person's records with a wrong given name and date look exactly
like relatives, so no single list serves both. We took households for the whole cause, which was wrong:
without their passes, 60,000 persons still gave 2.8%, and a population without any households 5.1%.

### Two lists and a survey

| option | result |
|---|---|
| limits that scale with the row count | 1.7% without household passes. Ten times lower limits give 0.3%, but historical_50k 0.817. A relink would also change the blocks |
| each site decides from its own rows | rejected unbuilt: a small registry sees no households, and its records would have other blocks |
| coarse blocks in local clusters only | rejected unbuilt: the public sets would be scored under settings that no real network has |
| no further blocks once there are households | 0.00%, but the person count of 20,000 persons is 3.3% too high instead of 0.5% |
| **a narrow list, selected for all sites by their counts of strangers** | 0.02 to 0.15%, and 0.7% too high; F1 0.995 as before |
| the same, and the model assumes dense households | febrl3 0.90 whenever size alone selects the narrow list. With the sites' count of relatives, 0.98 |
| the same, and the model counts relatives itself | it sees none and merges twins: 1.3% too few persons |
| lower limits in the coarse list, to allow a lower threshold | the public sets' estimates fell only from 0.20 to 0.17, and historical_50k lost 0.006. Not adopted |

Review found that a survey without an offline site could turn a narrow network coarse again, and that a
repeated plan could get another answer. The change is now final, and the plan records it. Surveys only at
each 25% of growth let that many rows pass unseen, so a coarse network is surveyed at every epoch.

Both lists first took their limits from `expected_people` where that was below 50,000. With 10,000,
rldata10000 then had enough strangers for the narrow list, and F1 0.90. Encoding version 4 fixes that number
at 50,000, and is otherwise version 3.

The narrow list came from a coordinate search over 22 passes on seed 101. It priced the person-count error
with full addresses, postal codes and none, the error on febrl3, and the persons that graph matching identified.

The survey counts persons with a stranger, not pairs, since the variants of one patient with 1,000 records
would dominate pairs. It estimates 0.15, 0.20, 0.09 and 0.18 for febrl3, febrl4, rldata10000 and historical_50k,
1.1 for pseudopeople, and over 2 for the standard population at 17 sites. The threshold of 0.25 is thus
set by the public sets; 0.1 would be safer, and gave febrl3 0.979, febrl4 0.981 and historical_50k 0.825.

The table gives the highest percentage of persons identified over eight sizes from 1,000 to 60,000 persons, with a
list of exactly the patients, on seed 7 (seed 3 for three sites with households). Each row filters the
generator's records and the list alike. A star marks a maximum under the coarse list.

| population | 17 sites | 3 sites | 1 site |
|---|---|---|---|
| standard | 0.11 | 0.13 | 0.21 |
| postal codes only | 0.13 | | |
| one person of each household | 0.54* | 0.43* | 1.15* |
| a random tenth of the persons | 0.15 | 0.74* | 1.40* |
| no addresses | 0.11 | 0.34* | 2.03* |

Few sites do worse, since the extrapolation overestimates less. A register of the whole region would list ten
times as many persons as the fourth row's list does.

## Failures

- Adding the nickname "bobbi" to Barbara took "Bobby" from Robert, since both fold to one spelling.
  Only a second generator showed it. A test now rejects such collisions.
- Transliteration makes each Han character a word, so only half of a given name was used. Joining
  them raised F1 from 0.946 to 0.967 on 88,000 generated Chinese records.
- One `patient_id` in every row gave F1 0.62. The linker's check counted unrelated pairs in a block,
  but sorted neighbours are mostly one person. Sites now drop an identifier with 24 birth years.

## Encoder speed

The profile is flat: table look-ups, name parsing, word splitting and AES take about 10% each.
Looking frequencies up only when a pass needs them, shuffling only the columns in use, and two plain
loops in place of library calls gave the same bytes at 94,000, 82,000 and 84,000 records a core-second,
against 72,000, 75,000 and 72,000, in paired runs on an overloaded machine. They were not timed apart.

A later profile, at 78,000 records a core-second, was as flat: AES with its input 18%, the rest of an
entry 17%, block selection 23% and parsing 26%; within those, fingerprints and name counts are 10% each.
The encoder is about an eighth of the CPU of a load that meets its goal, so it was left at that.
