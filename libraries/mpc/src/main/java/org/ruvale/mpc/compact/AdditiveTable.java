package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A table as 3-of-3 XOR shares, which products have before they are reshared. They are not uniform,
 * so they must be masked before they are sent.
 *
 * @param planes the members and each field, row after row. The table's one consumer changes these
 *     arrays, and releases them to their {@link PlanePool}
 */
public record AdditiveTable(int wordCount, List<Integer> rowCounts, List<long[]> planes)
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

  private PlaneTable sendPlanes(Party party, PlanePool pool) {
    List<SharedPlane> results = new ArrayList<>();
    for (long[] plane : planes) {
      int length = countPlaneWords(results.size());
      results.add(SharedPlane.allocate(length));
      party.sendRerandomized(
          plane, results.getLast().getCommonShare(party.getReshareTarget()), length);
      pool.release(plane);
    }
    return PlaneTable.fromPlanes(wordCount, rowCounts, results);
  }
}
