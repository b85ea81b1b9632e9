package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;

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

  /** Returns the digests of all rows, and checks them against {@link #parityRow}. */
  long[] digestAndCheckRows(Syndrome syndrome) {
    long[] digests =
        IntStream.range(0, planes.size())
            .mapToObj(i -> RowDigests.digestRows(planes.get(i), rowCounts.get(i), wordCount))
            .flatMapToLong(Arrays::stream)
            .toArray();
    long parityDigest = RowDigests.digestRow(parityRow, 0, wordCount);
    syndrome.addLocalError(Arrays.stream(digests).reduce(parityDigest, (x, y) -> x ^ y));
    return digests;
  }

  private PlaneTable sendPlanes(Party party, PlanePool pool) {
    long[] digests = digestAndCheckRows(party.getSyndrome());
    List<SharedPlane> results = new ArrayList<>();
    int row = 0;
    for (long[] plane : planes) {
      int rowCount = rowCounts.get(results.size());
      results.add(SharedPlane.allocate(rowCount * wordCount));
      long[] share = results.getLast().getCommonShare(party.getReshareTarget());
      party.sendRerandomized(plane, share, share.length);
      pool.release(plane);
      for (long digest : RowDigests.digestRows(share, rowCount, wordCount)) {
        party.getSyndrome().addZeroShare(digest ^ digests[row++]);
      }
    }
    return PlaneTable.fromPlanes(wordCount, rowCounts, results);
  }
}
