# A new replica removed its site's standby shares

**Found by.** The independent test of the operator's tools.

**Symptom.** After a replica from `node init` started, the workers deleted the site's shares.

**Cause.** An absent `standby_shares` counted as `false`, and the replica that starts last decides.

**Fix.** With an absent setting, a replica removes the shares only once every peer answers that it has not opted in either. So removing
the setting everywhere still opts out, and `false` does so at once. The replica does not adopt control's register, as only a site's own
configuration may make it serve all columns.

**Test.** `RestoreTest.newReplicaWithDefaultSettingsKeepsTheStandbyShares`, `StandbySharesTest`.

**Cost.** While a peer is down, opting out needs the explicit `false`.
