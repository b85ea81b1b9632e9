package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** How often each value of each field occurs in a population list. */
final class ValueFrequencies {
  private final List<List<ValueCount>> rankings;

  record ValueCount(String value, int count) {}

  ValueFrequencies(Plaintext list) {
    rankings =
        Arrays.stream(Field.values())
            .parallel()
            .map(field -> rankValues(list, field, _ -> true))
            .toList();
  }

  /** Returns the values of a field, most frequent first. */
  List<ValueCount> getRanking(Field field) {
    return rankings.get(field.ordinal());
  }

  /** Guesses the most frequent value for every record, without a look at its encoding. */
  Guesses guessTopValues() {
    return (_, field) -> getRanking(field).getFirst().value();
  }

  static List<ValueCount> rankValues(Plaintext list, Field field, IntPredicate isIncluded) {
    var counts = new Object2IntOpenHashMap<String>();
    IntStream.range(0, list.getRecordCount())
        .filter(isIncluded)
        .forEach(record -> counts.addTo(list.getValue(record, field), 1));
    return counts.object2IntEntrySet().stream()
        .map(entry -> new ValueCount(entry.getKey(), entry.getIntValue()))
        .sorted(
            Comparator.comparingInt(ValueCount::count).reversed().thenComparing(ValueCount::value))
        .toList();
  }
}
