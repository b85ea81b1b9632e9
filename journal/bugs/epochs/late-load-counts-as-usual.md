# A late first load was mixed without consent if the second epoch was late

**Found by** the privacy evaluation of a late first load, under [another change](deferred-load-dilutes-shares.md) that postponed the second epoch:
linkers then guessed the site's records at 7 times its share.

**Cause.** Until the second epoch, a site's records count as the volume of 28 intervals. The limit of a usual batch grows with each interval, so
after 22 it covered all of them, and by then the rule accepts most compositions.

**Fix.** Until the second epoch, that limit is at most half of the site's records.

**Test.** `MixPolicyTest.defersALateFirstLoadHoweverLateTheSecondEpochIs`.

**Cost.** A batch that doubles a site's records before the second epoch is deferred, however late it comes.
