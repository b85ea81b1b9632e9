# A site that returned with an acknowledged first load postponed all epochs

**Found by** the independent test of [excluded sites](../linkage/site-gone-blocks-relinks.md).

**How it showed.** A site was excluded after its first load was acknowledged, and before it was published. On its return every epoch was
postponed as `mix_singles_out_site`, with the other sites' withdrawals.

**Cause.** Only published rows started the relink of a return, so the load became a required part of an ordinary mix.

**Fix.** Batches that were acknowledged before the excluding epoch also start it. A batch that is acknowledged after the return follows the rule for mixes.

**Test.** `BacklogTest.returningSiteIsRelinkedOnlyForBatchesAcknowledgedBeforeItsExclusion`.

**Cost.** A relink, with the disclosure of any other return: linkers can compare the generations.
