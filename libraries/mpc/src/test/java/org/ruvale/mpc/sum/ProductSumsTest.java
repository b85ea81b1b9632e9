package org.ruvale.mpc.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.InMemoryNetwork;

class ProductSumsTest {
  private static final List<Integer> WIDTHS = List.of(1, 1, 2, 4, 7, 8, 9, 11);

  @ParameterizedTest
  @CsvSource({"0,1,false", "1,31,false", "2,200,false", "0,100,true", "1,2500,false"})
  void sumsEqualPlaintextForRandomAndLargestValues(int dealer, int wordCount, boolean isLargest) {
    int[] firstPlanes = new int[WIDTHS.size() + 1];
    List<ProductSums.Pair> pairs = new ArrayList<>();
    for (int column = 0; column < WIDTHS.size(); column++) {
      firstPlanes[column + 1] = firstPlanes[column] + WIDTHS.get(column);
      for (int other = 0; other <= column; other++) {
        pairs.add(new ProductSums.Pair(other, column));
      }
    }
    long[][] planes = Shares.generatePlanes(new Random(1), firstPlanes[WIDTHS.size()], wordCount);
    if (isLargest) {
      Arrays.stream(planes).forEach(plane -> Arrays.fill(plane, -1));
    }
    long[] expected = new long[pairs.size()];
    for (int lane = 0; lane < 64 * wordCount; lane++) {
      for (int index = 0; index < expected.length; index++) {
        int left = pairs.get(index).left();
        int right = pairs.get(index).right();
        expected[index] +=
            Shares.readLane(planes, firstPlanes[left], WIDTHS.get(left), lane)
                * Shares.readLane(planes, firstPlanes[right], WIDTHS.get(right), lane);
      }
    }
    ProductSums sums = new ProductSums(WIDTHS, pairs);
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party ->
                sums.evaluate(
                    party,
                    dealer,
                    Shares.sharePlanes(planes, party.getIndex(), 1),
                    wordCount,
                    PlanePool.acquire()));
    assertThat(Shares.addShares(shares)).isEqualTo(expected);
  }
}
