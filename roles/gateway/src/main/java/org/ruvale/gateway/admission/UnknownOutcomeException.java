package org.ruvale.gateway.admission;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.QueryId;
import org.ruvale.wire.ControlError;

/**
 * A failure after which a query may be open in the ledger, so that a gateway may still debit it.
 */
public final class UnknownOutcomeException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final ControlError error;
  private final @Nullable QueryId queryId;

  public UnknownOutcomeException(ControlError error, @Nullable QueryId queryId) {
    super(error.getMessage());
    this.error = error;
    this.queryId = queryId;
  }

  public ControlError getError() {
    return error;
  }

  public Optional<QueryId> findQueryId() {
    return Optional.ofNullable(queryId);
  }
}
