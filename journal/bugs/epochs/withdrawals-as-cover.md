# Undisclosed withdrawals let a site's lone corrections into a mix

**Found by** the independent test of the [fix for withdrawals](lone-withdrawal-stays-counted.md): every encoding of such a mix was that site's.

**Cause.** The rule was tested on the mix with the withdrawals that filled it.

**Fix.** It is tested without them. A second independent test found the same with the withdrawals of a site that has a mix delay; those do not count either.

**Test.** `EpochScheduleTest.loneWithdrawalsArePublishedOnScheduleAndReachTheLinkersOnlyWithAMix`.

**Cost.** Corrections wait for other sites' encodings, as additions do.
