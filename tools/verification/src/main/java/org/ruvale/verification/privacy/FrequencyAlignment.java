package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.linkage.NameFrequency;

/** Aligns the frequencies of equal stored bits with the frequencies of values. */
final class FrequencyAlignment {
  private FrequencyAlignment() {}

  /** Groups the records whose stored bits of a field are equal. */
  static ValueClasses groupEqualBits(LinkerView view, int[] clusters) {
    int[][] roots = new int[Field.values().length][view.getRecordCount()];
    Arrays.stream(Field.values())
        .parallel()
        .forEach(field -> {
          long[] hashes = new long[view.getRecordCount()];
          Arrays.parallelSetAll(hashes, record -> hashBits(view.getFieldBits(record, field)));
          var firstRecords = new Long2IntOpenHashMap();
          Arrays.setAll(
              roots[field.ordinal()],
              record ->
                  hashes[record] == 0
                      ? record
                      : firstRecords.computeIfAbsent(hashes[record], _ -> record));
        });
    return new ValueClasses(roots, clusters);
  }

  /** Guesses the most frequent value of a record's frequency class. */
  static Guesses guessByFrequencyClass(LinkerView view, LinkerView listView, Plaintext list) {
    List<List<String>> topValues =
        Arrays.stream(Field.values())
            .map(field ->
                IntStream.range(0, NameFrequency.CLASS_COUNT)
                    .parallel()
                    .mapToObj(frequencyClass ->
                        ValueFrequencies.rankValues(
                            list,
                            field,
                            record -> listView.getFrequencyClass(record, field) == frequencyClass))
                    .map(ranking -> ranking.isEmpty() ? "?" : ranking.getFirst().value())
                    .toList())
            .toList();
    return (record, field) ->
        topValues.get(field.ordinal()).get(view.getFrequencyClass(record, field));
  }

  /** Returns 0 for an empty bit set. */
  static long hashBits(long[] bits) {
    long hash = 0;
    for (long word : bits) {
      hash = HashCommon.murmurHash3(hash + word + 1);
    }
    return hash;
  }
}
