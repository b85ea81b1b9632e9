package org.ruvale.mpc.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;

class SortedSumsTest {
  private static final List<Integer> WIDTHS = List.of(1, 2, 11, 12, 23, 40, 64);

  @ParameterizedTest
  @CsvSource({
    "0,1,2,1,false",
    "1,2,4,300,true",
    "2,5,19,7,false",
    "0,10,760,1000,false",
    "1,11,1025,481,false",
    "2,12,4096,192,true",
    "0,12,4096,384,false"
  })
  void sumsEqualPlaintextWithinTheEstimatedTraffic(
      int dealer, int keyWidth, int keyCount, int wordCount, boolean isLargest) {
    int planeCount = keyWidth + WIDTHS.stream().mapToInt(Integer::intValue).sum();
    long[][] planes = Shares.generatePlanes(new Random(1), planeCount, wordCount);
    if (isLargest) {
      Arrays.stream(planes).forEach(plane -> Arrays.fill(plane, -1));
    }
    long[] expected = new long[WIDTHS.size() * keyCount];
    for (int lane = 0; lane < 64 * wordCount; lane++) {
      int key = (int) Shares.readLane(planes, 0, keyWidth, lane);
      for (int column = 0, firstPlane = keyWidth;
          column < WIDTHS.size() && key < keyCount;
          column++) {
        expected[column * keyCount + key] +=
            Shares.readLane(planes, firstPlane, WIDTHS.get(column), lane);
        firstPlane += WIDTHS.get(column);
      }
    }

    SortedSums sums = new SortedSums(keyWidth, keyCount, WIDTHS);
    InMemoryNetwork network = new InMemoryNetwork();
    List<long[]> shares =
        network.runParties(party ->
            sums.evaluate(
                party,
                dealer,
                Shares.sharePlanes(planes, party.getIndex(), 1),
                wordCount,
                PlanePool.acquire()));

    assertThat(Shares.addShares(shares)).isEqualTo(expected);
    long sentBits = 8 * IntStream.range(0, Party.COUNT).mapToLong(network::getSentBytes).sum();
    assertThat(sentBits / Party.COUNT / (64L * wordCount + keyCount))
        .isLessThan(sums.estimateSentBitsPerLane() * 102 / 100);
  }
}
