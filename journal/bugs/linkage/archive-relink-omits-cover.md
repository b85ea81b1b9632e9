# A relink from the archive could show linkers a record's site

**Found by** a second reading of the archive.

**Cause.** That relink keeps the salt, so linkers recognize its new tokens, and it omits withdrawn records. If site A's batch was acknowledged under the cover of B's, and B then
withdrew those records, the new tokens were mostly A's. An ordinary cut mixes the withdrawn records in that case.

**Fix.** `MixPolicy.needsWithdrawnRecords` is the one condition for both. If it holds for all acknowledged batches, or for those after an unfinished epoch, the relink waits for
the sites and takes a new salt.

**Test.** `BacklogTest.archiveIsNotReplayedIfWithdrawalsRemoveAnotherSitesCover`.

**Cost.** In that case no epoch is published until the site that is down returns or is excluded.

**Remaining.** Batches can be acknowledged between a failed relink and its repetition, and linkers can compare the two. Closing that needs a durable record of the first
attempt's watermarks. The relink also does not check the cover of batches that release 0.3.0 acknowledged.
