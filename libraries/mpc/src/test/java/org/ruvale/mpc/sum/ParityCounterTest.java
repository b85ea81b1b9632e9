package org.ruvale.mpc.sum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Peer;

class ParityCounterTest {
  @ParameterizedTest
  @CsvSource({
    "1,1",
    "1,129",
    "1,8192",
    "3,31",
    "3,32",
    "5,47",
    "40,1",
    "40,1000",
    "63,3",
    "64,1",
    "64,2",
    "100,33",
    "600,257",
    "2047,4200"
  })
  void countsEqualPlaintextForRandomAndFullPlanes(int maxMask, int wordCount) {
    long[][] planes = Shares.generatePlanes(new Random(wordCount), countPlanes(maxMask), wordCount);
    checkCounts(new InMemoryNetwork(), maxMask, planes);
    Arrays.stream(planes).forEach(plane -> Arrays.fill(plane, -1));
    checkCounts(new InMemoryNetwork(), maxMask, planes);
  }

  @Test
  void manyParitiesCostLessThanABitEach() {
    InMemoryNetwork network = new InMemoryNetwork();
    checkCounts(network, 1023, Shares.generatePlanes(new Random(1), 10, 4096));
    double estimate = ParityCounter.estimateSentBits(createSet(1023));
    assertThat(estimate).isLessThan(400);
    assertThat(network.getSentBytes(1) / (8.0 * 4096)).isCloseTo(estimate, withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"5,NEXT", "5,PREVIOUS", "70,PREVIOUS"})
  void countsInputsOfDifferentLengths(int inputCount, Peer reshareTarget) {
    Random random = new Random(inputCount);
    List<long[][]> planes =
        IntStream.range(0, inputCount)
            .mapToObj(index -> Shares.generatePlanes(random, 1, 1 + index % 5 * index % 7 * 900))
            .toList();
    List<long[]> shares =
        new InMemoryNetwork()
            .runParties(party -> {
              party.setReshareTarget(reshareTarget);
              List<ParityCounter.Input> inputs =
                  planes.stream()
                      .map(x ->
                          new ParityCounter.Input(
                              ParitySet.SINGLE,
                              Shares.sharePlanes(x, party.getIndex(), 1),
                              x[0].length))
                      .toList();
              try (PlanePool pool = PlanePool.acquire()) {
                return Longs.concat(new ParityCounter(party, 0, pool).countLanes(inputs));
              }
            });
    assertThat(Shares.addShares(shares))
        .isEqualTo(planes.stream().mapToLong(x -> BitSet.valueOf(x[0]).cardinality()).toArray());
  }

  @Test
  void rejectsASetThatLacksASubset() {
    assertThatThrownBy(() -> new ParitySet(1, 3)).hasMessageContaining("lacks a subset of 3");
  }

  private static void checkCounts(InMemoryNetwork network, int maxMask, long[][] planes) {
    ParitySet set = createSet(maxMask);
    int wordCount = planes[0].length;
    long[] expected = new long[maxMask];
    long[] parities = new long[maxMask + 1];
    for (int word = 0; word < wordCount; word++) {
      for (int mask = 1; mask <= maxMask; mask++) {
        parities[mask] =
            parities[mask & (mask - 1)] ^ planes[Integer.numberOfTrailingZeros(mask)][word];
        expected[set.getIndex(mask)] += Long.bitCount(parities[mask]);
      }
    }
    List<long[]> shares =
        network.runParties(party -> {
          var input =
              new ParityCounter.Input(
                  set, Shares.sharePlanes(planes, party.getIndex(), 1), wordCount);
          try (PlanePool pool = PlanePool.acquire()) {
            return new ParityCounter(party, maxMask % 3, pool).countLanes(List.of(input))[0];
          }
        });
    assertThat(Shares.addShares(shares)).isEqualTo(expected);
  }

  private static ParitySet createSet(int maxMask) {
    return new ParitySet(IntStream.rangeClosed(1, maxMask).toArray());
  }

  private static int countPlanes(int maxMask) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxMask);
  }
}
