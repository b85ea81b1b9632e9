# A lagging replica could decline a paid query, or take back an acknowledgement

**Found by.** A review of `ShareAuthorizer` and `Ingester`; not seen on a cluster.

**Symptom.** By reading: a replica that had not yet seen an `--undeny`, or whose description compiled an adopted query to another plan,
ended the query as `site_declined`. A receipt could return from `acknowledged` to `committed`.

**Cause.** Both decided on the cached state of control, and a local difference counted as the site's decision.

**Fix.** A refusal by policy is confirmed by a linearizable read. Another plan is `UNAVAILABLE`, so the other replica is asked. A receipt uses
the newer of the read and the cached state.

**Test.** None makes a replica lag. `OperationsTest` checks that the true refusals remain.

**Cost.** One read of control for each request that the policy refuses.
