# Linking long histories

## Problem

With 50 to 500 records a person, linkers took 11 times the CPU for each row of the standard population. Each chunk had 4,096 seeds in shuffled order, so all
chunks in flight searched the same persons. The quality sample searched the whole component of every seed, only to find that the seed was not its lowest serial.
And each of a patient's ten oversized blocks read the same encodings again, in a round trip of its own.

## Options

| option | why not, or why |
|---|---|
| a site sends each distinct identity of a patient once | Scores use the clusters' record counts, so persons would change. The shuffler would need to know which rows are equal, and a withdrawal could remove the only encoding of other rows |
| an index entry for the whole encoding | It changes the shard format and adds a tenth to the index. Reading is only a fifth of the remaining cost |
| the sample skips the components that it has found, whatever their size | The shuffler would learn which persons nearly match |
| **the linker drops identical encodings after reading them** | Chosen. It sees them already, and clusters stay exactly the same, so stored networks need no relink |

## Changes

- **Chunks follow their records.** Each worker starts with 64 seeds, and scales the next chunk to 16,384 records. The minimum stays, since a response to few seeds would show the shuffler a component.
- **The search expands one of the live records with an encoding**, and reads the members of all new blocks of under 4,096 records in one batch.
- **Clustering compares two of them.** Identical entries were always compared with the first of them only, so the third record has the edges of the second.
- **The sample drops a seed** that is a candidate for the previous record of its patient number, for one lookup and two reads. A first version required identical entries,
  which proves an edge. It was enough for 1% of typos, but the EHR population retypes 10% of its records, and its sample still took 181 core-s.
- **A batch of index lookups advances in steps**, without branches, so that their cache misses overlap. In six indexes of 6M entries a lookup took 302 to 327 ns, against 504 to 648
  (three alternating runs). A second counting pass in the index's sort gained nothing, and was dropped.

## Results

Three linkers with ten workers each and three shufflers in one JVM, without TLS; the process's core-s, of which the compiler took 35 to 45 in each run.
The dense population is 5,000 persons with 50 to 500 records and 1% of typos (975,000 rows); the EHR one 5,000 (`generate --profile ehr`, 993,000 rows); the standard one has 978,000 rows. The sample takes every eighth serial.
One run each, and two where two are given, on 32 cores at a load of 100 to 160. Digests of all clusters and of the statistics were equal before and after.

| | link, core-s | records clustered | sample, core-s | 0.6% of new rows, core-s |
|---|---|---|---|---|
| dense, before | 523 | 19.0M | 461 | 26 |
| dense, after, but for the lookups and the sample's final rule | 70 | 2.3M | 14 | 26 |
| EHR, with only the chunks and the sample's rule | 200 | 2.5M | 31 | 63 |
| EHR, after | 97 | 2.5M | 15 | 21 |
| standard, before | 97 | 1.79M | 18 | 2.2 |
| standard, after, but for the same two | 66 and 70 | 1.58M | 14 and 19 | 1.8 and 2.0 |
| standard, after | 64 | 1.57M | 12 | 2.3 |

The sites' limits on inlining saved 22 core-s of compilation here, but made the linkers' code 8% slower. That is a loss at full size, so linkers do not have them.

## What remains

- A new visit still reads its person's whole history, and 0.6% of new rows touch 61% of these persons. Scores ignore sizes above 32, so a record that is identical to 32
  live ones could join their person without a search. That needs an operation of the layout that appends to a person, and care where a block passes 128 records.
- Records without a `patient_id`, or with one for each visit, have no identical encodings. They gain only from the chunks and the batched reads.
- With 5,000 persons, 30 chunks of 64 seeds still overlap. That share falls with the number of persons.
