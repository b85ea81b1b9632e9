package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A table as 3-of-3 XOR shares, which products have before they are reshared. They are not uniform,
 * so they must be masked before they are sent.
 *
 * @param planes the members and each field, row after row. The table's one consumer releases them
 * @param parityRow the XOR of all rows of {@code planes}, computed independently of them
 */
public record AdditiveTable(
    int wordCount, List<Integer> rowCounts, List<long[]> planes, long[] parityRow)
    implements SharedTable {
  @Override
  public List<Integer> listRowCounts() {
    return rowCounts;
  }

  /** Returns the replicated tables, after one round. */
  public static List<PlaneTable> reshareTables(
      Party party, List<AdditiveTable> tables, PlanePool pool) {
    List<PlaneTable> results = tables.stream().map(table -> table.sendPlanes(party, pool)).toList();
    party.flush();
    for (PlaneTable result : results) {
      for (SharedPlane plane : result.listPlanes()) {
        long[] share = plane.getCommonShare(party.getReshareTarget().getOpposite());
        party.receiveRerandomized(share, share.length);
      }
    }
    return results;
  }

  int countPlaneWords(int planeIndex) {
    return rowCounts.get(planeIndex) * wordCount;
  }

  /** Returns zero if the rows match {@link #parityRow}. */
  long computeParityError() {
    long error = RowDigests.digestRow(parityRow, 0, wordCount);
    for (int index = 0; index < planes.size(); index++) {
      for (long digest :
          RowDigests.digestRows(planes.get(index), rowCounts.get(index), wordCount)) {
        error ^= digest;
      }
    }
    return error;
  }

  /** Returns a copy whose planes are from {@code pool}. */
  AdditiveTable copyPlanes(PlanePool pool) {
    List<long[]> copies = new ArrayList<>();
    for (long[] plane : planes) {
      int length = countPlaneWords(copies.size());
      copies.add(pool.allocate(length));
      System.arraycopy(plane, 0, copies.getLast(), 0, length);
    }
    return new AdditiveTable(wordCount, rowCounts, copies, parityRow);
  }

  /** Checks that the planes did not change before they were consumed, and releases them. */
  void releasePlanes(Party party, PlanePool pool) {
    party.getSyndrome().addLocalError(computeParityError());
    planes.forEach(pool::release);
  }

  private PlaneTable sendPlanes(Party party, PlanePool pool) {
    List<SharedPlane> results = new ArrayList<>();
    for (long[] plane : planes) {
      int length = countPlaneWords(results.size());
      results.add(SharedPlane.allocate(length));
      long[] share = results.getLast().getCommonShare(party.getReshareTarget());
      party.sendRerandomized(plane, share, length);
      party
          .getSyndrome()
          .addZeroShare(
              RowDigests.digestRow(plane, 0, length) ^ RowDigests.digestRow(share, 0, length));
    }
    releasePlanes(party, pool);
    return PlaneTable.fromPlanes(wordCount, rowCounts, results);
  }
}
