# "Run for free" was debited

**Found by** the independent test of the console.

**Symptom.** A click within 5 s of a new pin paid for the pinned epoch.

**Cause.** The request did not name the epoch of its dry run.

**Fix.** A free run names it.

**Test.** `ConsoleTest.keepsTheEpochOfAFreeRunAndOfAHistoryEntryUnderAPin`.

**Cost.** None.
