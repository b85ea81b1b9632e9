package org.ruvale.linkage;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Random;

/**
 * The public linear code behind the letter sketches. A block secretly assigns a column to each
 * letter, and a sketch is the XOR of a mask and the columns of a name's letters. The XOR of two
 * sketches is thus the syndrome of the letters in which they differ. It decodes for near names. For
 * others it is close to random, so a linker cannot label non-matches with their exact distances;
 * see {@code journal/decisions/linkage-blocking.md}.
 */
public final class LetterCode {
  public static final int COLUMN_COUNT = 64;

  /** Stands for every distance from this one on. About 1% of those decode as 3 by chance. */
  public static final int FAR_DISTANCE = 4;

  private static final int[] COLUMNS = new int[COLUMN_COUNT];
  private static final Int2IntOpenHashMap DISTANCES = new Int2IntOpenHashMap();

  static {
    DISTANCES.defaultReturnValue(FAR_DISTANCE);
    DISTANCES.put(0, 0);
    // The algorithm of java.util.Random is specified, so all versions of Java agree on the columns.
    var random = new Random(1);
    for (int index = 0; index < COLUMN_COUNT; index++) {
      // A column that no three others sum to keeps the syndromes of up to two letters distinct.
      do {
        COLUMNS[index] = random.nextInt(1 << SketchField.GIVEN_LETTERS.getWidth());
      } while (DISTANCES.containsKey(COLUMNS[index]));
      addSyndromes(COLUMNS[index], 1, index);
    }
  }

  private LetterCode() {}

  public static int getColumn(int index) {
    return COLUMNS[index];
  }

  /**
   * Returns the letters in which two sketches with this XOR differ, at most {@link #FAR_DISTANCE}.
   */
  public static int decodeDistance(int syndrome) {
    return DISTANCES.get(syndrome);
  }

  private static void addSyndromes(int syndrome, int distance, int endIndex) {
    DISTANCES.put(syndrome, Math.min(distance, DISTANCES.get(syndrome)));
    for (int index = 0; index < endIndex && distance + 1 < FAR_DISTANCE; index++) {
      addSyndromes(syndrome ^ COLUMNS[index], distance + 1, index);
    }
  }
}
