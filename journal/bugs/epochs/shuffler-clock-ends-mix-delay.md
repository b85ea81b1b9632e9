# A shuffler's wrong clock ended a mix delay early

**Found by** the independent test of epochs, by reading.

**How it showed.** In a test of `Backlog`, a lease holder whose clock was ahead took a site's mix delay as over. It would have published that site's batch alone,
without its consent. With a clock that was behind, the delay did not end.

**Cause.** The holder compared its own clock with the commit time, which is control's.

**Fix.** Each response to a lease request has control's [majority time](../budgets/clocks-ahead-reopen-grant-cap.md). The shuffler advances it by its monotonic clock,
and only that time ends a mix delay.

**Test.** `BacklogTest.mixDelayEndsByControlsTime`, and `ControlClockTest.minorityOfClocksAheadEndsNoGrantPeriodAndNoMixDelay` for the time that a shuffler receives.

**Cost.** While control members are down, a control clock that is behind can lengthen a positive mix delay.
