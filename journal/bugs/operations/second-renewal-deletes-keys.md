# A second renewal deleted the keys of a request that was already sent

**Found by** the independent test of the operator's tools, by reading.

**How it showed.** In a test, `organization renew` ran twice and the authority admitted the first request. `organization install` then failed before it copied the description.

**Cause.** A node had one file for its next key, which each renewal replaced.

**Fix.** A renewal keeps the earlier key under another name, and the installation takes the one that the certificate is for.

**Test.** `NetworkAuthorityTest.installsTheCertificatesOfEitherOfTwoRenewalRequests`.

**Cost.** The key of a request that is never admitted stays in the node's directory.
