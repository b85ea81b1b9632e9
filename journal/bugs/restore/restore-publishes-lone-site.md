# A restore before the first epoch published one site alone

**Found by** reading the restore's relink.

**How it showed.** One site had sent its first load, and the first epoch waited for the others. After a restore of control, a relink was due with
that load alone, without the site's consent.

**Cause.** Every recovered batch counted as possibly published.

**Fix.** No first epoch has only one site unless that site has a mix delay, so such batches [wait for another site](first-epoch-below-restore-floor.md). With two or more
sites an epoch may have been published after the backup, and the relink still takes them.

**Test.** `BacklogTest.restoreBeforeTheFirstEpochRelinksOneSiteAloneOnlyWithItsConsent`.

**Cost.** If the site had published alone and then removed its mix delay, its batches wait for other sites, or for its consent again.
