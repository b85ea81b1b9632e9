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
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.query.schema.CodeRange;

class CodeListCircuitTest {
  @ParameterizedTest
  @ValueSource(strings = {"0Z", "0569AZ", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"})
  void equalsStringMatching(String alphabet) {
    var random = new Random(1);
    for (int run = 0; run < 10_000; run++) {
      int codeLength = 1 + random.nextInt(6);
      List<String> codes =
          Stream.generate(() -> createCode(random, alphabet, codeLength)).limit(run % 3).toList();
      List<CodeRange> ranges =
          Stream.generate(() -> createRange(random, alphabet))
              .limit(1 + random.nextInt(3))
              .toList();
      List<IntFunction<Bit>> slots =
          IntStream.range(0, 2)
              .mapToObj(slot -> createSlot(slot < codes.size() ? codes.get(slot) : "", codeLength))
              .toList();

      assertThat(CodeListCircuit.hasCode(slots, codeLength, ranges))
          .as("%s in %s", codes, ranges)
          .isSameAs(
              Bit.constant(
                  ranges.stream().anyMatch(range -> codes.stream().anyMatch(range::matches))));
    }
  }

  @ParameterizedTest
  @CsvSource({"I50, 5", "J12-J18, 5", "I20 I21 I25, 5", "I509, 11", "E10 E11 I50, 9"})
  void sendsFewBitsForEachSlot(String patterns, long maxSentBits) {
    List<Bit> planes = new ArrayList<>();
    IntStream.range(0, CodeListCircuit.getSlotWidth(7)).forEach(_ -> planes.add(Bit.input()));
    List<CodeRange> ranges = Arrays.stream(patterns.split(" ")).map(CodeRange::parse).toList();

    Bit match = CodeListCircuit.hasCode(List.of(planes::get), 7, ranges);

    assertThat(new SharedCircuit(0, planes, List.of(match)).getSentBitsPerLane())
        .isLessThanOrEqualTo(maxSentBits);
  }

  private static IntFunction<Bit> createSlot(String code, int codeLength) {
    Bit[] planes = new Bit[CodeListCircuit.getSlotWidth(codeLength)];
    Arrays.fill(planes, Bit.ZERO);
    Arrays.stream(CodeListCircuit.listSetBits(code)).forEach(plane -> planes[plane] = Bit.ONE);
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
