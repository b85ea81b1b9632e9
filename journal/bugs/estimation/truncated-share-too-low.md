# `truncated_share` was too low

**Found by** the independent test of the statistics, and the review of the known issues.

**Symptom.** With `cohort: admission_year = 2025` the share was at most 0.13, where half of that year's admissions were past the limit. Persons with over 5K records counted as 5K.

**Cause.** Each unit carried its person's excess, and `cohort` removed the units of the very persons who had one. The excess was capped.

**Fix.** With `select: all`, the tabulation's filter keeps only the conditions that are equal for all units of a person; the measures apply the others. The
share counts the records that meet the cohort's conditions on the index record, since the share of all records can be far lower. Persons with over 4K records
add to rows of their own, with a cap of 256K, and the interval is open if many may be past that. The share has two digits, as more gave the number of units.

**Test.** `TruncatedShareTest`.

**Cost.** No epsilon. The share's interval is wider, so small cohorts get the warning "up to" more often. A query with `select: all` has twice the histogram
cells if its cohort depends on the index record, and such a condition no longer compacts the cohort.

**Regression.** The independent test of this fix found that, without noise, the interval's upper bound gave the size of a suppressed cohort: 1, 0.98, 0.95 and 0.92
for 1, 3, 6 and 9 persons. The section's threshold counted all units once the cohort's conditions had left the filter. `TruncatedShare` now also requires the qualifying
units to pass a threshold, and otherwise gives 0 to 1 (`SmallCountTest.truncatedShareIsTheSameForAllSizesOfASuppressedCohort`).
