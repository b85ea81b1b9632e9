# Stalled requests without a token blocked a site

**Found by.** The independent test of control and the gateway.

**Symptom.** 250 requests that sent one byte of their body blocked a replica's HTTPS API. Half a request line blocked
`/health`. By reading, a gateway buffered 256 KiB for each connection before it checked the token.

**Cause.** The body of a refused request was drained on one of Jetty's 250 threads. The monitoring server had one thread
and no timeout.

**Fix.** `RequestBodies` drains on a virtual thread. The site's other requests stay on platform threads, so that
encoding tasks cannot starve a client's probes. The gateway authenticates before it reads. Both servers accept 4,096
connections, and then close idle ones after 5 s. The monitoring server has a thread pool and a request timeout.

**Test.** `SiteTest.stalledRequestsWithoutATokenBlockNeitherTheApiNorMonitoring`.

**Cost.** A limit of 4,096 connections for each server. Clients that keep that many active still need a firewall.

The first reproduction starts only control and a site. It now also needs a shuffler, for which a [new site waits](../restore/two-empty-replicas.md).
