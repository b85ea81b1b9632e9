# The end of a restore's collection expired epochs and pins by a minority's clocks

**Found by** the independent test of control, by reading.

**How it showed.** In a test of control's state, `restore finish` deleted an epoch inside its retention time when its entry was dated two days ahead.

**Cause.** The periodic expiry uses the time that a majority of the clocks has reached. This second caller used the entry's own time.

**Fix.** It uses the entry's [majority time](../budgets/clocks-ahead-reopen-grant-cap.md).

**Test.** `RestoreStateTest.endOfTheCollectionExpiresEpochsByTheMajorityTime`.

**Cost.** None.
