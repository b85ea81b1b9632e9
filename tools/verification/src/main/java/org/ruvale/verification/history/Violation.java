package org.ruvale.verification.history;

import com.google.errorprone.annotations.FormatMethod;

/** One way in which a history breaks a promise. */
record Violation(Promise promise, String message) {
  enum Promise {
    /** A result is the complete answer at the one epoch that it names. */
    RESULTS,
    /** An acknowledged batch is in every later epoch, whole and once. */
    BATCHES,
    /** No cell is below the minimum, no budget is exceeded, and a retry is identical and free. */
    DISCLOSURE,
    /** No node sees values that its role must not see. */
    SEPARATION,
    /** Refusals are the documented ones, and the network serves again once faults end. */
    RECOVERY,
    /** The outage of one organization stops only what is documented. */
    AVAILABILITY;

    @FormatMethod
    Violation createViolation(String format, Object... arguments) {
      return new Violation(this, format.formatted(arguments));
    }
  }
}
