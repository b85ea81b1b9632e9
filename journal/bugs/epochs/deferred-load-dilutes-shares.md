# A batch that was deferred before the second epoch postponed the other sites' epochs

**Found by** the independent test of the core: after a late first load, two sites with exactly their usual shares were postponed 17 times.

**Cause.** Until an epoch has measured the sites' recent volumes, the usual shares were those of all committed records. Those include deferred
rows, which no mix has, so every other site seemed to exceed its share.

**Fix.** Until then the usual shares are those of the published records. Deferred rows raise their own site's share only as far as the mix has
rows of it. The published shares alone failed `PrivacyEvaluationTest.lateFirstLoadIsNotAttributedWithoutConsent`: the late site's daily files
postponed the second epoch until its whole load counted as a usual volume.

**Test.** `MixPolicyTest.deferredFirstLoadDoesNotDiluteTheOtherSitesShares`.

**Cost.** None.
