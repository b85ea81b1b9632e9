# Released intervals missed near a threshold

**Found by** the independent test of the statistics.

**Symptom.** 27 of 63 released intervals of a standardized rate covered. Crude rates covered in 90%, and means of rare values missed too.

**Cause.** A count near its threshold is released when chance has raised it. Only rates and incidences allowed for that, and only for the noise, although
sampling selects as much: without noise, an expected count of 5 is released at 11, and then always misses.

**Fix.** `ThresholdSelection` computes the lower bound of the count conditional on its release, for a Poisson count with Laplace noise. Rates, standardized
rates, incidences and means use it. The report proposed to copy the old rule, which left the sampling out.

**Test.** `RandomDesignTest.ratesNearTheThresholdCover`, at release rates from 1% to 100%.

**Cost.** None in epsilon or release rate. Within a few standard deviations of the threshold, the interval reaches down to near 0.
