# A site's return from an exclusion depended on two shufflers' clocks

**Found by** the independent test of [the fix for a returning first load](returning-first-load-postpones.md), by reading.

**How it showed.** In a test of `Backlog`, a first load that was acknowledged before the exclusion got no relink if the acknowledging shuffler's clock was ahead,
so it would postpone all epochs. With a clock that was behind, a load after the return caused a relink.

**Cause.** The time of the acknowledgement was compared with that of the latest epoch's cut. Different shufflers can set them.

**Fix.** An acknowledgement records the number of the latest epoch, and the numbers are compared. Those of release 0.2.0 have 0, and precede every exclusion.

**Test.** `BacklogTest.returningSiteIsRelinkedOnlyForBatchesAcknowledgedBeforeItsExclusion`.

**Cost.** None.

**Related, and no bug** (by reading). At interval 0, an unfinished plan from before an exclusion can be repeated after the return. It is repeated only if it has every
published batch and the current exclusions. Its `cut_at` is old but true: the epoch has every batch that was acknowledged before it. Later batches follow in the next epoch, at once.
