package org.ruvale.error;

import java.util.List;
import org.ruvale.wire.ControlError;

/** The refusal of a request. The message is sent to the client. */
public class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ControlError error;

  public RefusedException(ErrorCode code, String message) {
    this(code, message, List.of());
  }

  public RefusedException(ErrorCode code, String message, List<String> sites) {
    this(code.createError(message, sites));
  }

  protected RefusedException(ControlError error) {
    super(error.getMessage());
    this.error = error;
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
