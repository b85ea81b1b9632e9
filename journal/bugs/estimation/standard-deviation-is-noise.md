# A mean's standard deviation was noise

**Found by** the independent tests of the statistics and of the clients.

**Symptom.** For 470 persons it was 0 to 22, where 14.2 is right. Beside a null mean it described the clamped values.

**Cause.** It has no interval, and nothing tested its noise or its clamping.

**Fix.** It is null, with a `note`, if the variance is under 8 standard deviations of its noise, or clamping may have removed half of it. Tables list the column `note`
whenever the query can have one; it used to depend on the data. A first limit of 4 deviations let noise alone through, as 26.7 for 14.2.

**Test.** `EstimatorTest.standardDeviationIsNullWhereNoiseHidesIt`, `ResultTableTest`.

**Cost.** Small cohorts with wide bounds get no standard deviation.
