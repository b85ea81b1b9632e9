# A control member that returned at another address never became ready

**Found by** the independent test of the operator's tools.

**Symptom.** A member was removed, and later admitted under its name at another port. The leader kept dialling the old one.

**Cause.** Ratis keeps a peer's first address until it stops, so a member restarts it when an address changes. But the member compared only with the descriptions
since its last restart, and Ratis also takes addresses from the configurations in its stored log.

**Fix.** The comparison includes every address that Ratis has given to its transport.

**Tests.** `RecoveryTest.removedMemberReturnsAtAnotherAddressAfterTheOthersHaveRestarted`.

**Cost.** Such a return restarts the Raft servers, which stops control for some seconds.
