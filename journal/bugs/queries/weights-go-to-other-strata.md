# Standardization weights went to other strata

**Found by** the independent tests of the statistics and of the clients.

**Symptom.** Strata from `aggregate: max` of a category gave a rate of 0.46, and 0.14 with `first`.

**Cause.** `min`, `max`, `LEAST` and `GREATEST` sorted the levels to compare them, and their result kept that order. No document gave the order of the strata.

**Fix.** The result has the declared order again, and the query reference states it.

**Test.** `EstimatorTest.levelsKeepTheDictionarysOrder`.

**Cost.** Such a category's groups and reference level change their order, and weights that followed the alphabet must be reordered.
