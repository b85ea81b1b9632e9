# A table Cox fit of one Boolean was null as "too small"

**Found by** the independent test of the estimates, as a lead.

**Symptom.** Of 20,000 persons, the exposed were followed for at most 600 days and the others for 2,500, with a hazard ratio of 12. With `bins: [0, 3650]`, 95 of 100 paid fits were null.

**Cause.** The exposed have only noise in the late intervals. Their relative risk multiplies it, so a risk set or the information becomes negative, and Newton's method has no solution.

**First fix.** If a Cox table has no fit, `PatternEstimator.omitUnfollowedCells` ends each pattern's follow-up where the noise hides its entrants, and the fit is repeated. The omitted
events count towards the existing limit. A fit that was released before is unchanged.

| design, at epsilon 1 | released, before and after |
|---|---|
| the one above, with `[0, 3650]` | 5%, 55%, but with a median width of 78 times the exact fit's |
| with `[0, 600, 3650]` | 12%, 63% |
| with `[0, 1826]` | 88%, 90% |
| 100 random designs with unequal follow-up, `[0, 3650]` | 68%, 74% |
| the same with `[0, 1826]` | 79%, 80% |

Nothing was tuned. Of the 227 newly released intervals of the random designs, 3 missed the exact fit, which there also adjusts for a weak effect of age. The test compares with R without that covariate.

**Completion.** The noise of the omitted cells had stayed in the exposure of the earlier ones, and a fit that converged with an unstable coefficient was not repeated. With both changed, the first two designs
are released in 100 of 100 runs each, instead of 54 and 60, and none misses. The variance keeps those cells' noise, which bounds the persons that it hides. On 80 new random designs, 1,397 of 1,600 fits are released instead of 1,393, and 12 miss in either case.
With the single bin, the interval is still very wide, and a `note` now says to add edges.

**Test.** `TimeToEventCoverageTest.coxTableIsReleasedIfALevelHasNoFollowUpInLateIntervals`.

**Cost.** A second fit on the gateway, only where the first has failed.
