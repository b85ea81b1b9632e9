# One wrong clock expired epochs for good

**Found by** the review of the known issues.

**How it showed.** The clock of control's leader was two days ahead for a few seconds, and all epochs but the latest were deleted. Three days
would also end debited queries, and a longer jump removes pins. No batch, debit or stored result depends on a clock.

**Cause.** Each log entry had the leader's system time, and expiry cannot be undone.

**Fix.** Each member reads the others' clocks every second. It uses their median if its own differs by over 2 s, and the monotonic clock between two readings.
It expires nothing before it has read a majority.

**Test.** `MedianClockTest` and `ControlClockTest`. On three real members, libfaketime moved each clock in turn by two days.

**Cost.** One small call a second between each two members. A majority of wrong clocks still decides.
