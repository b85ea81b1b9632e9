package org.ruvale.circuit.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
      var format = new SlotFormat(codeLength, 0, codeLength >= 4 && run % 2 == 0);
      List<String> codes =
          Stream.generate(() -> createCode(random, alphabet, codeLength)).limit(run % 3).toList();
      List<CodeRange> ranges =
          Stream.generate(() -> createRange(random, alphabet))
              .limit(1 + random.nextInt(3))
              .toList();
      List<IntFunction<Bit>> slots = createSlots(codes, 2, format);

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
      var format = new SlotFormat(length, hasSpelling ? length : 0, length >= 4 && run % 2 == 0);
      String code =
          run % 10 == 0 ? "" : createSpelling(random, hasSpelling ? "1Hh.-" : "1H", length);
      List<CodePattern> patterns =
          List.of(
              new CodeLiteral(createSpelling(random, "1Hh.-", 6), random.nextBoolean()),
              new CodeLiteral(createSpelling(random, "1H", 6), false),
              run % 5 == 0 ? createRange(random, "1H") : new CodeLiteral(code + "1", false));
      boolean expected = !code.isEmpty() && patterns.stream().anyMatch(x -> x.matches(code));
      matchCount += expected ? 1 : 0;

      assertThat(
              CodeListCircuit.hasCode(
                  createSlots(code.isEmpty() ? List.of() : List.of(code), 1, format),
                  format,
                  patterns))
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
    IntStream.range(0, new SlotFormat(7, 0, false).getWidth())
        .forEach(_ -> planes.add(Bit.input()));
    List<CodeRange> ranges = Arrays.stream(patterns.split(" ")).map(CodeRange::parse).toList();

    Bit match = CodeListCircuit.hasCode(List.of(planes::get), new SlotFormat(7, 0, false), ranges);

    assertThat(new SharedCircuit(0, planes, List.of(match)).getSentBitsPerLane())
        .isLessThanOrEqualTo(maxSentBits);
  }

  /** A small alphabet gives many rows several codes with one prefix, whose XOR would be 0. */
  @Test
  void markersMatchRepeatedPrefixesOnce() {
    var random = new Random(3);
    var format = new SlotFormat(5, 0, true);
    int repeatedMatchCount = 0;
    for (int run = 0; run < 5_000; run++) {
      List<String> codes =
          Stream.generate(() -> "I" + createCode(random, "01A", 4)).limit(run % 13).toList();
      List<CodeRange> ranges = new ArrayList<>();
      for (int index = 0; index <= run % 2; index++) {
        String stem = "I" + createCode(random, "01A", 2);
        ranges.add(new CodeRange(stem + "0", stem + random.nextInt(2)));
      }
      long matchCount =
          codes.stream().filter(code -> ranges.stream().anyMatch(x -> x.matches(code))).count();
      repeatedMatchCount += matchCount == 2 ? 1 : 0;
      var slots = createSlots(codes, 12, format);

      assertThat(PrefixMarkers.findPrefixes(ranges).orElseThrow().matchSlots(slots, format))
          .as("%s in %s", codes, ranges)
          .isSameAs(Bit.constant(matchCount > 0))
          .isSameAs(CodeListCircuit.hasCode(slots, format, ranges));
    }
    assertThat(repeatedMatchCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "I50, 49",
    "I50-I59, 67",
    "I20 I21 I25, 53",
    "I509, 73",
    "E10 E11 I50, 101",
    "C00-C97, 96",
    "I5022, 264"
  })
  void sendsFewBitsFor24SlotsWithMarkers(String patterns, long maxSentBits) {
    var format = new SlotFormat(7, 0, true);
    List<Bit> planes = Stream.generate(Bit::input).limit(24L * format.getWidth()).toList();
    List<IntFunction<Bit>> slots =
        Lists.partition(planes, format.getWidth()).stream()
            .<IntFunction<Bit>>map(slot -> slot::get)
            .toList();
    List<CodeRange> ranges = Arrays.stream(patterns.split(" ")).map(CodeRange::parse).toList();

    Bit match = CodeListCircuit.hasCode(slots, format, ranges);

    assertThat(new SharedCircuit(0, planes, List.of(match)).getSentBitsPerLane())
        .isLessThanOrEqualTo(maxSentBits);
  }

  private static List<IntFunction<Bit>> createSlots(
      List<String> codes, int slotCount, SlotFormat format) {
    List<String> normalized = codes.stream().map(CodeRange::normalizeCode).toList();
    List<IntFunction<Bit>> slots = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      BitSet planes = new BitSet();
      if (slot < codes.size()) {
        Arrays.stream(format.listSetBits(codes.get(slot))).forEach(planes::set);
        format.forEachMarker(normalized.get(slot), normalized.subList(0, slot), planes::set);
      }
      assertThat(planes.length()).isLessThanOrEqualTo(format.getWidth());
      slots.add(plane -> Bit.constant(planes.get(plane)));
    }
    return slots;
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
