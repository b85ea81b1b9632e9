package org.ruvale.mpc.compact;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A table as replicated shares.
 *
 * @param members one row: the lanes that a compaction keeps
 */
public record PlaneTable(int wordCount, SharedPlane members, List<Field> fields)
    implements SharedTable {
  /** A plane with {@code rowCount} bits for each lane, row after row. */
  public record Field(SharedPlane plane, int rowCount) {}

  /** Returns the table with these {@link #listRowCounts} and {@link #listPlanes}. */
  static PlaneTable fromPlanes(int wordCount, List<Integer> rowCounts, List<SharedPlane> planes) {
    return new PlaneTable(
        wordCount,
        planes.getFirst(),
        IntStream.range(1, planes.size())
            .mapToObj(i -> new Field(planes.get(i), rowCounts.get(i)))
            .toList());
  }

  @Override
  public List<Integer> listRowCounts() {
    return Stream.concat(Stream.of(1), fields.stream().map(Field::rowCount)).toList();
  }

  /** Returns the members, and then each field. */
  public List<SharedPlane> listPlanes() {
    return Stream.concat(Stream.of(members), fields.stream().map(Field::plane)).toList();
  }
}
