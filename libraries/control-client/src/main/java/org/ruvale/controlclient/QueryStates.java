package org.ruvale.controlclient;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_ENDED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import org.ruvale.wire.ControlQuery;

/** Predicates on a query's ledger state. */
public final class QueryStates {
  private QueryStates() {}

  /** Returns whether {@code query} is admitted and has neither a result nor a refusal. */
  public static boolean isOpen(ControlQuery query) {
    return query.getState() == CONTROL_QUERY_RESERVED || query.getState() == CONTROL_QUERY_DEBITED;
  }

  /**
   * Returns when {@code query} got its position in the history. No earlier entry was submitted
   * later.
   */
  public static long getHistoryTimeMillis(ControlQuery query) {
    return Math.max(query.getSubmittedAtMillis(), query.getRecoveredAtMillis());
  }

  public static boolean isDebited(ControlQuery query) {
    return query.getState() == CONTROL_QUERY_DEBITED
        || query.getState() == CONTROL_QUERY_RELEASED
        || query.getState() == CONTROL_QUERY_ENDED;
  }
}
