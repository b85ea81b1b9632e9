# One person could move a result's `linkage`

**Found by** the review of the known issues.

**Symptom.** `linkage` was shown from 1,000 records. One person has up to 276 sampled pairs, which moves it by several rounding steps there.

**Cause.** The estimates have no noise, and are outside the privacy budget.

**Fix.** An epoch has them only from 300,000 records. If there are as many linked pairs, one person moves them by under a tenth of a random rounding step.
Laplace noise was rejected: the fitted model gives no rigorous sensitivity, and at an epsilon of 0.1 its scale would be a whole step at any size. So this is a
threshold, and no formal guarantee.

**Test.** `QualityMonitorTest.publishesEstimatesOnlyOfManyRecords`, `GovernanceTest.onlyOperatorsSeeTheLinkageEstimatesOfASmallNetwork`.

**Cost.** Researchers of a smaller network get no estimates and no warning about the person count. Operators still get both, and the alarm.
