# A renewal certified the key of a revoked administrator again

**Found by** the independent test of the operator's tools.

**Symptom.** After `organization renew` and `network admit`, a copy of a revoked administrator's key could create projects again.

**Cause.** Revocation was by serial number, and an administrator's renewal repeats the original request. For the same reason, the certificate from
before a renewal stayed valid when the current one was revoked, and a removed node's old request could be admitted again.

**Fix.** `network revoke` revokes all certificates of the key. `network admit` refuses the key of any revoked certificate or removed node.
`organization renew` omits an administrator whom the installed description revokes. With an outdated description, `network admit` refuses the file and names the member.
A new key in each renewal would not do: it would give the holder of the revoked profile a new certificate.

**Tests.** `NetworkAuthorityTest.keyOfARevokedAdministratorHasNoValidCertificateAndGetsNoNewOne`. `certificatesOfARemovedNodeStayRefusedAfterAnotherGetsItsName` admitted
the removed key again; it now expects the refusal, and makes its other assertions with a new key.

**Cost.** A removed node needs a new key to return. Revoking an administrator's replaced certificate also revokes the current one.

The first reproduction of the readmitted node that shufflers ignored admits a removed node's old request again. That is now refused, so it needs a new key.
