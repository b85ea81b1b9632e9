# A skipped site's published batch was deferred again after a restore

**Found by** the independent test of the operator's tools.

**How it showed.** A site had published 3,000 rows under a mix delay, and removed the delay. A restore skipped it. After its late report the batch was deferred,
and control refused every query of that site until it set a mix delay again.

**Cause.** The relink after a restore takes the batches that control had at the end of the collection. Control also requires those of a late report, which the shuffler ignored.

**Fix.** With a schedule, a site's floor includes its batches at the late report. It rises only once no replica of an included site is awaited, since the relink
would wait for that site and hold up all epochs. Control refuses the site's queries meanwhile, as before.

**Test.** `BacklogTest.relinkTakesTheBatchesThatASkippedSiteHadAtItsReport`.

**Cost.** One more relink, which needs all included sites. Control cannot tell which of the batches were published, so the relink also takes a batch that the site's other replica
committed between the restore and that report, deferred or not.
