# A dry run took effect if a parameter could not be decoded

**Found by.** The independent test of control and the gateway.

**Symptom.** `?dry_run=true%`, or an empty `charset=` in `Content-Type`, committed a batch or spent budget.

**Cause.** Javalin decodes the query string with the body's charset, and omits what it cannot decode.

**Fix.** Sites and gateways read parameters only through `QueryParameters`, which decodes UTF-8 strictly and refuses
contradicting repetitions. A policy change and a key rotation refuse any parameter, `dry_run` included.

**Test.** `SiteTest.undecodableOrRepeatedParameterIsRefusedAndCommitsNothing`.

**Cost.** None.
