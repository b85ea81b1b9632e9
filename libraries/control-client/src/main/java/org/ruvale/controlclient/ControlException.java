package org.ruvale.controlclient;

import java.util.List;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.wire.ControlError;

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
