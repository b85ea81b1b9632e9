package org.ruvale.mpc.compact;

import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.ruvale.mpc.party.Peer;

/**
 * One round's partition of a table's lanes into groups. The lanes are cut into rows of {@code
 * groupWordCount} words, each row's words are rotated by a random distance, and a group is one bit
 * position of all rows. The rows are also permuted, so that two lanes' classes in one round's
 * {@link MemberSelection} say nothing about another round.
 *
 * <p>Short rows would leave the vector unit idle. So eight of them form a stripe, stripes are added
 * up first, and a row's distance is the sum of one for its stripe and one for its index in it.
 */
final class Grouping {
  static final int ROWS_PER_CALL = 4;

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int MIN_STRIPE_WORDS = 128;
  private static final int SHORT_ROWS_PER_STRIPE = 8;

  /** The two shares of a row, whose lane word 0 is at {@code offset}. */
  record InputRow(long[] own, long[] previous, int offset) {
    long[] getCommonShare(Peer peer) {
      return peer == Peer.NEXT ? own : previous;
    }
  }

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

  private static void rotateWords(
      long[] source, int from, long[] target, int to, int length, int distance) {
    int word = 0;
    for (int bound = SPECIES.loopBound(length); word < bound; word += SPECIES.length()) {
      LongVector.fromArray(SPECIES, source, from + word)
          .lanewise(ROL, distance)
          .intoArray(target, to + word);
    }
    for (; word < length; word++) {
      target[to + word] = Long.rotateLeft(source[from + word], distance);
    }
  }

  /**
   * Adds this party's additive share of {@code row AND selector}, for the lane words from {@code
   * from} to {@code to}, to one stripe for each of {@link #ROWS_PER_CALL} rows. The rows share each
   * load of the selector.
   *
   * @param selectorSum the XOR of the selector's own and previous share
   * @param stride the distance between the rows' stripes, of which the first is at {@code
   *     stripeOffset}
   */
  void addProducts(
      InputRow[] rows,
      long[] selectorOwn,
      long[] selectorSum,
      int from,
      int to,
      long[] stripes,
      int stripeOffset,
      int stride) {
    int stripe = from / stripeWordCount;
    for (int word = from; word < to; stripe++) {
      int end = Math.min(to, (stripe + 1) * stripeWordCount);
      int target = stripeOffset - stripe * stripeWordCount;
      int distance = stripeDistances[stripe];
      int vectorEnd = word + SPECIES.loopBound(end - word);
      addVectors(
          rows, selectorOwn, selectorSum, word, vectorEnd, distance, stripes, target, stride);
      for (word = vectorEnd; word < end; word++) {
        for (int index = 0; index < ROWS_PER_CALL; index++) {
          InputRow row = rows[index];
          long product =
              (row.own()[row.offset() + word] & selectorSum[word])
                  ^ (row.previous()[row.offset() + word] & selectorOwn[word]);
          stripes[target + index * stride + word] ^= Long.rotateLeft(product, distance);
        }
      }
    }
  }

  private static void addVectors(
      InputRow[] rows,
      long[] selectorOwn,
      long[] selectorSum,
      int from,
      int to,
      int distance,
      long[] stripes,
      int target,
      int stride) {
    long[] own0 = rows[0].own();
    long[] previous0 = rows[0].previous();
    int offset0 = rows[0].offset();
    long[] own1 = rows[1].own();
    long[] previous1 = rows[1].previous();
    int offset1 = rows[1].offset();
    long[] own2 = rows[2].own();
    long[] previous2 = rows[2].previous();
    int offset2 = rows[2].offset();
    long[] own3 = rows[3].own();
    long[] previous3 = rows[3].previous();
    int offset3 = rows[3].offset();

    for (int word = from; word < to; word += SPECIES.length()) {
      LongVector own = LongVector.fromArray(SPECIES, selectorOwn, word);
      LongVector sum = LongVector.fromArray(SPECIES, selectorSum, word);
      int index = target + word;
      LongVector.fromArray(SPECIES, own0, offset0 + word)
          .and(sum)
          .lanewise(XOR, LongVector.fromArray(SPECIES, previous0, offset0 + word).and(own))
          .lanewise(ROL, distance)
          .lanewise(XOR, LongVector.fromArray(SPECIES, stripes, index))
          .intoArray(stripes, index);
      LongVector.fromArray(SPECIES, own1, offset1 + word)
          .and(sum)
          .lanewise(XOR, LongVector.fromArray(SPECIES, previous1, offset1 + word).and(own))
          .lanewise(ROL, distance)
          .lanewise(XOR, LongVector.fromArray(SPECIES, stripes, index + stride))
          .intoArray(stripes, index + stride);
      LongVector.fromArray(SPECIES, own2, offset2 + word)
          .and(sum)
          .lanewise(XOR, LongVector.fromArray(SPECIES, previous2, offset2 + word).and(own))
          .lanewise(ROL, distance)
          .lanewise(XOR, LongVector.fromArray(SPECIES, stripes, index + 2 * stride))
          .intoArray(stripes, index + 2 * stride);
      LongVector.fromArray(SPECIES, own3, offset3 + word)
          .and(sum)
          .lanewise(XOR, LongVector.fromArray(SPECIES, previous3, offset3 + word).and(own))
          .lanewise(ROL, distance)
          .lanewise(XOR, LongVector.fromArray(SPECIES, stripes, index + 3 * stride))
          .intoArray(stripes, index + 3 * stride);
    }
  }

  /** Adds the rows of a stripe to the groups at {@code targetOffset}. */
  void foldStripe(long[] stripes, int stripeOffset, long[] target, int targetOffset) {
    for (int row = 0; row < rowDistances.length; row++) {
      int source = stripeOffset + row * groupWordCount;
      int distance = rowDistances[row];
      int word = 0;
      for (int bound = SPECIES.loopBound(groupWordCount); word < bound; word += SPECIES.length()) {
        LongVector.fromArray(SPECIES, stripes, source + word)
            .lanewise(ROL, distance)
            .lanewise(XOR, LongVector.fromArray(SPECIES, target, targetOffset + word))
            .intoArray(target, targetOffset + word);
      }
      for (; word < groupWordCount; word++) {
        target[targetOffset + word] ^= Long.rotateLeft(stripes[source + word], distance);
      }
    }
  }
}
