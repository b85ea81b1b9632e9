# Two entries of `xtx` differed by a count below 10

**Found by** the independent test of the researchers' interfaces, at an epsilon of 25 and above.

**Symptom.** Two entries were 12,090 and 12,082.

**Cause.** If a number has one of two adjacent values a and b for nearly all persons, the sum of (x - a)(x - b) counts the others. Only a number with three possible values had that threshold.
Likewise the sum of (x - z - c)² counts the persons for whom two terms do not differ by the constant c.

**Fix.** `MomentCounts` applies the noisy half of a threshold to both sums, for the a, b and c next to the noisy means. As for a study's counts, a sum whose noise has a standard deviation of 10 or more is exempt.

**Test.** `SmallCountTest.momentsAreNullIfTheirDifferenceCountsTheRarePersons`.

**Cost.** No epsilon. With little noise, the moments are also null if there is no exception at all. The coefficients stay.

**Limit.** A few exceptions far from a and b give a large sum, which passes and does not determine their number. Other linear relations, as x = 2z, are not tested: they are the case of
[two means' sums](counts-combine-to-small-count.md), as is a mean with its standard deviation.
