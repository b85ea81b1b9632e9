# `organization renew` failed after a node's removal

**Found by** the independent test of a real network's procedures.

**Symptom.** The command ended with "the network has no node", and renewed none of the organization's nodes.

**Cause.** A removed node keeps its directory. `install` skipped such directories, and `renew` did not.

**Fix.** It skips them too.

**Test.** `NetworkAuthorityTest.renewsTheRemainingNodesAfterARemoval`.

**Cost.** None.
