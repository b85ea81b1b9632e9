# An epoch that is published with one shuffler up has one copy (open)

**Found by** the review of the known issues. Two pages also disagreed on whether that copy can be recomputed.

**How it shows.** One of two shufflers is down, an epoch is published, and the other's disk is lost before the first returns. No batch is
lost: each is on two site replicas, and a relink publishes the same rows. The epoch itself cannot be queried again, so a query that was
debited at it and not yet answered ends as `epoch_expired`.

**Why it stays.** The fault takes both nodes that may hold a layout or a ciphertext. Waiting for a second copy would stop all
acknowledgements and epochs whenever one of two shufflers is down. Control cannot hold the files, which have hundreds of megabytes, and aggregators hold
only the parts that they have queried. A third shuffler closes the gap without any change: files go to the first two that are live.
[Epochs](../docs/epochs.md#failures) now says so. `IncrementalLinkageTest.epochOfTheOnlyLiveShufflerHasTwoCopies` is expected to fail.
