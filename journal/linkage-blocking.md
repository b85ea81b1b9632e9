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
shipped list is the second, edited for what the search did not model. Sites count names themselves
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
Limiting chains in them too cut rldata10000 from 0.956 to 0.864, so they keep that leak.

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
