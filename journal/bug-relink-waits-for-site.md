# After lost linkage state, one down site stopped all acknowledgements

**Found by** the review of the known issues.

**Cause.** Nothing was acknowledged until the relink was published, and a relink needs every site.

**Fix.** Batches are acknowledged while the relink waits for a site, and it takes them when it starts. `relink_required`
shows the state. Publication still waits. The down site's encodings exist nowhere else, so an epoch could only drop its
records or leave new records unlinked to them, and both give wrong counts.

**Test.** `EpochScheduleTest.batchesAreAcknowledgedWhileARelinkWaitsForASite`.

**Cost.** More batches enter that relink outside the rule for mixes.
