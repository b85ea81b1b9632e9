# After an encoder change, the relink that takes a postponed batch failed again and again

**Found by** the independent test of the core: with a committed batch at each site, 18 relinks started in 50 s and no epoch followed.

**Cause.** During the [first relink](encoder-change-deadlock.md), the lease holder pulls committed batches under the old key. Each refusal excludes
its site for 5 s. The second relink begins by counting collisions, which failed at once for an excluded site. Its failure
started the first relink again, and with it the exclusions.

**Fix.** Counting collisions needs no key, and is now refused only for a site without a live replica.

**Test.** `SiteExclusionTest`.

**Cost.** A small network's epoch spends up to 2 s on a live site whose calls fail.
