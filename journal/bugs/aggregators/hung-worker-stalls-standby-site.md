# A worker with a hung disk stopped the epochs of a standby site

**Found by** the independent test of the core under faults.

**Symptom.** With one worker's file system frozen, no batch of a site with standby shares was published, although the operator's other worker had stored it. Every node was ready.

**Cause.** The site waits for each worker that answers "pending", and that one did so for ever. Only shufflers and linkers probed their disks.

**Fix.** Every node probes its disk. A worker whose probe hangs refuses standby shares and queries, like one that is down.

**Test.** `OperationsTest.nodeOfEveryRoleReportsADiskThatHangs`.

**Cost.** One synchronous write of a byte every 2 s on each node. The batch waits about 30 s.
