# Moving control's leader to another address stopped the network

**Found by** the independent test of a real network's procedures.

**Symptom.** The removed leader kept its majority on open links, while clients and its successor refused it. By reading, a member
that returned under its name kept its old address.

**Cause.** Members closed links only for a revoked certificate, and Ratis keeps the first address of each peer.

**Fix.** Members drop the Raft messages of a sender that their description lacks. They restart their Raft server for a removed or
moved member, as for a revoked one.

**Tests.** `RecoveryTest.removedLeaderLosesItsMajorityBeforeItsSuccessorStarts` and `memberReturnsUnderItsNameAtAnotherAddress`.

**Cost.** Each removal stops control for some seconds.
