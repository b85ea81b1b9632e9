# What the linkers' view discloses

## Problem

Block-scoped salts remove global frequencies, but the design had never been tested against graph
matching on the block graph. The target was at most 1.1% of surnames at 42M records, where guessing
the top name gives 0.9%. [The threat model](../../docs/design/threat-model.md) has the current results.

## Graph matching

Published attacks compare features or embeddings of a dense similarity graph. The block graph is
sparse, about one edge a person, so the attack here is a different one:

1. Take the linker's clusters as nodes, and encode a population list under any key for a second graph.
2. Label each edge with what no key changes: which fields are equal, letter distances, frequency classes.
3. Hash the labels along short walks until they carry about log2(persons) bits, and pair the nodes
   with equal hashes. A walk survives an error beside it, unlike a hash of the whole neighborhood.
4. Score each pair by aligning up to 24 nodes around it, and percolate from the best.

It needs no seeds. We expected it to need a giant component, so more than one edge a person. That
was wrong: at 0.24 edges a person it already named 2.3% of the records, because small components are
unique too. Known patients as seeds, which do need a giant component, add little.

| encoding | persons | edges a person | identities, complete list | half of the patients listed |
|---|---|---|---|---|
| first passes, exact letter distances | 500,000 | 0.24 | 2.3% | 0.3% |
| passes chosen by search, limit of 1 stranger | 500,000 | 0.37 | 4.3% | 0.7% |
| the same | 18,000,000 | 1.24 | 22.3% | 3.2% |
| distances hidden in a linear code | 700,000 | 0.44 | 4.0% | not run |
| the same, all limits divided by 3 | 700,000 | 0.25 | 1.5% | not run |
| the same, all limits divided by 10 | 700,000 | 0.15 | 0.5% | not run |
| version 2, with the lower limits for common names below | 1,000,000 | 0.39 | 2.8% | 0.4% |
| the same | 18,000,000 | 0.95 | 11.3% | 1.0% |
| **version 3** | 1,000,000 | 0.04 | 0.05% | 0.01% |
| the same | 18,000,000 | 0.07 | 0.10% | 0.015% |

- Hiding the distances gained little that we could see. The attack was given four more equality bits
  at the same time (prefix, root, sound, tail), and the sizes differ, so its gain alone is not known.
  Together with the lower limits for common names, it halved the figure at 18M persons.
- The slot of an entry as a further label added nothing (3.9% against 4.0%), and was removed.
- The number of edges is the lever. Version 2 kept its limits, to protect the person count, and missed
  the target tenfold. [Version 3](linkage-blocking.md#blocks-that-resist-graph-matching) has a thirteenth
  of the edges; that entry has the trade against quality.
- In version 3, about 0.7% of persons are in components of three or more, and the attack identified nobody
  in a smaller one. That share bounds what a better attack on these edges can gain.
- Two further labels did not help the attack on version 3: equality of house number, street and city
  (0.14% against 0.15%), and each record's number of entries (0.07%, because sites' counts make it noisy).
- The list has no row with a missing field, so the attack does not use the edges of a record that joins
  every bucket. Its neighbours all have one name, which leaves those edges few bits. That is an argument,
  not a measurement.

## Joining passes

At 18M persons, joining equal sketches recovered 1.75% of surnames with no list at all, and 100 known
patients gave 3.4% of given names. At 500,000 persons both found nothing. Each block had under one
expected stranger, but the blocks of several passes chained the bearers of a common name across birth
dates.

Only bearers of a name join its class, so we tuned on the bearers of the top 4 surnames among 18M
persons (1.3M records, seed 1, no `patient_id`). A pass multiplies its expected strangers by
1 + weight x the name's frequency:

| weight, passes | their records in classes of 100 or more | surnames recovered, of 42M | their F1 | their person-count error |
|---|---|---|---|---|
| none | 49% | 1.82% | .9699 | +2.74% |
| **1,000, passes without a birth date** | 0.15% | 0.90% | .9691 | +3.30% |
| 3,000, the same passes | 0 | 0.90% | .9679 | +3.74% |
| 3,000, all passes | 0 | 0.90% | .9676 | +3.96% |
| 10,000, passes without a birth date | 0 | 0.90% | .9667 | +4.08% |

The first attempt spared the passes with an address too. Even at 3,000 it left 17% of the top 12
surnames' records in large classes, so the address passes chain as well.

For the top 2 given names, a weight of 300 cut the large classes from 44% to 2%, for 0.6 points of
their person-count error. We chose 200. Both weights together moved the whole population's
person-count error from 2.01% to 2.14%, and F1 from .9734 to .9729, on a sample of 3.5M records.
At 42M records and on another seed, joining passes then recovered 0.98% of surnames, and known
patients 1.8% of given names: both no more than the frequency classes give.

In the passes of small networks, the same factor cut an unlisted surname's class from 90% to 20% of
its records, but F1 on rldata10000 fell from 0.956 to 0.864. Those passes kept their limits.
Version 3 has so few strangers that it needs neither weight.

## Registries

In a shared mix, the pattern of patient-number blocks inside a cluster is a weak signal. A batch that
is mixed alone gives its site away completely (precision 100% on a real cluster). So real networks have a
[default mix delay](mix-delay.md).

## A wrong first result

The first reader of a cluster's files assumed that sites ingest rows in the order of generation. The
files are shuffled, so every attack was scored against the wrong records and looked harmless. The
test that known patients must lead to their true neighbors caught it, with 41% precision against 99%.
