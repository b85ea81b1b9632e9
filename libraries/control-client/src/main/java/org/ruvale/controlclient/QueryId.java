package org.ruvale.controlclient;

import org.ruvale.wire.ControlQuery;

/** The key of a ledger entry, from {@link ControlDigests#computeQueryId} or from a request. */
public record QueryId(String text) {
  public static QueryId fromQuery(ControlQuery query) {
    return new QueryId(query.getId());
  }

  @Override
  public String toString() {
    return text;
  }
}
