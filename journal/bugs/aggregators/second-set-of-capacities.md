# One debit could open two sets of capacities

**Found by** the review of the known issues.

**Symptom.** If `batch_slot_count` changed while a debited query was open, its rerun had other chunks with other paddings. The aggregators saw the cohort's size twice for one share of epsilon.

**Cause.** The debit bound the plan and the epoch, but not the chunks.

**Fix.** The ledger entry has the admission's `batch_slot_count`. Each worker reads it with the debit, and with another value opens nothing and evaluates all persons. The answer is the same.

**Test.** `CompactionRoutesTest`.

**Cost.** Queries are not compacted between a change of that setting and the workers' restart. An entry of 0.2.0 has no value, and is compacted as before.
