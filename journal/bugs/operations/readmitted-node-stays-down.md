# A node that was removed and admitted again stayed down for the shufflers

**Found by** the independent test of the operator's procedures: after three replicas were replaced in turn, no batch was
published.

**Cause.** Looking up a removed node threw an exception that ended its ping thread, whose last state then stayed.

**Fix.** A node that the description lacks counts as down, and its pings go on.

**Test.** `IncrementalLinkageTest.nodeThatLeavesTheDescriptionIsDownUntilItReturns`.

**Cost.** One idle thread for each removed node, until the shuffler restarts.
