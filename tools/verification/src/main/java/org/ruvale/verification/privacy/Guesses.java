package org.ruvale.verification.privacy;

import org.jspecify.annotations.Nullable;

/** The outcome of an attack. Thread-safe. */
interface Guesses {
  /** Returns null where the attack has no guess. */
  @Nullable String guessValue(int record, Field field);

  /** Returns the id of the listed person whom the attack takes a record for, or -1. */
  default int guessPerson(int record) {
    return -1;
  }
}
