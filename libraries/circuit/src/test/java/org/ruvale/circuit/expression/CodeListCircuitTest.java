package org.ruvale.circuit.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.circuit.expression.CodeListCircuit.SlotFormat;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.query.schema.CodeLiteral;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;

class CodeListCircuitTest {
  @ParameterizedTest
  @ValueSource(strings = {"0Z", "0569AZ", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"})
  void equalsStringMatching(String alphabet) {
    var random = new Random(1);
    for (int run = 0; run < 10_000; run++) {
      int codeLength = 1 + random.nextInt(6);
      var format = new SlotFormat(codeLength, 0);
      List<String> codes =
          Stream.generate(() -> createCode(random, alphabet, codeLength)).limit(run % 3).toList();
      List<CodeRange> ranges =
          Stream.generate(() -> createRange(random, alphabet))
              .limit(1 + random.nextInt(3))
              .toList();
      List<IntFunction<Bit>> slots =
          IntStream.range(0, 2)
              .mapToObj(slot -> createSlot(slot < codes.size() ? codes.get(slot) : "", format))
              .toList();

      assertThat(CodeListCircuit.hasCode(slots, format, ranges))
          .as("%s in %s", codes, ranges)
          .isSameAs(
              Bit.constant(
                  ranges.stream().anyMatch(range -> codes.stream().anyMatch(range::matches))));
    }
  }

  /** Without a spelling, as in the shares of release 0.3.0, a slot has only normalized codes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void literalsEqualStringMatching(boolean hasSpelling) {
    var random = new Random(2);
    int matchCount = 0;
    for (int run = 0; run < 30_000; run++) {
      int length = 1 + random.nextInt(5);
      var format = new SlotFormat(length, hasSpelling ? length : 0);
      String code =
          run % 10 == 0 ? "" : createSpelling(random, hasSpelling ? "1Hh.-" : "1H", length);
      List<CodePattern> patterns =
          List.of(
              new CodeLiteral(createSpelling(random, "1Hh.-", 6), random.nextBoolean()),
              new CodeLiteral(createSpelling(random, "1H", 6), false),
              run % 5 == 0 ? createRange(random, "1H") : new CodeLiteral(code + "1", false));
      boolean expected = !code.isEmpty() && patterns.stream().anyMatch(x -> x.matches(code));
      matchCount += expected ? 1 : 0;

      assertThat(CodeListCircuit.hasCode(List.of(createSlot(code, format)), format, patterns))
          .as("%s in %s", code, patterns)
          .isSameAs(Bit.constant(expected));
    }
    assertThat(matchCount).isBetween(1000, 20_000);
  }

  private static String createSpelling(Random random, String alphabet, int maxLength) {
    return Stream.generate(() -> createCode(random, alphabet, maxLength))
        .filter(code -> !code.matches("[.-]+"))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"I50, 5", "J12-J18, 5", "I20 I21 I25, 5", "I509, 11", "E10 E11 I50, 9"})
  void sendsFewBitsForEachSlot(String patterns, long maxSentBits) {
    List<Bit> planes = new ArrayList<>();
    IntStream.range(0, new SlotFormat(7, 0).getWidth()).forEach(_ -> planes.add(Bit.input()));
    List<CodeRange> ranges = Arrays.stream(patterns.split(" ")).map(CodeRange::parse).toList();

    Bit match = CodeListCircuit.hasCode(List.of(planes::get), new SlotFormat(7, 0), ranges);

    assertThat(new SharedCircuit(0, planes, List.of(match)).getSentBitsPerLane())
        .isLessThanOrEqualTo(maxSentBits);
  }

  private static IntFunction<Bit> createSlot(String code, SlotFormat format) {
    Bit[] planes = new Bit[format.getWidth()];
    Arrays.fill(planes, Bit.ZERO);
    if (!code.isEmpty()) {
      Arrays.stream(CodeListCircuit.listSetBits(code, format))
          .forEach(plane -> planes[plane] = Bit.ONE);
    }
    return plane -> planes[plane];
  }

  private static CodeRange createRange(Random random, String alphabet) {
    List<String> ends =
        Stream.generate(() -> createCode(random, alphabet, 7)).limit(2).sorted().toList();
    String first = ends.getFirst();
    return switch (random.nextInt(3)) {
      case 0 -> new CodeRange(first, first);
      case 1 -> new CodeRange(first, first.substring(0, 1 + random.nextInt(first.length())));
      default -> new CodeRange(first, ends.getLast());
    };
  }

  private static String createCode(Random random, String alphabet, int maxLength) {
    var code = new StringBuilder();
    random
        .ints(1 + random.nextInt(maxLength), 0, alphabet.length())
        .forEach(index -> code.append(alphabet.charAt(index)));
    return code.toString();
  }
}
