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

class SortedCountsTest {
  /** With {@code commonBit} 0 or -1, all lanes have the first or the last key. */
  @ParameterizedTest
  @CsvSource({
    "0,1,2,1,",
    "1,2,4,700,0",
    "2,5,19,7,",
    "0,12,2584,1000,",
    "1,11,1025,481,",
    "2,12,4096,192,-1",
    "0,12,4096,385,0"
  })
  void countsEqualPlaintextWithinTheEstimatedTraffic(
      int dealer, int keyWidth, int keyCount, int wordCount, Long commonBit) {
    long[][] planes = Shares.generatePlanes(new Random(1), keyWidth, wordCount);
    if (commonBit != null) {
      Arrays.stream(planes).forEach(plane -> Arrays.fill(plane, commonBit));
    }
    long[] expected = new long[1 << keyWidth];
    for (int lane = 0; lane < 64 * wordCount; lane++) {
      expected[(int) Shares.readLane(planes, 0, keyWidth, lane)]++;
    }

    var counts = new SortedCounts(keyWidth, keyCount);
    InMemoryNetwork network = new InMemoryNetwork();
    List<long[]> shares =
        network.runParties(party ->
            counts.evaluate(
                party,
                dealer,
                Shares.sharePlanes(planes, party.getIndex(), 1),
                wordCount,
                PlanePool.acquire()));

    assertThat(Shares.addShares(shares)).isEqualTo(Arrays.copyOf(expected, keyCount));
    long sentBits = 8 * IntStream.range(0, Party.COUNT).mapToLong(network::getSentBytes).sum();
    assertThat(sentBits / Party.COUNT)
        .isLessThan(
            (64L * wordCount + keyCount) * counts.estimateSentBitsPerLane() * 102 / 100 + 4_096);
  }
}
