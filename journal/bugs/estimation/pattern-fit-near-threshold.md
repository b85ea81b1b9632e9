# A fit to a table of patterns missed near a level's threshold

**Found by** the independent test of the statistics.

**Symptom.** The intercept of a logistic model covered in 24 of 32 released runs.

**Cause.** A coefficient is shown if its levels' noisy events pass a threshold, so near it the shown ones are those that chance has raised.

**Fix.** The standard error grows by the factor 1 + exp(-z²/2), where z is the count's distance from the threshold in standard deviations of sampling and noise.

**Test.** `TimeToEventCoverageTest.logisticIntervalsCoverNearTheThreshold`.

**Cost.** At 1,000 persons of `CoverageTest`, the widest interval grows from 1.07 to 1.8 times R's in the logistic model, and from 1.24 to 2.0 in the Poisson model.
From 5,000 persons nothing changes.
