package org.ruvale.mpc.compact;

import static org.ruvale.mpc.compact.PackedValues.TILE_WORDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One bit of each lane: {@code wordCount} words from {@code offset}, and zeros after them.
 *
 * @param addend is added to {@code words} when they are read
 */
record BitRow(long[] words, long @Nullable [] addend, int offset, int wordCount) {
  static List<BitRow> listRows(
      long[] plane, long @Nullable [] addend, int rowCount, int wordCount) {
    List<BitRow> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(new BitRow(plane, addend, row * wordCount, wordCount));
    }
    return rows;
  }

  /** Writes one value for each lane of {@code wordCount} words. Its bit b is from row b. */
  static void readValues(List<BitRow> rows, int wordCount, long[] values) {
    for (int firstWord = 0; firstWord < wordCount; firstWord += TILE_WORDS) {
      int tileWordCount = Math.min(TILE_WORDS, wordCount - firstWord);
      int tileOffset = firstWord * Long.SIZE;
      Arrays.fill(values, tileOffset, tileOffset + tileWordCount * Long.SIZE, 0);
      for (int bit = 0; bit < rows.size(); bit++) {
        rows.get(bit).readWords(firstWord, tileWordCount, values, tileOffset + bit * tileWordCount);
      }
      PackedValues.transposeTile(values, tileOffset, tileWordCount);
    }
  }

  /** Inverts {@link #readValues} for rows without addends. It overwrites {@code values}. */
  static void writeValues(long[] values, List<BitRow> rows) {
    int wordCount = rows.getFirst().wordCount;
    for (int firstWord = 0; firstWord < wordCount; firstWord += TILE_WORDS) {
      int tileWordCount = Math.min(TILE_WORDS, wordCount - firstWord);
      int source = firstWord * Long.SIZE;
      PackedValues.transposeTile(values, source, tileWordCount);
      for (BitRow row : rows) {
        System.arraycopy(values, source, row.words, row.offset + firstWord, tileWordCount);
        source += tileWordCount;
      }
    }
  }

  void readWords(int firstWord, int maxCount, long[] target, int targetOffset) {
    int count = Math.min(maxCount, wordCount - firstWord);
    int source = offset + firstWord;
    if (addend != null) {
      for (int word = 0; word < count; word++) {
        target[targetOffset + word] = words[source + word] ^ addend[source + word];
      }
    } else if (count > 0) {
      System.arraycopy(words, source, target, targetOffset, count);
    }
  }
}
