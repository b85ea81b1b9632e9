# Reordered levels swapped the groups' counts

**Found by** the independent test of the operator's tools.

**Symptom.** The levels of a network's own column were sorted in the description. Gateways and workers restarted before the sites, and results had each count under another level.

**Cause.** A site checks its dictionary against its stored batches only when it starts. Nothing compared the dictionaries of the nodes in one query.
A widened range has the same fault, since it changes a number's offset.

**Fix.** The gateway sends a digest of each column's definition. Workers and sites refuse the query if one differs from their own. Appended columns do not count.

**Test.** `ShardedWorkersTest.releasesNothingWhileNodesDefineAColumnDifferently`.

**Cost.** While the change of an existing column is being installed, new queries are refused.
