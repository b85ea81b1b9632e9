# Setting the epoch interval to 0 while a batch waited stopped all ingest

**Found by** three independent tests: of the write path, of the operator's tools, and of the cluster under load. The waiting batch stayed
`acknowledged`, later ones stayed `committed`, and the lease holder wrote up to 20 postponements a second.

**Cause.** A waiting batch kept the planner on the scheduled path, whose rule postponed a lone site. Without a schedule nothing is
acknowledged, so no other site could join the mix, and each attempt was due at once.

**Fix.** With an interval of 0 every site counts as having consented, as it does for new batches. An attempt that fails for missing
ciphertexts is repeated after 5 seconds.

**Test.** `EpochScheduleTest.intervalOfZeroPublishesAWaitingBatch`.

**Cost.** None: an interval of 0 never hid a batch's site.
