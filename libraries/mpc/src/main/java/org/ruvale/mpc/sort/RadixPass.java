package org.ruvale.mpc.sort;

import static org.ruvale.mpc.sort.Ring.POSITIONS;
import static org.ruvale.mpc.sort.Ring.POSITION_MASK;
import static org.ruvale.mpc.sort.Ring.POSITION_WIDTH;
import static org.ruvale.mpc.sort.Ring.SPECIES;
import static org.ruvale.mpc.sort.SortParty.Role.FIRST;
import static org.ruvale.mpc.sort.SortParty.Role.LAST;
import static org.ruvale.mpc.sort.SortParty.Role.MIDDLE;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.sort.SortParty.Role;

/**
 * One stable counting sort of each block by a two-bit digit, in four rounds and two to verify its
 * opening. No element moves: each has a shared position, which the pass replaces.
 *
 * <p>The first and the last party open the shuffled positions, which are a uniform permutation to
 * each of them, and the digits XOR a random r. The middle party knows r and shares its one-hot
 * vector between them. Its prefix sums are then local, and give an element's position for each
 * value of r. One inner product with the one-hot vector selects the true position.
 */
record RadixPass(SortParty party, int blockSize) {
  static final int DIGIT_WIDTH = 2;

  /** A one-hot vector's first element follows from the others. */
  private static final int COLUMN_COUNT = 3;

  /** Four counters, one in each 16 bits of a word. */
  private static final long COUNTER_MASK = POSITION_MASK * 0x0001_0001_0001_0001L;

  private static final long PREFIX_SUM_FACTOR = 0x0001_0001_0001_0000L;

  /**
   * Returns shares of the new positions, with arbitrary digits.
   *
   * @param shares of positions and digits; zeros at the last party, as in the result
   */
  short[] sortByDigit(short[] shares) {
    BlockShuffle shuffle = new BlockShuffle(party, shares.length, blockSize);
    short[] shuffled = shuffle.shuffleShares(POSITIONS, shares);
    return shuffle.unshuffleShares(
        POSITIONS,
        party.hasRole(MIDDLE) ? dealOneHots(openShares(shuffled)) : rankElements(shuffled));
  }

  /**
   * Opens shuffled shares between the first and the last party, in place; the middle party calls it
   * too. After a fault they could be no permutation, and so depend on the keys.
   */
  short[] openShares(short[] shares) {
    party.party().verifyOpening(Arrays.hashCode(shares));
    if (party.hasRole(MIDDLE)) {
      return shares;
    }
    party.sendElements(party.getOtherOpener(), POSITIONS, shares);
    POSITIONS.addInto(shares, party.receiveElements(party.getOtherOpener(), POSITIONS, shares), 1);
    return shares;
  }

  /** Returns the indexes of the elements in the order of their {@code opened} positions. */
  int[] listByPosition(short[] opened) {
    int[] order = new int[opened.length];
    Arrays.fill(order, -1);
    for (int start = 0; start < opened.length; start += blockSize) {
      for (int index = start; index < start + blockSize; index++) {
        int position = opened[index] & POSITION_MASK;
        if (position >= blockSize || order[start + position] >= 0) {
          throw new CorruptShareException("the positions of a sort are no permutation");
        }
        order[start + position] = index;
      }
    }
    return order;
  }

  /** Returns the middle party's share: the products of the openers' masks and one-hots. */
  private short[] dealOneHots(short[] zeros) {
    short[] digitMasks = party.drawElements(FIRST, POSITIONS, zeros);
    POSITIONS.addInto(digitMasks, party.drawElements(LAST, POSITIONS, zeros), 1);
    short[][] firstOneHots = drawColumns(FIRST, zeros);
    short[][] lastOneHots = new short[COLUMN_COUNT][zeros.length];
    for (int column = 0; column < COLUMN_COUNT; column++) {
      short[] first = firstOneHots[column];
      short[] last = lastOneHots[column];
      for (int index = 0; index < last.length; index++) {
        last[index] = (short) ((2 << column >>> getDigit(digitMasks[index]) & 1) - first[index]);
      }
      party.sendElements(LAST, POSITIONS, last);
    }
    addProducts(zeros, lastOneHots, drawColumns(FIRST, zeros));
    addProducts(zeros, firstOneHots, drawColumns(LAST, zeros));
    return zeros;
  }

