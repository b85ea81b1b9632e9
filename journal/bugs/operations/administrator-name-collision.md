# Two administrators with one name locked out the first

**Found by** the independent test of the operator's tools.

**How it showed.** Two organizations each prepared an administrator `admin`. The first one's next `organization install` replaced its certificate with the other's.

**Cause.** `network admit` overwrote the file of that name, and the installation did not compare it with the private key.

**Fix.** `network admit` refuses the name of another organization's administrator, unless that one is revoked. The installation skips a certificate of another key.

**Test.** `NetworkAuthorityTest.administratorKeepsItsCertificateIfAnotherOrganizationRequestsItsName`.

**Cost.** If two organizations already share a name, the earlier one needs a new name at its next renewal. The refusal gives the steps.
