package org.ruvale.mpc.compact;

import java.util.List;
import org.ruvale.mpc.party.SharedPlane;

/**
 * One party's shares of a table with {@code 64 * wordCount} lanes.
 *
 * @param members one row: the lanes that a compaction keeps
 */
public record PlaneTable(int wordCount, SharedPlane members, List<Field> fields) {
  /** A plane with {@code rowCount} bits for each lane, row after row. */
  public record Field(SharedPlane plane, int rowCount) {}
}
