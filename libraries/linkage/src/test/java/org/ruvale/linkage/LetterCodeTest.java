package org.ruvale.linkage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LetterCodeTest {
  @ParameterizedTest
  @CsvSource({"0,0,1", "1,1,1", "2,2,1", "3,3,0.99", "4,4,0.98", "9,4,0.98"})
  void decodesOnlyNearDistances(int distance, int expected, double minShare) {
    var random = new SplittableRandom(distance);
    int trialCount = 5_000;
    long matchCount =
        IntStream.range(0, trialCount)
            .map(_ ->
                random
                    .ints(0, LetterCode.COLUMN_COUNT)
                    .distinct()
                    .limit(distance)
                    .map(LetterCode::getColumn)
                    .reduce(0, (left, right) -> left ^ right))
            .filter(syndrome -> LetterCode.decodeDistance(syndrome) == expected)
            .count();
    assertThat((double) matchCount / trialCount).isGreaterThanOrEqualTo(minShare);
  }
}
