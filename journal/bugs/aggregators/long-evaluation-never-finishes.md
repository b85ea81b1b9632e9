# An evaluation of over 30 minutes never finished

**Found by** reading the gateway, once a [large fit](large-fit-waits-after-debit.md) could run. It was not run: a fit of 30 covariates took 155 s on 722,000 units, so it takes millions of units.

**Cause.** Every attempt of a debited query was cancelled after 30 minutes, and its rerun started from the first Newton step, until the query was abandoned after 3 days.

**Fix.** The limit doubles with each adoption, up to 32 hours.

**Test.** `ExecutionRequestTest`, which checks only the limit.

**Cost.** An attempt that hangs on live workers is cancelled later if its query has been adopted before.
