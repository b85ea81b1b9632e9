# A site with a deferred batch was never compared with its digest

**Found by** reading the layout check: a backfill can wait for ever, and a wrong row of its site was published meanwhile.

**Cause.** A batch's `live_row_digest` covers all earlier batches, so it describes no epoch that lacks one of them.

**Fix.** The lease holder asks the site for the digest of its log without the deferred rows. If the site is down and the epoch adds
none of its batches, the rows must equal those of the previous epoch. One case is unchecked until the first epoch after the site's return:
it has a deferred batch, a newly acknowledged one, and no live replica. Waiting would let one site stop all epochs.

**Tests.** `EpochScheduleTest.backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing` flips a bit of such a site's row id.
`LiveRowsTest.digestWithoutSomeBatchesCoversTheLastRowsOfTheOthers`.

**Cost.** Each epoch makes each such site scan its record keys, and read the ids of its corrected records.
