package org.ruvale.mpc.sum;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.sum.ProductSums.Pair;

class SortedSumsTest {
  private static final List<Integer> WIDTHS = List.of(1, 2, 11, 12, 23, 40, 64);
  private static final List<Pair> PRODUCTS =
      List.of(new Pair(4, 4), new Pair(6, 1), new Pair(4, 6));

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
    long[] expected = new long[(WIDTHS.size() + PRODUCTS.size()) * keyCount];
    for (int lane = 0; lane < 64 * wordCount; lane++) {
      int key = (int) Shares.readLane(planes, 0, keyWidth, lane);
      List<Long> values = new ArrayList<>();
      int firstPlane = keyWidth;
      for (int width : WIDTHS) {
        values.add(Shares.readLane(planes, firstPlane, width, lane));
        firstPlane += width;
      }
      PRODUCTS.forEach(pair -> values.add(values.get(pair.left()) * values.get(pair.right())));
      for (int column = 0; column < values.size() && key < keyCount; column++) {
        expected[column * keyCount + key] += values.get(column);
      }
    }
    SortedSums sums = new SortedSums(keyWidth, keyCount, WIDTHS, PRODUCTS);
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

  /** The corrupt positions would be no permutation, which fails with another message once open. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noPositionIsOpenedAfterAFaultInItsShuffle(int keyWidth) {
    long[][] planes = Shares.generatePlanes(new Random(1), keyWidth + 1, 1);
    var sums = new SortedSums(keyWidth, 1, List.of(1), List.of());
    InMemoryNetwork network = new InMemoryNetwork();
    Function<Party, long[]> runSort =
        outer -> {
          int index = outer.getIndex();
          Link link = new CorruptingLink(network.createLink(index), Short.BYTES * (Long.SIZE + 1));
          return LocalReplay.computeSums(
              new Party(index, link, PairKeys.exchangeFresh(link)),
              party ->
                  sums.evaluate(
                      party, 0, Shares.sharePlanes(planes, index, 1), 1, PlanePool.acquire()));
        };

    assertThatThrownBy(() -> network.runParties(runSort))
        .isInstanceOf(CorruptShareException.class)
        .hasMessageContaining("syndrome");
  }

  /** Changes a bit of each received message that has {@code byteCount} bytes. */
  private record CorruptingLink(Link link, int byteCount) implements Link {
    @Override
    public void send(Peer peer, MemorySegment bytes) {
      link.send(peer, bytes);
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      link.receive(peer, bytes);
      if (bytes.byteSize() == byteCount) {
        bytes.set(JAVA_BYTE, 0, (byte) (bytes.get(JAVA_BYTE, 0) + 1));
      }
    }
  }
}
