# A site with a deferred batch was never compared with its digest

**Found by** reading the layout check: a backfill can wait for ever, and a wrong row of its site was published meanwhile.

**Cause.** A batch's `live_row_digest` covers all earlier batches, so it describes no epoch that lacks one of them.

**Fix.** The lease holder asks the site for the digest of its log without the deferred rows. If the site is down and the epoch adds
none of its batches, the rows must equal those of the previous epoch. Otherwise they must equal a digest that the site gave
while it was up: with its last acknowledgement, or for a plan that takes some of its deferred batches. A first version of the fix lacked these two, and
published a wrong row of a down site with a deferred and a newly acknowledged batch.

**Tests.** `EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing` flips a bit of such a site's row id, while it is up and while it is down.
`LiveRowsTest.digestWithoutSomeBatchesCoversTheLastRowsOfTheOthers`.

**Cost.** Each epoch and each acknowledgement makes each such site scan its record keys, and read the ids of its corrected records.
