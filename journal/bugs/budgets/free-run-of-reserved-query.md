# "Run for free" was offered for a query that nobody had paid

**Found by** a review of [the first fix of that button](free-run-debited.md).

**Symptom.** While another member's query waited for a site, the console called it "already paid for". If it was refused before the click, the click paid.

**Cause.** The dry run's `free` is also true for a reservation, which a refusal refunds.

**Fix.** The dry run has `debited`, which never becomes false again, and the console uses that.

**Tests.** `ConsoleTest.offersNoFreeRunOfAQueryThatIsOnlyReserved`, and the dry runs in `GatewayApiTest.lateCopiesNeitherRestartACancelledQueryNorCancelARestartedOne`.

**Cost.** None.
