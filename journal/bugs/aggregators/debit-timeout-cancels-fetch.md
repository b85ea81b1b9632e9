# A query with one cold shard never finished

**Found by** the independent test of the workers.

**Symptom.** After one worker's restart, a query whose fetch took 20 s was refused after 100 s, with all nodes ready.

**Cause.** A shard with cached columns waited 10 s for the debit, which the gateway commits only once all shards have
their inputs. Its timeout cancelled the other shard's fetch, and each rerun began from nothing. The rerun of a debited
query had a like limit of one minute for its fetch.

**Fix.** The gateway sends a heartbeat each second to the workers that wait, and the 10 s count from the last one. So a paused gateway still frees
their memory. An attempt of a debited query has 30 minutes from its start.

The old timeout had also ended a deadlock: two gateways with differently mixed triples could admit shards in opposite orders.
Shards are now admitted in the order of their leaders' names.

**Test.** `GatewayCallTest`.

**Cost.** A shard that waits for a slow one holds its memory for that long.
