# Three libraries did more than the code assumed

**Found by.** Reading each library's source beside its callers.

| library | assumption | fact | fix | test |
|---|---|---|---|---|
| gRPC | `RESOURCE_EXHAUSTED` comes from our services: an oversized request to control, or a peer's full disk | gRPC emits it too, for a message above its limit and after `ENHANCE_YOUR_CALM`. A command that control may have applied would have been reported as invalid. No trigger was found | Control refuses with `INVALID_ARGUMENT`, and a client checks the message limit before it sends. A full disk has a trailer | `LeaderConnectionTest`, `ReplicatedStoreTest.transportLimitIsNotAFullDisk` |
| Javalin | a handler of `Exception` receives every exception | its own handler of `HttpResponseException` takes precedence, so a site's 404 and 413 were not problem documents | sites and gateways share `Problem.fromHttpException` | `SiteTest.refusalOfTheHttpServerIsAProblemDocument` |
| Jetty | at the connection limit, only idle connections get the timeout of 5 s | every connection gets it, so an upload that paused for 5 s failed | `ConnectionLimit` exempts the connection of an authenticated upload | `ConnectionLimitTest` |
