package org.ruvale.circuit.expression;

import static org.ruvale.circuit.expression.SlotFormat.MAX_MARKED_LENGTH;
import static org.ruvale.circuit.expression.SlotFormat.MIN_MARKED_LENGTH;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;

/**
 * Matches prefixes of three or four characters without an OR over the slots. The site marks the
 * first slot of a row with each such prefix, so at most one marked slot matches a prefix. Their XOR
 * is then their OR, and the test of the last character in all slots is one inner product, which
 * communicates one bit.
 */
record PrefixMarkers(SortedSet<String> prefixes) {
  /** The part of a prefix of {@code markedLength} characters that a gate has tested. */
  private record Stem(String text, int markedLength) {}

  /** Returns the prefixes of {@code patterns}, if each varies only in a last, decimal digit. */
  static Optional<PrefixMarkers> findPrefixes(List<? extends CodePattern> patterns) {
    SortedSet<String> prefixes = new TreeSet<>();
    for (CodePattern pattern : patterns) {
      if (!(pattern instanceof CodeRange(String first, String last)) || !isListable(first, last)) {
        return Optional.empty();
      }
      int end = first.length() - 1;
      for (char digit = first.charAt(end); digit <= last.charAt(end); digit++) {
        prefixes.add(first.substring(0, end) + digit);
      }
    }
    return Optional.of(new PrefixMarkers(prefixes));
  }

  /** Returns about the bits that a party sends for one row. */
  long countGates(int slotCount) {
    long stemCount =
        prefixes.stream().flatMap(prefix -> listStems(prefix).stream()).distinct().count();
    return slotCount * stemCount + 2L * prefixes.size();
  }

  Bit matchSlots(List<IntFunction<Bit>> slots, SlotFormat format) {
    Map<String, Bit> matchesByPrefix = new HashMap<>();
    for (IntFunction<Bit> slot : slots) {
      Map<Stem, Bit> matchesByStem = new HashMap<>();
      for (String prefix : prefixes) {
        Bit match = Bit.ONE;
        for (Stem stem : listStems(prefix)) {
          Bit shorter = match;
          match =
              matchesByStem.computeIfAbsent(
                  stem,
                  _ ->
                      stem.text().length() == 1
                          ? format.matchMarker(prefix.charAt(0), prefix.length(), slot)
                          : shorter.and(matchLastCharacter(stem.text(), slot, format)));
        }
        matchesByPrefix.merge(
            prefix, match.and(matchLastCharacter(prefix, slot, format)), Bit::xor);
      }
    }
    List<Bit> matches = new ArrayList<>();
    prefixes.forEach(prefix -> matches.add(matchesByPrefix.getOrDefault(prefix, Bit.ZERO)));
    return Bit.orAll(matches);
  }

  private static boolean isListable(String first, String last) {
    int length = first.length();
    return length >= MIN_MARKED_LENGTH
        && length <= MAX_MARKED_LENGTH
        && last.length() == length
        && first.regionMatches(0, last, 0, length - 1)
        && Character.isDigit(last.charAt(length - 1));
  }

  private static List<Stem> listStems(String prefix) {
    return IntStream.range(1, prefix.length())
        .mapToObj(length -> new Stem(prefix.substring(0, length), prefix.length()))
        .toList();
  }

  private static Bit matchLastCharacter(String text, IntFunction<Bit> slot, SlotFormat format) {
    int position = text.length() - 1;
    return format.matchSymbols(1L << SlotFormat.getSymbol(text.charAt(position)), slot, position);
  }
}
