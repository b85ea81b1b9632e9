# Cox fits missed when one level was censored near a peak of the hazard

**Found by** the independent test of the statistics.

**Symptom.** Both levels had one hazard, with 30% of the persons' events near day 1,460, and the exposed were followed for 1,380 days. The table fit gave a hazard ratio of 0.50 (0.45 to 0.56)
for R's 1.0, and the Newton fit missed as well, with no warning.

**Cause.** Both fits assume a smooth hazard within an interval, so a level that left before the peak was charged with its events. The Newton fit's allowance used the slope between the adjacent intervals, which is 0 at a peak.

**Fix.** `HazardPeaks` finds the share of each interval's events above the trend of the adjacent intervals. Standard errors allow for the case that the interval's censorings precede or follow all of those events.
The table fit uses each pattern's censorings. The Newton fit has only their total, so all its coefficients widen. The factors were chosen on the designs below.

**Test.** `TimeToEventCoverageTest.coxFitCoversIfOneLevelIsCensoredNearAHazardPeak`; 6 of its 7 designs missed before.

**Cost.** No epsilon, and no estimate changes. If an interval has both a peak or a jump and many censorings, intervals are of little use, such as a log ratio of -0.5 (-1.4 to 0.4) in a table and -0.9 (-3.6 to 1.8) in a Newton fit.
An edge at the day of the censorings, or edges around the peak, narrow them. The Cox rows of the accuracy table are unchanged.

**Still open.** In 20 further designs (10,000 persons, peaks from day 20 to 1,750), 18 covered or were null, and two missed:

- A peak in the first interval has no preceding interval to compare with. With the next one as its trend, every steeply falling hazard would count as a peak, so that was not built.
  A Newton fit with a peak on day 20 missed in 6 of 20 runs. With 15% of the persons' events in the first 3 days, a table fit of 100,000 persons gives 0.16 (0.03 to 0.30) for R's -0.04:
  `coxFitCoversIfOneLevelIsCensoredAfterAnInitialPeak` is expected to fail.
- A peak that leaves an interval's mean hazard under 1.5 times the trend, after the margins, is not detected. A table fit with a peak on day 600, an edge on day 589 and censoring on day 530 missed in 18 of 20 runs.
