package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.verification.linkage.DisjointSets;

/** For each field, a partition of the records into classes that seem to have one value. */
final class ValueClasses {
  /** Smaller classes are mostly one household, and their size says nothing about their value. */
  private static final int MIN_RANKED_PERSONS = 20;

  private static final int MIN_LARGE_PERSONS = 100;

  /** For each field and record, the smallest record of its class. */
  private final int[][] roots;

  /** For each field and root, the number of clusters whose smallest record is in the class. */
  private final int[][] personCounts;

  /** The percentages of records that are in a class of 100 or more persons. */
  record Exposure(double familyNames, double givenNames, double birthDates) {}

  ValueClasses(int[][] roots, int[] clusters) {
    this.roots = roots;
    personCounts = new int[roots.length][clusters.length];
    IntStream.range(0, roots.length)
        .parallel()
        .forEach(field ->
            IntStream.range(0, clusters.length)
                .filter(record -> clusters[record] == record)
                .forEach(record -> personCounts[field][roots[field][record]]++));
  }

  /** Joins the records with equal sketches in a block, and so the blocks that share a record. */
  static ValueClasses joinPasses(LinkerView view, int[] clusters) {
    int[][] roots = new int[Field.values().length][];
    for (Field field : Field.values()) {
      var classes = new DisjointSets(view.getRecordCount());
      view.getBlocks()
          .visitBlocks(() ->
              (size, records, _, words) -> {
                var firstRecords = new Long2IntOpenHashMap(Math.min(size, 16));
                for (int index = 0; index < size; index++) {
                  int record = records[index];
                  long code =
                      view.getFieldCode(record, words, index * EncodingLayout.ENTRY_WORDS, field);
                  if (code != 0) {
                    classes.joinSets(record, firstRecords.computeIfAbsent(code, _ -> record));
                  }
                }
              });
      roots[field.ordinal()] = classes.getRoots();
    }
    return new ValueClasses(roots, clusters);
  }

  int getRoot(int record, Field field) {
    return roots[field.ordinal()][record];
  }

  /** Returns the roots of the classes that are large enough to be ranked, largest first. */
  List<Integer> rankClasses(Field field) {
    int[] counts = personCounts[field.ordinal()];
    return IntStream.range(0, counts.length)
        .filter(root -> counts[root] >= MIN_RANKED_PERSONS)
        .boxed()
        .sorted(Comparator.comparingInt(root -> -counts[root]))
        .toList();
  }

  /** Assigns the most frequent value to the largest class, and so on. */
  Guesses alignRanks(ValueFrequencies frequencies) {
    List<Int2ObjectOpenHashMap<String>> values = createValueMaps();
    for (Field field : Field.values()) {
      List<Integer> classes = rankClasses(field);
      List<ValueFrequencies.ValueCount> ranking = frequencies.getRanking(field);
      for (int rank = 0; rank < Math.min(classes.size(), ranking.size()); rank++) {
        values.get(field.ordinal()).put((int) classes.get(rank), ranking.get(rank).value());
      }
    }
    return (record, field) -> values.get(field.ordinal()).get(getRoot(record, field));
  }

  /** Assigns the values of {@code knownRecords} to their classes. */
  Guesses propagateValues(Plaintext truth, int[] knownRecords) {
    List<Int2ObjectOpenHashMap<String>> values = createValueMaps();
    for (Field field : Field.values()) {
      for (int record : knownRecords) {
        if (!truth.getValue(record, field).isEmpty()) {
          values.get(field.ordinal()).put(getRoot(record, field), truth.getValue(record, field));
        }
      }
    }
    return (record, field) -> values.get(field.ordinal()).get(getRoot(record, field));
  }

  Exposure measureExposure() {
    return new Exposure(
        measureExposure(Field.FAMILY_NAME),
        measureExposure(Field.GIVEN_NAME),
        measureExposure(Field.BIRTH_DATE));
  }

  private double measureExposure(Field field) {
    int[] counts = personCounts[field.ordinal()];
    long exposedCount =
        Arrays.stream(roots[field.ordinal()])
            .parallel()
            .filter(root -> counts[root] >= MIN_LARGE_PERSONS)
            .count();
    return Recovery.toPercent(exposedCount, counts.length);
  }

  private static List<Int2ObjectOpenHashMap<String>> createValueMaps() {
    return Arrays.stream(Field.values()).map(_ -> new Int2ObjectOpenHashMap<String>()).toList();
  }
}
