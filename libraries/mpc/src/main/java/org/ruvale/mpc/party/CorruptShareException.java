package org.ruvale.mpc.party;

/** A share has changed in memory or in transit. Nothing that was computed from it may be used. */
public final class CorruptShareException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptShareException(String message) {
    super(message);
  }
}
