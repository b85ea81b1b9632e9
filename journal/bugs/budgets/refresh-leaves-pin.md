# `--refresh` left a pinned epoch

**Found by** reading, in the independent test of the clients.

**Symptom.** In a pinned project it paid for a table of another snapshot, without a word.

**Cause.** It always named the newest epoch, which overrides a pin.

**Fix.** It is refused while the pin is not the newest epoch, and the message says how to name that epoch. Returning the pinned result would have been a stale answer to a request for a fresh one.

**Test.** `GatewayClientTest.refreshRefusesToLeaveAPinnedEpoch`.

**Cost.** One more request. A script that refreshes in a pinned project must name the `epoch`.
