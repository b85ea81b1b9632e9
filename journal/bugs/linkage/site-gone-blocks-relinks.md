# A site that was gone for good blocked every relink, and queries over all sites

**Found by** the review of the promises.

**How it showed.** A site could not be removed. Without it no key rotation, purge or recovery of lost linkage state ended, and each new
query over all sites was refused.

**Cause.** Every epoch had to contain every published row, and only its site can encode a row again or share its values.

**Fix.** `settings.shuffler.excluded_sites`. A change of that list starts a relink with a new salt. The site's watermark keeps its values and gets the flag
`excluded`, so receipts, deferred batches and acknowledgements are intact if the site returns. The layout has none of its rows, which
the check of the live rows verifies. Queries treat it as a site without batches: they name it under `incomplete`, or are refused if they list it.
The other sites are linked from scratch, so no person is counted twice. A lease holder with an older description keeps the latest epoch's flags.

**Test.** `EpochScheduleTest.relinkPublishesTheOtherSitesWhileASiteIsExcluded` loses all linkers and a site with an acknowledged batch,
excludes it, queries, and includes it again.

**Cost.** A relink for each change. The site's acknowledged batches are in no epoch meanwhile. Linkers can compare the two generations, which
differ by that site's records; this was not measured.
