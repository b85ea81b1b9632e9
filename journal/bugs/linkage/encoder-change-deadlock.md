# A change of the linkage settings deadlocked with a postponed epoch

**Found by** the independent tests of the write path and of the operator's tools: after the documented restart and key
rotation, nothing was acknowledged or published.

**Cause.** The finished relink waited for the postponed epoch. That waited for other sites' batches under the published
key, which the sites refused.

**Fix.** If a relink under another encoder has finished and acknowledged batches still wait, a second one takes them.
Comparing the encoder ids alone would be simpler, but one misconfigured site that rotates the key would then stop
everybody's epochs. A finished relink proves that every site with rows has changed.

**Test.** `EpochScheduleTest.relinkAfterAnEncoderChangeTakesAPostponedBatch`.

**Cost.** A second relink in that case, and the waiting batches enter it outside the rule for mixes.
