package org.ruvale.mpc.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.party.InMemoryNetwork;

class ExactDivisionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 11, 31, 62})
  void dividesEveryMultipleBelowTheTopBit(int distance) {
    SplittableRandom random = new SplittableRandom(distance);
    long limit = 1L << (63 - distance);
    long[] expected =
        LongStream.concat(
                IntStream.range(0, 300).mapToLong(lane -> new long[] {0, 1, limit - 1}[lane % 3]),
                random.longs(1_000, 0, limit))
            .toArray();
    long[] first = random.longs(expected.length).toArray();
    long[] second = random.longs(expected.length).toArray();
    long[] third =
        IntStream.range(0, expected.length)
            .mapToLong(lane -> (expected[lane] << distance) - first[lane] - second[lane])
            .toArray();
    InMemoryNetwork network = new InMemoryNetwork();

    List<long[]> quotients =
        network.runParties(party ->
            ExactDivision.shiftRight(
                party, List.of(first, second, third).get(party.getIndex()), distance));

    assertThat(
            IntStream.range(0, expected.length)
                .mapToLong(lane -> quotients.stream().mapToLong(x -> x[lane]).sum())
                .toArray())
        .isEqualTo(expected);
    assertThat(network.countRounds(0)).as("with the exchange of keys").isEqualTo(3);
  }
}
