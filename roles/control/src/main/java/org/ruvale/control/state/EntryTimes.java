package org.ruvale.control.state;

import java.time.Duration;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlLogEntry;

/**
 * The two times of a log entry. With a minority of wrong clocks, {@code time_millis} is never too
 * early, so it starts a period. The majority time is never too late, so it ends one.
 */
final class EntryTimes {
  /** Bounds how much a wrong clock lengthens a pin or a grant's period. */
  private static final Duration MAX_DIFFERENCE = Duration.ofHours(1);

  private EntryTimes() {}

  /** Entries of earlier releases have only {@code time_millis}. */
  static long getMajorityTimeMillis(ControlLogEntry entry) {
    return entry.hasMajorityTimeMillis() ? entry.getMajorityTimeMillis() : entry.getTimeMillis();
  }

  /** Refuses to start a period at a time that can be far ahead of the correct one. */
  static void checkClocksAgree(ControlLogEntry entry) {
    Checks.checkState(
        entry.getTimeMillis() - getMajorityTimeMillis(entry) <= MAX_DIFFERENCE.toMillis(),
        ErrorCode.CONFLICT,
        "The clocks of control's members disagree: the time is between %s and %s. Correct the"
            + " clocks, or start the members that are down",
        AuditEntries.formatTime(getMajorityTimeMillis(entry)),
        AuditEntries.formatTime(entry.getTimeMillis()));
  }
}
