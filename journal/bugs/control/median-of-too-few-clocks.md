# A minority of wrong clocks expired epochs while other members were down

**Found by** the independent test of [control's median clock](../epochs/clock-expires-epochs.md).

**How it showed.** Two of five members were down, and two followers' clocks were two days ahead for 6 s: all epochs but the latest expired.

**Cause.** The median was that of the members that answered.

**Fix.** The readings give a range for the median of all members, whatever the unread clocks show. Control's time moves only as far as needed to stay
in that range, and starts at its upper end, because an entry that is dated too early expires too early. Expiry uses the lower end.

**Test.** `ControlClockTest.expiresAnEpochOnlyByTheClocksOfAMajorityOfAllMembers`, on five members in one process, and `MedianClockTest`.

**Cost.** With a bare majority up, one clock that is behind delays expiry. One that is ahead at a member's first reading dates entries ahead, so those expire late.

Those entries also [ended a grant's period early](../budgets/clocks-ahead-reopen-grant-cap.md).
