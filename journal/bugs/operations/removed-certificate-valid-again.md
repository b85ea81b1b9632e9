# A removed node's certificate became valid again

**Found by** the independent test of a real network's procedures.

**Symptom.** A removed gateway was refused until another node was admitted under its name. It then released queries again.

**Cause.** Membership compares names, and `network remove` revoked nothing.

**Fix.** Each edit revokes all issued certificates of the names that are no node before it or after it. That covers nodes that an earlier release removed.
An administrator may no longer take a node's name, which replaced that node's file in `issued/`, and `organization prepare` skips names in use.

**Test.** `NetworkAuthorityTest.certificatesOfARemovedNodeStayRefusedAfterAnotherGetsItsName`.

**Cost.** A node that is admitted again must install its new certificate.
