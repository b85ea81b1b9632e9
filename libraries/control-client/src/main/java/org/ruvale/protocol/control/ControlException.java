package org.ruvale.protocol.control;

import java.util.List;
import org.ruvale.protocol.error.ErrorCode;
import org.ruvale.protocol.wire.ControlError;

/**
 * A refusal by control. Only {@link ErrorCode#CONTROL_UNAVAILABLE} leaves the outcome of a command
 * unknown.
 */
public final class ControlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ControlError error;

  public ControlException(ControlError error) {
    super(error.getMessage());
    this.error = error;
  }

  public ControlException(ErrorCode code, String message) {
    this(code, message, List.of());
  }

  public ControlException(ErrorCode code, String message, List<String> sites) {
    this(code.createError(message, sites));
  }

  public ErrorCode getCode() {
    return ErrorCode.fromError(error);
  }

  public boolean hasCode(ErrorCode code) {
    return code.matchesError(error);
  }

  public ControlError getError() {
    return error;
  }
}