  private short[] rankElements(short[] shuffled) {
    short[] digitMasks = party.drawElements(MIDDLE, POSITIONS, shuffled);
    for (int index = 0; index < shuffled.length; index++) {
      shuffled[index] ^= (short) (digitMasks[index] & ~POSITION_MASK);
    }
    short[] opened = openShares(shuffled);
    short[][] oneHots =
        party.hasRole(FIRST) ? drawColumns(MIDDLE, opened) : receiveColumns(MIDDLE, opened);
    short[][] differences = new short[COLUMN_COUNT][opened.length];
    short[] positions = new short[opened.length];
    int[] order = listByPosition(opened);
    long[] counters = new long[blockSize];
    for (int start = 0; start < opened.length; start += blockSize) {
      countBlock(opened, oneHots, order, start, counters);
      unpackCandidates(opened, counters, start, positions, differences);
    }
    addProducts(positions, oneHots, differences);
    for (short[] difference : differences) {
      short[] masked = party.drawElements(MIDDLE, POSITIONS, opened);
      for (int index = 0; index < masked.length; index++) {
        masked[index] = (short) (difference[index] - masked[index]);
      }
      party.sendElements(party.getOtherOpener(), POSITIONS, masked);
    }
    addProducts(positions, oneHots, receiveColumns(party.getOtherOpener(), opened));
    return positions;
  }

  /** Writes each element's position for each digit to {@code counters}. */
  private void countBlock(
      short[] opened, short[][] oneHots, int[] order, int start, long[] counters) {
    long one = party.hasRole(FIRST) ? 1 : 0;
    long totals = 0;
    for (int offset = 0; offset < blockSize; offset++) {
      int index = start + offset;
      counters[offset] = swapCounters(packOneHot(oneHots, index, one), opened[index]);
      totals = (totals + counters[offset]) & COUNTER_MASK;
    }
    long nextPositions = totals * PREFIX_SUM_FACTOR & COUNTER_MASK;
    for (int position = start; position < start + blockSize; position++) {
      int offset = order[position] - start;
      long oneHot = counters[offset];
      counters[offset] = nextPositions;
      nextPositions = (nextPositions + oneHot) & COUNTER_MASK;
    }
  }

  /** Writes each element's position if r is 0, and the differences to it for the other r. */
  private void unpackCandidates(
      short[] opened, long[] counters, int start, short[] positions, short[][] differences) {
    for (int index = start; index < start + blockSize; index++) {
      long candidates = swapCounters(counters[index - start], opened[index]);
      positions[index] = (short) candidates;
      differences[0][index] = (short) ((candidates >>> 16) - candidates);
      differences[1][index] = (short) ((candidates >>> 32) - candidates);
      differences[2][index] = (short) ((candidates >>> 48) - candidates);
    }
  }

  private static long packOneHot(short[][] oneHots, int index, long one) {
    long second = oneHots[0][index] & POSITION_MASK;
    long third = oneHots[1][index] & POSITION_MASK;
    long fourth = oneHots[2][index] & POSITION_MASK;
    return ((one - second - third - fourth) & POSITION_MASK)
        | second << 16
        | third << 32
        | fourth << 48;
  }

  /**
   * Moves counter k to k XOR the digit of {@code element}. The rotation's distance is constant,
   * because the JIT compiler has miscompiled variable ones in vectorized loops.
   */
  private static long swapCounters(long counters, short element) {
    int digit = getDigit(element);
    long rotated =
        counters ^ ((counters ^ Long.rotateLeft(counters, Integer.SIZE)) & -(digit >> 1));
    long difference = ((rotated >>> Short.SIZE) ^ rotated) & 0x0000_ffff_0000_ffffL & -(digit & 1L);
    return rotated ^ difference ^ (difference << Short.SIZE);
  }

  private static int getDigit(short element) {
    return Short.toUnsignedInt(element) >>> POSITION_WIDTH;
  }

  private static void addProducts(short[] sums, short[][] lefts, short[][] rights) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      short[] left = lefts[column];
      short[] right = rights[column];
      int index = 0;
      for (; index < SPECIES.loopBound(sums.length); index += SPECIES.length()) {
        ShortVector.fromArray(SPECIES, left, index)
            .mul(ShortVector.fromArray(SPECIES, right, index))
            .add(ShortVector.fromArray(SPECIES, sums, index))
            .intoArray(sums, index);
      }
      for (; index < sums.length; index++) {
        sums[index] += (short) (left[index] * right[index]);
      }
    }
  }

  private short[][] drawColumns(Role peer, short[] template) {
    short[][] columns = new short[COLUMN_COUNT][];
    Arrays.setAll(columns, _ -> party.drawElements(peer, POSITIONS, template));
    return columns;
  }

  private short[][] receiveColumns(Role peer, short[] template) {
    short[][] columns = new short[COLUMN_COUNT][];
    Arrays.setAll(columns, _ -> party.receiveElements(peer, POSITIONS, template));
    return columns;
  }
}
