# A site's exclusion gave wrong answers at earlier epochs

**Found by** the independent test of the core. After `excluded_sites` took effect, a query at the new epoch and then one at a pinned earlier epoch read the same column. The second had zeros for the excluded site's records, with no warning.

**Cause.** The relink keeps a segment in which only some persons die. Workers do not fetch an excluded site, so its rows in that segment became zeros. The slice cache's key named only the sites that a query leaves out, so the earlier epoch, in which those rows are live, found the same shares and derivations.

**Fix.** The key also has the sites that the epoch excludes. Treating them like a query's omitted sites would be correct too, but would disable derivations for the whole exclusion.

**Test.** `ShareInventoryTest`.

**Cost.** The slice caches refill after an exclusion and after a return. No release has had this bug.
