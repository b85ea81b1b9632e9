# Three libraries did more than the code assumed

**Found by.** Reading each library's source beside its callers.

| library | assumption | fact | fix | test |
|---|---|---|---|---|
| gRPC | `RESOURCE_EXHAUSTED` comes from our services: an oversized request to control, or a peer's full disk | gRPC emits it too, for a message above its limit and after `ENHANCE_YOUR_CALM`. A command that control may have applied would have been reported as invalid. No trigger was found | Control refuses with `INVALID_ARGUMENT`, and a client checks the message limit before it sends. A full disk has a trailer | `LeaderConnectionTest`, `ReplicatedStoreTest.transportLimitIsNotAFullDisk` |
| Javalin | a handler of `Exception` receives every exception | its own handler of `HttpResponseException` takes precedence, so a site's 404 and 413 were not problem documents | sites and gateways share `Problem.fromHttpException` | `SiteTest.refusalOfTheHttpServerIsAProblemDocument` |
| Jetty | at the connection limit, only idle connections get the timeout of 5 s | every connection gets it, so an upload that paused for 5 s failed | `ConnectionLimit` exempts the connection of an authenticated upload | `ConnectionLimitTest` |

Two more were read, and not observed:

| library | fact | decision |
|---|---|---|
| Vector API | A preferred vector can have 2,048 bits, and `Tile` assumed at most 512 | It now uses at most 512. No machine here has wider ones, so no test covers it |
| Netty | `TlsChannel` leaves BoringSSL's memory to the engine's finalizer | Unchanged. Connections are pooled, and nodes collect garbage at least once a minute. Another thread closes a channel while its owner may be in the engine |
