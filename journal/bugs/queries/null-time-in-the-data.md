# A time that only the data left null dropped censored persons without a sign

**Found by** the review of the compiler's test for such a `time`.

**Symptom.** With a `time` from a column that is empty for most survivors, survival, incidence, Poisson and Cox results described the others, with no warning.

**Cause.** A single measure moved its conditions into the tabulation's filter, so nothing counted the persons that they removed.

**Fix.** If the cohort does not prove that `time` has a value, two more statistics count the persons without one, by their event. They add to no other statistic, so they cost no epsilon.
`NullTimeSelection` withholds the estimate if the odds of a null time are over 3 times as high without the event, beyond chance and with a material effect. The opposite
case needs a ratio of 50, for the reason in `journal/bugs/queries/null-time-and-late-events.md`. Null times below those limits get a warning, or a study's `missing`; the estimate is then that of the
complete cases, as in R. Withholding at any null time was rejected: it would break queries whose times are missing at random.

**Test.** `ExcludedUnitsTest.timeThatOnlyTheDataLeavesNullIsReported`. It replaces a test that was expected to fail, but had no null time: an empty `end_date` is `start_date`.

**Cost.** A query with a nullable `time` has twice the histogram cells. In a study, its `missing` has the noise of three statistics instead of one.
