# A restored authority certified a revoked key again

**Found by** the independent test of control and the certificate commands.

**How it showed.** The authority's backup was older than an administrator's admission and revocation. After the restore, with the newest description, `network admit` accepted that administrator's request.

**Cause.** The description lists serial numbers, which were random. Only the certificates in `issued/` mapped them to keys, and the backup lacked those.

**Fix.** A serial number starts with 80 bits of the SHA-256 hash of its key, before 72 random bits. `network admit` refuses a key whose prefix a revoked serial number has.
Refusing all admissions while `issued/` lacks a revoked certificate was rejected: if that file is lost for good, no member could renew.

**Test.** `NetworkAuthorityTest.backupFromBeforeAnAdmissionDoesNotCertifyTheRevokedKey`.

**Cost.** New serial numbers have 20 bytes instead of 16. The description's format is unchanged.

**Still open** for a key whose revoked certificates are all from 0.2.0 or earlier: nothing in the description identifies it, so the remedy is to copy back `issued/`.
`backupFromBeforeAnAdmissionByAnEarlierReleaseDoesNotCertifyTheRevokedKey` is expected to fail.
