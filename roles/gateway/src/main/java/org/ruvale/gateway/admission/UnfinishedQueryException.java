package org.ruvale.gateway.admission;

import org.ruvale.controlclient.QueryId;
import org.ruvale.wire.ControlError;

/** A debited query whose result could not be computed yet. A retry costs nothing. */
public final class UnfinishedQueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final QueryId queryId;
  private final ControlError error;

  UnfinishedQueryException(QueryId queryId, ControlError error) {
    super(error.getMessage());
    this.queryId = queryId;
    this.error = error;
  }

  public QueryId getQueryId() {
    return queryId;
  }

  public ControlError getError() {
    return error;
  }
}
