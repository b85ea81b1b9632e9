package org.ruvale.protocol.control;

import java.util.List;
import org.ruvale.protocol.error.ErrorCode;
import org.ruvale.protocol.error.RefusedException;
import org.ruvale.protocol.wire.ControlError;

/**
 * A refusal by control. Only {@link ErrorCode#CONTROL_UNAVAILABLE} leaves the outcome of a command
 * unknown.
 */
public final class ControlException extends RefusedException {
  private static final long serialVersionUID = 1;

  public ControlException(ControlError error) {
    super(error);
  }

  public ControlException(ErrorCode code, String message) {
    super(code, message);
  }

  public ControlException(ErrorCode code, String message, List<String> sites) {
    super(code, message, sites);
  }
}
