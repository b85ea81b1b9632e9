package org.ruvale.site.columns;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.CodeSystem;

class CodeColumnTest {
  /** The cases cover rows that span words, both scan kernels, and more than 2^16 distinct codes. */
  @ParameterizedTest
  @CsvSource({"1,1,3,1", "65536,4,3,3", "300,200,4,1", "5000,5,3,40", "65536,6,7,2", "0,1,3,1"})
  void matchesLikeComparisonOfEachCode(
      int rowCount, int maxCodeCount, int codeLength, int rangeCount) {
    Random random = new Random(rowCount);
    List<List<String>> rows =
        Stream.generate(() ->
                Stream.generate(() -> createCode(random, codeLength))
                    .limit(random.nextInt(maxCodeCount + 1))
                    .toList())
            .limit(rowCount)
            .toList();
    CodeColumnBuilder builder = new CodeColumnBuilder(CodeSystem.ANY);
    rows.forEach(codes -> builder.appendCell(String.join("|", codes), Integer.MAX_VALUE));
    CodeColumn column = builder.build();

    for (int round = 0; round < 10; round++) {
      List<CodeRange> ranges =
          Stream.generate(() -> createRange(random)).limit(rangeCount).toList();
      BitSet expectedMatches = new BitSet();
      BitSet expectedPresence = new BitSet();
      for (int row = 0; row < rowCount; row++) {
        List<String> codes = rows.get(row);
        expectedPresence.set(row, !codes.isEmpty());
        expectedMatches.set(
            row, ranges.stream().anyMatch(range -> codes.stream().anyMatch(range::matches)));
      }
      assertThat(BitSet.valueOf(column.matchRows(ranges))).isEqualTo(expectedMatches);
      assertThat(BitSet.valueOf(column.getPresence())).isEqualTo(expectedPresence);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ANY, =1191, 0",
    "ANY, 1191, 0 1",
    "ANY, =66h.., 2",
    "ANY, =66H.., 3",
    "ANY, =66H, ''",
    "ANY, 66H, 2 3 4",
    "READ, ^66h, 2 4",
    "ANY, =4548-4, 5",
    "ANY, =45484, 6",
    "LOINC, =45484, 5 6"
  })
  void matchesSpellingsAsTheSystemDefines(CodeSystem system, String pattern, String expectedRows) {
    CodeColumnBuilder builder = new CodeColumnBuilder(system);
    for (String cell :
        List.of("1191", "1191222", "66h..", "66H..", "66h1.", "4548-4", "45484", "")) {
      builder.appendCell(cell, Integer.MAX_VALUE);
    }
    BitSet rows = BitSet.valueOf(builder.build().matchRows(List.of(CodePattern.parse(pattern))));
    assertThat(rows.stream().mapToObj(String::valueOf).collect(joining(" ")))
        .isEqualTo(expectedRows);
  }

  private static CodeRange createRange(Random random) {
    String first = createCode(random, 3);
    String last = first.charAt(0) + createCode(random, 3).substring(1);
    return new CodeRange(first, first.compareTo(last) < 0 ? last : first);
  }

  private static String createCode(Random random, int maxLength) {
    StringBuilder code = new StringBuilder().append((char) ('A' + random.nextInt(26)));
    for (int length = random.nextInt(maxLength); length > 0; length--) {
      code.append(random.nextInt(10));
    }
    return code.toString();
  }
}
