package org.ruvale.control.state;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlBudget;

/** Refusals that leave the state unchanged. */
final class Checks {

  private Checks() {}

  @FormatMethod
  static void checkState(
      boolean condition, ErrorCode code, @FormatString String format, Object... arguments) {
    if (!condition) {
      throw new ControlException(code, String.format(Locale.ROOT, format, arguments));
    }
  }

  @FormatMethod
  static void checkRequest(boolean condition, String format, Object... arguments) {
    checkState(condition, ErrorCode.INVALID_REQUEST, format, arguments);
  }

  static void checkName(String field, String name) {
    checkRequest(
        ProjectClient.NAME.matcher(name).matches(),
        "The %s must have 1 to 128 letters, digits or . _ @ -, and start with a letter or digit",
        field);
  }

  static void checkSize(String field, int byteCount, int maxByteCount) {
    checkRequest(
        byteCount <= maxByteCount,
        "The %s has %d bytes; the limit is %d",
        field,
        byteCount,
        maxByteCount);
  }

  static Budget parseBudget(ControlBudget message) {
    try {
      return Budget.fromMessage(message);
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new ControlException(ErrorCode.INVALID_REQUEST, "Invalid budget: " + e.getMessage());
    }
  }
}
