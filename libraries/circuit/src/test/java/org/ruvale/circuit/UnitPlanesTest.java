package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ruvale.circuit.tally.UnitPlanes;
import org.ruvale.mpc.party.SharedPlane;

class UnitPlanesTest {
  @Test
  void copiesEachRangeAcrossSources() {
    List<UnitPlanes> sources =
        List.of(createUnits(0, 3), createUnits(3, 3), createUnits(3, 4), createUnits(4, 9));
    for (int from = 0; from < 9; from++) {
      for (int to = from + 1; to <= 9; to++) {
        assertThat(UnitPlanes.copyWords(sources, from, to))
            .usingRecursiveComparison()
            .isEqualTo(createUnits(from, to));
      }
    }
  }

  private static UnitPlanes createUnits(int from, int to) {
    return new UnitPlanes(
        LongStream.of(100, 300)
            .mapToObj(base ->
                new SharedPlane(
                    LongStream.range(base + from, base + to).toArray(),
                    LongStream.range(base + 100 + from, base + 100 + to).toArray()))
            .toList(),
        to - from);
  }
}
