package org.ruvale.engine;

import org.ruvale.mpc.party.PairKeys;

/** The operator's two long-lived keys of all noise. */
public interface NoiseKeySource {
  /** Returns them by the operator's share index, or throws a {@code SessionFailure}. */
  PairKeys getKeys();
}
