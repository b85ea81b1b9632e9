# An epoch that is published with one shuffler up has one copy (open)

**Found by** the review of the known issues. Two pages also disagreed on whether that copy can be recomputed.

**How it shows.** One of two shufflers is down, an epoch is published, and the other's disk is lost before the first returns. No batch is
lost: each is on two site replicas, and a relink publishes the same rows. The epoch itself cannot be queried again, so a query that was
debited at it and not yet answered ends as `epoch_expired`.

**Why it stays.** The fault takes both nodes that may hold a layout or a ciphertext. Waiting for a second copy would stop all
acknowledgements and epochs whenever one of two shufflers is down. Control cannot hold the files, which have hundreds of megabytes, and aggregators hold
only the parts that they have queried. A third shuffler closes the gap without any change: files go to the first two that are live.
[Epochs](../../../docs/design/epochs.md#failures) now says so. `IncrementalLinkageTest.epochOfTheOnlyLiveShufflerHasTwoCopies` is expected to fail.

## Attempt: answer the paid query from the relink

One debit pays for one value. The relink's layout can replace the lost one only if it has the same persons: otherwise the old noise beside another exact
value would show their difference to an aggregator that saw the first attempt, and new noise would be a second release. Of 30 epochs of 150 random
additions, corrections and withdrawals, linked in process:

| case | relinks with the epoch's persons |
|---|---|
| the same rows, and linkers have received all withdrawals | 30 |
| the same rows, and the epoch's withdrawals are undisclosed | 8 |

The relink must also take each batch that was acknowledged since the cut, and then has other rows. Under a schedule that is the usual case. So the substitution would
serve only an idle network, and would need a digest of the persons in each epoch to recognize it. It was not built. Without the old layout, none of 18 layouts with equal
persons had equal files, so the lost files cannot be recomputed either.
