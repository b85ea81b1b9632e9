# One person could move a result's `linkage` and `freshness`

**Found by** the review of the known issues.

**Symptom.** `linkage` was shown from 1,000 records. One person has up to 276 sampled pairs, which moves it by several rounding steps there.

**Cause.** The estimates have no noise, and are outside the privacy budget.

**Fix.** A result's `linkage` is always null, also at a stored epoch that has estimates. A first fix showed it from 300,000 records, where one person moves
it by under a tenth of a random rounding step. That is a delta of 0.1, and no guarantee. Laplace noise has no scale to take:
one record can change the fitted model, and with it every pair's weight. Averaging over disjoint samples has the same dependence.

**Test.** `ResultDocumentsTest.withholdsTheLinkageEstimatesOfAnEpoch`, `GovernanceTest.onlyOperatorsSeeTheLinkageEstimates`.

**Cost.** Researchers get no estimates and no warning about the person count. Operators still get both, and the alarm.

## Still open: `freshness`

One person moves it only as the sole content of a batch. But an acknowledged batch must appear in the next epoch, and each result must name its epoch,
so that batch already shows in the epoch's number. A site whose batch is missing must be named too, or the result is silently partial.
A threshold on a batch's rows only moves the step that one person causes. Removing `last_batch_at` would hide the site from a result, but
not from `/v1/status`, and researchers would no longer see that a site stopped sending months ago. It stays, and
`ResultDocumentsTest.freshnessDoesNotShowABatchOfOnePerson` is expected to fail.
