package org.ruvale.gateway.admission;

import org.ruvale.protocol.wire.ControlError;

/** A debited query whose result could not be computed yet. A retry costs nothing. */
public final class UnfinishedQueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String queryId;
  private final ControlError error;

  UnfinishedQueryException(String queryId, ControlError error) {
    super(error.getMessage());
    this.queryId = queryId;
    this.error = error;
  }

  public String getQueryId() {
    return queryId;
  }

  public ControlError getError() {
    return error;
  }
}
