package org.ruvale.mpc.compact;

import java.util.List;

/** One party's shares of a table with {@code 64 * wordCount} lanes, of which some are members. */
public sealed interface SharedTable permits AdditiveTable, PlaneTable {
  int wordCount();

  /** Returns the bits of a lane: 1 for its membership, and then those of each field. */
  List<Integer> listRowCounts();
}
