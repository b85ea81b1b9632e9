# A batch that was deferred before the second epoch postponed the other sites' epochs

**Found by** the independent test of the core: after a late first load, two sites with exactly their usual shares were postponed 17 times.

**Cause.** Until an epoch has measured the sites' recent volumes, the usual shares were those of all committed records. Those include deferred
rows, which no mix has, so every other site seemed to exceed its share.

**Fix.** Until then the usual shares are those of the published records. Deferred rows still raise their own site's limit, as they do later.

**Test.** `MixPolicyTest.deferredFirstLoadDoesNotDiluteTheOtherSitesShares`.

**Cost.** A late site's own daily batches start at 3/4 of its share, as they do when it joins after the second epoch.
