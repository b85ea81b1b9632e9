# Clients sent tokens and identifiers to a server with a revoked certificate

**Found by** the independent test of a real network's procedures.

**Symptom.** `ruvale ingest` sent the site's token and its file to a server that presented a revoked replica's certificate.

**Cause.** Only nodes read `revoked_certificates`. Clients checked the chain and the host name.

**Fix.** Each edit of the description signs a standard revocation list with every trusted authority. A profile has it as
`crl.pem`, and the TLS libraries of the Java, Python and R clients check it. A list of serial numbers, as first proposed, would not do: R's curl
does not show the server's certificate before it sends. A description with revocations but no list gives no profile.

A browser cannot be given the list by the console. Its user imports `crl.pem` where the system allows that.

**Tests.** `ResearcherClientsTest.clientsSendNothingToAServerWithARevokedCertificate`, and `NetworkAuthorityTest`.

**Cost.** `network.yaml` has format version 3. A network with revocations runs `network upgrade` once.
