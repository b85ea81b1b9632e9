# A new replica accepted the replaced token

**Found by.** The independent test of the operator's tools.

**Symptom.** A replica that was added as documented took a withdrawal with the old token, and deleted the site's standby
shares.

**Cause.** Each replica read the token's version only from its own settings, which start empty.

**Fix.** A register, copied like the policy, keeps the highest version. A replica checks tokens only once it is ready.
`organization prepare` gives a new replica the settings of an existing one. An absent `standby_shares` still opts out,
since removing that line must not keep shares at the aggregators.

**Test.** `SiteKeysTest.replacedTokenIsRefusedAndItsSuccessorAccepted`.

**Cost.** The version cannot be lowered. After `node init`, the operator has to copy the other settings.
