# A lagging replica could decline a paid query

**Found by.** A review of `ShareAuthorizer`; not seen on a cluster.

**Symptom.** A replica that had not yet seen an `--undeny`, or whose description compiled an adopted query to another plan,
ended the query as `site_declined`.

**Cause.** It decided on the cached state of control, and a local difference counted as the site's decision.

**Fix.** A refusal by policy is confirmed by a linearizable read. Another plan is `UNAVAILABLE`, so the other replica is asked.

**Tests.** `OperationsTest.replicaThatMissedTheEndOfADenialServesTheQuery` and `replicaWithAnotherDescriptionIsUnavailableAndDeclinesNothing`.

**Cost.** One read of control for each request that the policy refuses.

The same review suspected that a receipt could return from `acknowledged` to `committed`. It cannot: the receipt's linearizable read
also advances the cached state.
