# One outdated worker ended a paid query

**Found by** the review of the known issues, in the code; it was not seen on a cluster.

**How it shows.** A debited query fails for good, as `site_declined` or `invalid_query`, although the site allows the project and the query is valid. Only its researcher can start it again. A new query is refused with the same wrong reason.

**Cause.** The gateway takes these two failures of a worker as final, and the worker decided both from its own state:

- It read the site's policy from its watch of control, which can still have a denial that the site has lifted. A site's replica already confirmed its own refusals.
- It compiled the text under its own network description, which can still lack a new site or a higher limit.

**Fix.** A worker confirms a denial with a linearizable read. A text that it cannot compile is a failure of that worker, like another plan or dictionary, so the gateway tries other workers and keeps a debited query open.

**Tests.** `TaskLoaderTest.onlyTheCurrentPolicyDeclinesAProject`, `AggregatorTest.aWorkerThatCannotCompileAnAdmittedQueryDoesNotEndIt`.

**Gateways** had the same defect after `network add-column`: one that adopted a debited query before it had loaded the column ended it with `plan_changed`. It now keeps the query open for a day
if a dictionary digest is unknown to it (`QueryRunnerTest.debitedQueryStaysOpenForADayIfTheGatewayLacksItsColumn`).

**Cost.** One read of control for each declined attempt. While all workers of an operator have the old description, such a query is refused at its timeout, as `aggregator_unavailable` with the worker's reason.
