package org.ruvale.mpc.compact;

import com.google.common.primitives.Ints;
import java.util.stream.IntStream;
import java.util.Collections;
import java.util.Arrays;
import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One round's partition of a table's lanes into groups. The lanes are cut into rows of {@code
 * groupWordCount} words, each row's words are rotated by a random distance, and a group is one bit
 * position of all rows. The rows are also permuted, so that two lanes' classes in one round's {@link MemberSelection} say nothing about another round.
 *
 * <p>Short rows would leave the vector unit idle. So eight of them form a stripe, stripes are added
 * up first, and a row's distance is the sum of one for its stripe and one for its index in it.
 */
final class Grouping {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int MIN_STRIPE_WORDS = 128;
  private static final int SHORT_ROWS_PER_STRIPE = 8;

  final int groupWordCount;
  final int rowCount;
  final int stripeWordCount;
  private final int wordCount;
  private final int[] stripeDistances;
  private final int[] rowDistances;
 private final int[] groupedRows;

  Grouping(int wordCount, int groupWordCount, RandomGenerator random) {
    int rowsPerStripe = groupWordCount < MIN_STRIPE_WORDS ? SHORT_ROWS_PER_STRIPE : 1;
    this.wordCount = wordCount;
    this.groupWordCount = groupWordCount;
    rowCount = Math.ceilDiv(wordCount, groupWordCount);
    stripeWordCount = rowsPerStripe * groupWordCount;
    stripeDistances = random.ints(Math.ceilDiv(wordCount, stripeWordCount), 0, Long.SIZE).toArray();
    rowDistances = random.ints(rowsPerStripe, 0, Long.SIZE).toArray();
    groupedRows = IntStream.range(0, rowCount).toArray();
    Collections.shuffle(Ints.asList(groupedRows), random);
  }

  /** Writes the {@code rowCount} rows of the groups, with zeros past the last lane. */
  void groupLanes(long[] lanes, long[] groups) {
    for (int row = 0; row < rowCount; row++) {
      int to = groupedRows[row] * groupWordCount;
      int length = Math.min(groupWordCount, wordCount - row * groupWordCount);
      rotateWords(lanes, row * groupWordCount, groups, to, length, getDistance(row));
      Arrays.fill(groups, to + length, to + groupWordCount, 0);
    }
  }

  /** Inverts {@link #groupLanes}. */
  void ungroupLanes(long[] groups, long[] lanes) {
    for (int row = 0; row < rowCount; row++) {
      int to = row * groupWordCount;
      int length = Math.min(groupWordCount, wordCount - to);
      rotateWords(groups, groupedRows[row] * groupWordCount, lanes, to, length, -getDistance(row));
    }
  }

  private int getDistance(int row) {
    return stripeDistances[row / rowDistances.length] + rowDistances[row % rowDistances.length];
  }

  private static void rotateWords(long[] source, int from, long[] target, int to, int length, int distance) {
    int word = 0;
    for (int bound = SPECIES.loopBound(length); word < bound; word += SPECIES.length()) {
      LongVector.fromArray(SPECIES, source, from + word).lanewise(ROL, distance).intoArray(target, to + word);
    }
    for (; word < length; word++) {
      target[to + word] = Long.rotateLeft(source[from + word], distance);
    }
  }

  /**
   * Adds this party's additive share of {@code value AND selector}, for the lane words from {@code
   * from} to {@code to}, to the stripe at {@code stripeOffset}.
   *
   * @param valueOffset the index of lane word 0 in the value's shares
   * @param selectorSum the XOR of the selector's own and previous share
   */
  void addProducts(
      long[] valueOwn,
      long[] valuePrevious,
      int valueOffset,
      long[] selectorOwn,
      long[] selectorSum,
      int from,
      int to,
      long[] stripes,
      int stripeOffset) {
    int stripe = from / stripeWordCount;
    for (int word = from; word < to; stripe++) {
      int end = Math.min(to, (stripe + 1) * stripeWordCount);
      int target = stripeOffset - stripe * stripeWordCount;
      int distance = stripeDistances[stripe];
      for (; word + SPECIES.length() <= end; word += SPECIES.length()) {
        LongVector.fromArray(SPECIES, valueOwn, valueOffset + word)
            .and(LongVector.fromArray(SPECIES, selectorSum, word))
            .lanewise(
                XOR,
                LongVector.fromArray(SPECIES, valuePrevious, valueOffset + word)
                    .and(LongVector.fromArray(SPECIES, selectorOwn, word)))
            .lanewise(ROL, distance)
            .lanewise(XOR, LongVector.fromArray(SPECIES, stripes, target + word))
            .intoArray(stripes, target + word);
      }
      for (; word < end; word++) {
        long product =
            (valueOwn[valueOffset + word] & selectorSum[word])
                ^ (valuePrevious[valueOffset + word] & selectorOwn[word]);
        stripes[target + word] ^= Long.rotateLeft(product, distance);
      }
    }
  }

  /** Adds the rows of a stripe to the groups at {@code targetOffset}. */
  void foldStripe(long[] stripes, int stripeOffset, long[] target, int targetOffset) {
    for (int row = 0; row < rowDistances.length; row++) {
      int source = stripeOffset + row * groupWordCount;
      for (int word = 0; word < groupWordCount; word++) {
        target[targetOffset + word] ^= Long.rotateLeft(stripes[source + word], rowDistances[row]);
      }
    }
  }
}
