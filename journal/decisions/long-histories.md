# Long histories and many units

## Problem

Two legal workloads ended workers with `OutOfMemoryError` at 2 GB of heap.

1. `select: all` with `limit: 100` and 24 `last` variables. The circuit of a unit was unrolled 100 times for each of 19 buckets, before admission
   and before the debit, so the query was free.
2. One patient with 40,000 records beside four episode queries. A plane has at least 64 lanes, so that patient filled 65,536 slots of 64 persons.

## Many units

| option | outcome |
|---|---|
| a loop of one program that selects a record and evaluates its unit | not built. It repeats the gates that all units share, and its rounds are `limit` times those of both steps |
| units as further rows of each wire | not built. Every wire would have `limit` times the slots at once |
| **a prologue, and a body that runs once for each unit** | chosen. `RepeatedCircuit` divides one unit's gate graph after equal gates have merged; dividing the wires before would lose that merging in the body |

The prologue still had one tournament for each unit, 7,588 rounds for 100 units of 1,024 slots. A full sorting network would cost 1,800 bits
a slot there whatever the limit, against 35 for each tournament. Keeping only the first rows of each merge makes the cost
about that of the tournaments. The flags that count each person once in a cell compared all pairs of units with gates of their own, and now use rows.

Compilation for the 19 standard buckets, one thread's CPU time and the retained heap:

| query | before | after |
|---|---|---|
| `limit: 100`, one variable | 1.9 s, 62 MB | 0.25 s, 7 MB |
| `limit: 100`, 24 `last` variables with windows | 42 s, 1,176 MB | 0.8 s, 27 MB |

One evaluation of a readmission rate on one dense chunk without cached matrices, as MB that a party sends / rounds:

| slots x persons | limit 10, before | after | limit 100, before | after |
|---|---|---|---|---|
| 2 x 6,400 | 0.20 / 56 | 0.20 / 54 | 0.21 / 59 | 0.21 / 59 |
| 8 x 640 | 0.35 / 305 | 0.31 / 90 | 0.34 / 298 | 0.30 / 83 |
| 64 x 128 | 0.70 / 612 | 0.82 / 142 | 4.3 / 3,542 | 3.0 / 162 |
| 1,024 x 64 | 5.7 / 822 | 6.9 / 213 | 56 / 7,588 | 40 / 341 |

So a limit of 10 sends up to a fifth more for long histories, because the network keeps 16 rows. The network's tie-breaking bits now start
public in each merge, which saves episodes 3 to 5% of their bytes from 64 slots on.

## Large expressions

The gate limit still allowed one unit's circuit to have 400,000 gates, and each bucket compiles its own. Retained heap of one bucket's circuit, at 16 and 1,024 slots:

| query | gates of a unit | MB |
|---|---|---|
| `limit: 100`, 24 `last` variables | 2,049 | 1, 3 |
| 64 sums over windows | 7,743 | 3, 9 |
| 30 maxima of products | 27,744 | 9, 14 |
| 2,400 comparisons with the index record | 54,113 | 6, 14 |
| a cohort of 400 products | 336,882 | 79, 79 |

The last would take 1.5 GB and 35 core-s for 19 buckets, before its admission and for free. A lease's memory now includes an estimate from the plan, and a large program is compiled after the admission.
The first estimate would have refused a study of 256 means at 2 GB of heap: its 110,000 gates are mostly clamps, and retain 7 MB. An operation with a constant now counts a quarter.
Counting the layout's real buckets would be closer, but a researcher could then find their number by bisecting free refusals. Compiling the expressions over variables once for all buckets would
remove most of this memory, and was not built. The estimate omits episodes, whose four definitions retain 10 MB at 1,024 slots and 67 MB at 65,536. It is about a quarter of what 64 sums retain.
The limits of 4 definitions and 64 variables bound both.

One run on a busy machine had 100,000 persons and a patient with 40,000 records, on two triples with 1 GB of heap. Six projects sent, at once, both `limit: 100` queries with windows,
four episode definitions, a Cox model of 31 covariates, 1,000 comparisons and the 400 products. No worker ended. The products were refused within 2 s, and the others were answered, unchecked, in 10 to 101 s.
Another project's 40 counts meanwhile took at most 1.9 s, and mostly 0.2 s. The comparisons waited 93 s for the memory of large leases, which a query of 74 s held: large queries still block each other.

## Few persons in a chunk

| option | outcome |
|---|---|
| a person's slots along the lanes, with segmented scans | not built. Tournaments, windows, sums and the sorting network would each need a second circuit |
| compress only the messages | not built. It leaves the memory, which is what ended the workers |
| **pack the rows of the same programs** | chosen. A row has as many bits as the chunk has live persons, so `RowTerms` become bit ranges |

Broadcasts, reductions and a tournament's even rows are one run for each row. `RunSeries` joins equally spaced runs, and one `compress` or `expand`
then moves as many as fit into a word. Row digests cannot follow bits inside a word, so a packed instruction runs twice, and a known-answer test covers
faults that repeat. The first such test missed the same wrong bit in every call of `addFields`, in 3 of 420 trials, because two steps wrote each word.
With an output that one step writes, 504 faults injected into the packed code gave no wrong output; 4 changed a message's size, and stalled the parties.

One evaluation of one dense chunk, as MB that a party sends; the memory of its planes falls by the same factor:

| slots x persons | query | before | after |
|---|---|---|---|
| 1,024 x 19, as in the standard population | readmission | 0.68 | 0.21 |
| | one episode definition | 18.7 | 5.3 |
| 16,384 x 1 | readmission | 10.9 | 0.17 |
| | one episode definition | 611 | 9.1 |
| | `limit: 100`, with the change above | 887 | 10.2 |
| 65,536 x 1 | four episode definitions | not run | 228 |

The processor time falls far less than the bytes: from 2.0 to 0.6 s a party for the episodes of 16,384 slots, without TLS and with the new checks.
For 19 persons it rose, from 0.09 to 0.24 s in single cold runs, which the 13 MB less on the links only partly repay.

`LongHistoryTest` runs five such queries at once beside a patient with 20,000 records, on workers with 1 GB, and checks them against the oracle.

Left over: slot counts above 64 are powers of two, so up to half of a long history's slots are padding. [Later](record-circuits.md#long-histories), that bound became 512.
