package org.ruvale.engine;

import org.ruvale.wire.ControlQuery;

/** The ledger, which a worker consults before it opens any value. */
@FunctionalInterface
public interface DebitSource {
  /** Returns the durable debit of exactly {@code query}, or throws a {@code SessionFailure}. */
  ControlQuery verifyDebit(LoadedQuery query);
}
