package org.ruvale.controlclient;

import com.google.common.hash.Hashing;

/**
 * An order-independent checksum of a set of a site's rows: the sum of {@link #hashRow} over them,
 * modulo 2^64. A site records that of its live rows with each batch, and a layout must match it. It
 * detects faults, and does not resist an attacker.
 */
public final class LiveRowDigest {
  private LiveRowDigest() {}

  /** Returns the term of one row. It is part of a stored format. */
  public static long hashRow(long rowIndex) {
    return Hashing.farmHashFingerprint64().hashLong(rowIndex).asLong();
  }
}
