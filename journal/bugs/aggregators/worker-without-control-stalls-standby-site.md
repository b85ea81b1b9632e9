# A worker without a link to control stopped the ingest of standby sites

**Found by** the independent test of the core under faults.

**Symptom.** After one worker restarted without a link to control, the batches of a site with standby shares stayed `committed`, and no failure was shown. With that worker down they were published at once.

**Cause.** A worker that had not applied the site's standby register answered "pending" without a limit, and the site waits for each pending worker. A worker whose description lacked the site did the same.

**Fix.** The worker waits up to 2 s for the register, and then fails the call, whatever the reason. The site goes on with the operator's other workers, and this one copies the shares later.

**Test.** `AggregatorTest.aWorkerWithoutTheSitesStandbyRegisterFailsInsteadOfPending`.

**Cost.** Each batch of such a site waits 2 s for that worker.
