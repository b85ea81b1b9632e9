# The first epoch after a restore counted withdrawn records again

**Found by** the independent test of [the restore before the first epoch](restore-publishes-lone-site.md).

**How it showed.** Control's backup preceded the first epoch. One site had since published 500 records and withdrawn 100 under a mix delay, which it then removed.
After the restore it was down, another site sent its first load, and the next epoch could have all 500.

**Cause.** A lone site without consent was exempt from the restore's relink, so an ordinary epoch could take only its acknowledged batches.

**Fix.** The exemption holds only while no epoch can be cut. It ends when another site has an acknowledged or deferred batch, or a plan is recorded.

**Test.** `BacklogTest.firstEpochAfterARestoreHasTheRecoveredBatchesOfALoneSite`.

**Cost.** That first epoch is a relink: it needs the site, and waits neither for further sites nor for the rule for mixes.
