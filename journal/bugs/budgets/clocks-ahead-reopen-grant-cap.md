# A minority of clocks that were ahead let grants exceed the period's cap

**Found by** the independent test of [the previous fix of control's clock](../control/median-of-too-few-clocks.md).

**How it showed.** Two of five clocks were two days ahead, one member was down, and the others restarted in turn. Control granted the whole cap again.

**Cause.** A log entry had one time, the highest that the readings allow. That is safe for the start of a period, but the cap also used it for the end.

**Fix.** An entry also has the time that a majority of all clocks has reached, and only that ends a grant's period. A leader that has not read a majority
yet takes no batch, epoch, grant, pin or step of a restore; the client retries. If the two times differ by over an hour, control refuses a pin and a capped grant,
which would otherwise last as much longer as the clock is wrong. Stored entries without the second time keep their effect.

**Test.** `ControlClockTest.minorityOfClocksAheadEndsNoGrantPeriodAndNoMixDelay` and `leaderDatesNoBatchBeforeItHasReadAMajorityOfTheClocks` on five members, `LedgerTest.periodOfAGrantEndsByTheMajorityTime`
and `LedgerTest.startsNoPinAndNoGrantPeriodWhileTheClocksDisagree`.

The earlier expected-to-fail test demanded the correct time from the readings T, T and T + 400 days. No rule can give it: the same readings occur if the
last is correct and the two others are behind, and an entry dated T then expires at once. `MedianClockTest.enclosesTheCorrectTimeWithEveryMinorityOfWrongClocks`
replaces it, and asserts that the two times enclose the correct one.

**Cost.** While members are down and a clock is over an hour off, pins and capped grants can be refused. A member that leads right after its start delays them, and batches and epochs,
by about a second. Each entry has 8 more bytes.
