package org.ruvale.site.columns;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.CodeLiteral;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.sharing.ColumnSharing;

/**
 * One immutable chunk of a codes column. Its entries are the codes of all rows in order, as indexes
 * into a sorted dictionary, so that a code range is an index range; see {@link #getKey}. An empty
 * cell has one entry, the empty code at index 0. A scan visits every entry and never branches on
 * one.
 */
final class CodeColumn {
  private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;

  // With more ranges, one table look-up for each entry is faster than one comparison for each
  // range.
  private static final int MAX_COMPARED_RANGES = 32;

  /** Sorts before every character of a code. */
  private static final char KEY_SEPARATOR = ' ';

  private final String[] dictionary;
  private final short[] lowIndexes;
  private final short @Nullable [] highIndexes;
  private final long[] rowEnds;

  private record IndexRange(int start, int end) {}

  /**
   * Takes ownership of the arrays.
   *
   * @param lowIndexes the low 16 bits of each entry, padded to a multiple of 64 entries
   * @param highIndexes the high bits, or null if the dictionary has fewer than 2^16 codes
   * @param rowEnds one bit for each entry, set for the last entry of each row
   */
  CodeColumn(
      String[] dictionary, short[] lowIndexes, short @Nullable [] highIndexes, long[] rowEnds) {
    this.dictionary = dictionary;
    this.lowIndexes = lowIndexes;
    this.highIndexes = highIndexes;
    this.rowEnds = rowEnds;
  }

  /** Returns the dictionary's entry: the normalized code, and then any other spelling. */
  static String getKey(String code) {
    String normalized = code.isEmpty() ? code : CodeRange.normalizeCode(code);
    return normalized.equals(code) ? code : normalized + KEY_SEPARATOR + code;
  }

  /** Returns one bit for each row: whether any of its codes matches any of the patterns. */
  long[] matchRows(List<? extends CodePattern> patterns) {
    IndexRange[] ranges = patterns.stream().flatMap(this::findRanges).toArray(IndexRange[]::new);
    // The number of ranges of a literal prefix depends on the codes, so it must not select the
    // scan.
    return matchIndexRanges(
        patterns.stream().noneMatch(x -> x instanceof CodeLiteral literal && literal.isPrefix()),
        ranges);
  }

  private Stream<IndexRange> findRanges(CodePattern pattern) {
    return switch (pattern) {
      case CodeRange(String first, String last) ->
          Stream.of(
              new IndexRange(findLowerBound(first), findLowerBound(last + Character.MAX_VALUE)));
      case CodeLiteral literal when literal.isPrefix() ->
          IntStream.range(
                  findLowerBound(CodeRange.normalizeCode(literal.text())),
                  findLowerBound(CodeRange.normalizeCode(literal.text()) + Character.MAX_VALUE))
              .filter(index -> literal.matches(getCode(index)))
              .mapToObj(index -> new IndexRange(index, index + 1));
      case CodeLiteral literal ->
          Stream.of(
              new IndexRange(
                  findLowerBound(getKey(literal.text())),
                  findLowerBound(getKey(literal.text()) + Character.MIN_VALUE)));
    };
  }

  private String getCode(int index) {
    return dictionary[index].substring(dictionary[index].indexOf(KEY_SEPARATOR) + 1);
  }

  /** Returns one bit for each row: whether it has a code. */
  long[] getPresence() {
    return matchIndexRanges(true, new IndexRange(1, dictionary.length));
  }

  void forEachCode(int rowCount, ColumnChunk.CodeConsumer consumer) {
    for (int entry = 0, row = 0, slot = 0; row < rowCount; entry++, slot++) {
      int index = getIndex(entry);
      if (index > 0) {
        consumer.acceptCode(row, slot, getCode(index));
      }
      if ((rowEnds[entry >>> 6] >>> entry & 1) == 1) {
        row++;
        slot = -1;
      }
    }
  }

  private int getIndex(int entry) {
    int high = highIndexes == null ? 0 : highIndexes[entry] << Short.SIZE;
    return high | Short.toUnsignedInt(lowIndexes[entry]);
  }

  private int findLowerBound(String code) {
    int index = Arrays.binarySearch(dictionary, code);
    return index >= 0 ? index : -index - 1;
  }

  private long[] matchIndexRanges(boolean hasPublicCount, IndexRange... ranges) {
    long[] matches = new long[rowEnds.length];
    if (hasPublicCount && highIndexes == null && ranges.length <= MAX_COMPARED_RANGES) {
      for (IndexRange range : ranges) {
        compareEntries((short) range.start(), (short) (range.end() - range.start()), matches);
      }
    } else {
      lookUpEntries(ranges, matches);
    }
    return reduceToRows(matches);
  }

  private void compareEntries(short start, short length, long[] matches) {
    for (int word = 0; word < matches.length; word++) {
      long bits = 0;
      for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
        bits |=
            ShortVector.fromArray(SPECIES, lowIndexes, word * Long.SIZE + lane)
                    .sub(start)
                    .compare(VectorOperators.ULT, length)
                    .toLong()
                << lane;
      }
      matches[word] |= bits;
    }
  }

  private void lookUpEntries(IndexRange[] ranges, long[] matches) {
    byte[] table = new byte[dictionary.length];
    for (IndexRange range : ranges) {
      Arrays.fill(table, range.start(), range.end(), (byte) 1);
    }
    for (int word = 0; word < matches.length; word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        bits |= (long) table[getIndex(word * Long.SIZE + bit)] << bit;
      }
      matches[word] = bits;
    }
  }

  /**
   * Computes the OR of each row's entries. Adding the matches to a run of ones carries into the
   * row's last entry, and {@link Long#compress} collects those entries.
   */
  private long[] reduceToRows(long[] matches) {
    long[] rows = new long[ColumnSharing.getWordCount(ColumnSharing.CHUNK_ROWS) + 1];
    int row = 0;
    long carry = 0;
    for (int word = 0; word < matches.length; word++) {
      long ends = rowEnds[word];
      long innerMatches = matches[word] & ~ends;
      long sum = innerMatches + ~ends + carry;
      carry = (innerMatches | (~ends & ~sum)) >>> 63;
      long bits = Long.compress(sum | matches[word], ends);
      rows[row >>> 6] |= bits << row;
      rows[(row >>> 6) + 1] |= (bits >>> 1) >>> (63 - (row & 63));
      row += Long.bitCount(ends);
    }
    return rows;
  }
}
