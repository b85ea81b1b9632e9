package org.ruvale.protocol.error;

import java.util.List;
import org.ruvale.protocol.wire.ControlError;

/** This node's refusal of a client's request. The message is sent to the client. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ControlError error;

  public RefusedException(ErrorCode code, String message) {
    this(code, message, List.of());
  }

  public RefusedException(ErrorCode code, String message, List<String> sites) {
    super(message);
    error = code.createError(message, sites);
  }

  public ControlError getError() {
    return error;
  }
}
