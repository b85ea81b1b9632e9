# A running lease holder recorded the restore floor before the batches had returned

**Found by** the independent test of the operator's tools.

**How it showed.** `restore begin` was repeated while the shufflers ran. A site's recovered batch was then above the floor, so it could be deferred although it had been published.

**Cause.** During the collection control grants no lease, but it accepted the writes of the previous holder, epochs included.

**Fix.** `restore begin` revokes the lease, which fences that holder. Stored entries of earlier formats keep their effect.

**Test.** `RestoreStateTest.beginFencesARunningLeaseHolder`.

**Cost.** None.
