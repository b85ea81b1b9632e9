# Retiring the old authority locked out administrators who had not renewed

**Found by** the independent test of the operator's tools, by reading.

**How it showed.** `network retire-authority` succeeded while an administrator had only a certificate of the old authority, which nodes then refuse.

**Cause.** It checked the nodes in the description, which lists no administrator.

**Fix.** It also refuses while an administrator in `issued/` has a valid certificate of the old authority and none of the new one, and names them.

**Test.** `NetworkAuthorityTest.retiresTheOldAuthorityOnlyOnceEachAdministratorIsRenewedOrRevoked`.

**Cost.** The certificate of an administrator who has left must be revoked first.
