# A gateway whose clock was behind did not resume queries

**Found by** reading the uses of control's times.

**How it showed.** After a gateway's restart, an open query without a waiting client was not resumed until the gateway's clock reached
control's time of its submission or last adoption. A clock that was ahead removed the backoff between adoptions.

**Cause.** `QueryAdopter` compared the gateway's clock with times from control's.

**Fix.** The list of open queries has control's time, and the comparison uses that.

**Test.** `ControlClockTest.gatewayResumesItsQueryWhileItsClockIsBehindControl`.

**Cost.** One field in a response that is not stored.
