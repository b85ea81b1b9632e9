# The order of records of one day

**Problem.** A person's slots were ordered by site and row, and the slot decides among equal dates. A correction is a new row, so
correcting a cost made its record the last of its day. In a field case the cohort went from 25 persons to none.

| option | why not |
|---|---|
| a tie-breaker in the circuit's comparison | 16 more bits would double the key of every `first` and `last` |
| the site stores a record's same-day siblings again | shufflers and aggregators would see which records share a date |
| order by the record token | the first choice, until it turned out that a key rotation changes the token's salt |
| order by the record's first row | keeps the order of batches, but a relink forgets replaced rows, and it needs 32 more bits in each ledger entry |

**Decision.** A site sends the high 21 bits of the key that already sorts its batches. They travel in the unused bits of the
row id, so no ledger entry grows and no circuit changes. Records of one batch keep their order. The order no longer depends on batches at all.

**Cost.** One pair in 2 million has equal keys, and is ordered by row. Rows of earlier releases have no key until a relink pulls them again.

**A miss that a review found.** A relink left unchanged persons in their old slots, so the first correction after an upgrade would still have reordered them.
A key rotation, which is a step of the upgrade, now writes every person again. That costs each rotation the layout phase of a first load.
