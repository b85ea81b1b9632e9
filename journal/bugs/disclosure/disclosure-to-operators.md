# What operators can still learn (open)

**Found by** the review of the known issues and of the promises. The [threat model](../../../docs/design/threat-model.md) has the figures.

## A linker with a list of the patients identifies some

Measured again with the current encoding: 0.04% of records at 1M persons, and up to 3.1% in a network of one site without street and postal code, where
encoding version 4 gave 2.0%. 18M persons need 46 GB and were not run again, so the README now gives the figure at 1M.

The attack needs only two different persons in one block. Blocks that never hold two are those of exact matching, which loses every record with a typo.
Two attempts lower it without ending it:

| attempt | identities | cost |
|---|---|---|
| narrow blocks in every small network | at most 0.14% instead of 3.1%, at 1,000, 4,000 and 10,000 persons at one site | the public sets: a lower threshold alone took historical_50k from F1 0.87 to 0.825 ([measured](../../decisions/linkage-blocking.md#two-lists-and-a-survey)) |
| blocks for 18M persons at 420,000 | 0.001% instead of 0.03% | [the lost links](../linkage/expected-people-loses-links.md) |

Neither was adopted. With three sites, the first case is at most 0.2%. `PrivacyEvaluationTest.graphMatchingWithACompleteListIdentifiesNobody` is expected to fail.

## A linker guesses a record's site

Missing fields, and the number of a person's records, give up to 4 times guessing for a registry. The linker builds the clusters, so it knows their sizes. It must also tell a
missing field from a different one, or every gap counts as a conflict. `traitsAttributeARegistrysRecordsWithinOneAndAHalfTimesGuessing` is expected to fail.

The bound of 1.5 is for mixes alone. A late first load exceeds it only after its site consents, and [no method hides it](../../../docs/design/threat-model.md#late-first-loads)
within days. For a lone site and a backfill in small files, see [the argument](../epochs/lone-withdrawal-stays-counted.md#still-open-a-lone-sites-additions).

## Those that follow from the design

No change was tried for these.

| disclosure | why it stays |
|---|---|
| Shufflers and aggregators see at which sites a pseudonymous person has records | They must ask each site for that person's shares. Hiding it takes an oblivious join of all records. They see no encoding. |
| Two aggregator operators together read the queried columns | That is the threshold of three-party secret sharing. |
| A gateway reads all queries and results | It compiles and formats them, and they are the released, noised values. The manual no longer lets the linkage operator run one, or control. |
| A gateway names a ticket's columns; standby shares need no query | One operator gets only shares, which are random. Using them takes two operators. |
| A site's invented records fill a cell | No party may see the identifiers that could disprove them. The noise still holds. |
| A withdrawn record is not erased, and earlier epochs count it | The brief promises no erasure, and a withdrawal is in the next epoch like any batch. A result is of exactly one epoch, and a retry must be identical, so a published epoch cannot change. Segments are the site's own log, whose digests confirm each batch. |
