# Shards overlapped while a new network description was installed

**Found by** the independent tests of the workers and of the operator's tools.

**Symptom.** After `network remove` of a worker, with some hosts on the new description and some on the old one, a count
was 13,902 or 27,701 for 19,986 persons. It was debited and stored. If one operator installed first, every sharded
attempt failed instead.

**Cause.** Each worker took the number of triples and their positions from its own description. The digest that
workers compare covered neither.

**Fix.** The request has both, and workers use nothing else. Shard 0 also checks that the chunks of all shards, evaluated or
reused, cover the layout exactly once, before it releases anything. A worker that does not know one of a request's
workers now names that one, so the rerun avoids the unknown worker and not the one that refused.

The other values that workers take from their own description are the plan and the positions of excluded sites. Both are in the digest.

**Tests.** `ShardedWorkersTest` removes and adds a worker in eight orders of installation. `ChunkCoverageTest`, and
`AggregatorTest.outputDoesNotDependOnTheGatewaysTripleCount`.

**Cost.** One bit for each chunk between shards. The protocol version rises.
