# A worker that lost some of its links made every new query fail

**Found by** the independent check of recorded histories.

**Symptom.** One worker could not reach the sites, the shufflers or control. All 12 uncached queries were refused, some as
`site_unavailable`, although another triple could have answered.

**Cause.** Each attempt uses all triples, and the gateway avoided one only if the failure named its worker. These failures named none.

**Fix.** A worker names itself in each failure of its own. After `SITE_UNAVAILABLE`, the query's next attempt leaves out
the triple of the worker that reported it.

**Test.** `ShardedWorkersTest.answersWithoutAWorkerThatCannotReachOneRole`.

**Cost.** While a site is really down, a waiting query alternates between all triples and fewer, so it can finish on cold caches.
A worker that has lost only the sites costs each uncached query one failed attempt.
