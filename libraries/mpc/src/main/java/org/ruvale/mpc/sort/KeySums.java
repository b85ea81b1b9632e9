package org.ruvale.mpc.sort;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.mpc.sort.RadixPass.DIGIT_WIDTH;
import static org.ruvale.mpc.sort.Ring.POSITIONS;
import static org.ruvale.mpc.sort.Ring.POSITION_MASK;
import static org.ruvale.mpc.sort.Ring.POSITION_WIDTH;
import static org.ruvale.mpc.sort.Ring.VALUES;
import static org.ruvale.mpc.sort.SortParty.Role.FIRST;
import static org.ruvale.mpc.sort.SortParty.Role.LAST;
import static org.ruvale.mpc.sort.SortParty.Role.MIDDLE;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/**
 * Sums values by a secret key. Each block of lanes is followed by one sentinel for each key, which
 * a stable sort puts behind that key's lanes. A key's sum is then the difference between the prefix
 * sums at two sentinels. No party learns anything, not even a key's frequency.
 */
public final class KeySums {
  /** Sentinels take at most a quarter of a block. */
  public static final int MAX_KEY_COUNT = 1 << (POSITION_WIDTH - 2);

  public static final int POSITION_MODULUS = 1 << POSITION_WIDTH;

  private static final int MAX_BLOCK_SIZE = POSITION_MODULUS;

  /** What the three parties together send for an element. */
  private static final int BITS_PER_DIGIT = 15 * Short.SIZE;

  private static final int BITS_PER_COLUMN = 4 * Long.SIZE;
  private static final int BITS_PER_POSITION = 4 * Short.SIZE;

  private final SortParty party;
  private final int laneCount;
  private final int keyCount;
  private final int lanesPerBlock;
  private final int blockSize;
  private final int length;
  private final RadixPass pass;

  /** Prepares one party's run over {@code laneCount} lanes, at least one. */
  public KeySums(Party party, int firstParty, int laneCount, int keyCount) {
    checkArgument(keyCount <= MAX_KEY_COUNT, "keyCount %s exceeds %s", keyCount, MAX_KEY_COUNT);
    this.party = new SortParty(party, firstParty);
    this.laneCount = laneCount;
    this.keyCount = keyCount;
    int blockCount = Math.ceilDiv(laneCount, MAX_BLOCK_SIZE - keyCount);
    lanesPerBlock = Math.ceilDiv(laneCount, blockCount);
    blockSize = lanesPerBlock + keyCount;
    length = blockCount * blockSize;
    pass = new RadixPass(this.party, blockSize);
  }

  /** Returns the mean number of bits that a party sends for one lane of full blocks. */
  public static long estimateSentBits(int keyWidth, int keyCount, int columnCount) {
    long bits =
        (long) BITS_PER_DIGIT * Math.ceilDiv(keyWidth, DIGIT_WIDTH)
            + (columnCount == 0 ? 0 : BITS_PER_POSITION)
            + (long) BITS_PER_COLUMN * columnCount;
    return addSentinelBits(bits, keyCount) / Party.COUNT;
  }

  /** Returns the bits for one lane of full blocks, with its part of the sentinels. */
  public static long addSentinelBits(long bitsPerElement, int keyCount) {
    return bitsPerElement * MAX_BLOCK_SIZE / (MAX_BLOCK_SIZE - keyCount);
  }

  /**
   * Returns additive shares modulo 2^64 of the sums, in (column, key) order.
   *
   * @param keyPlanes least significant first; lanes with a key from {@code keyCount} on are ignored
   * @param columns additive shares, which are zeros at the party before {@code firstParty}
   */
  public long[] sumColumns(List<SharedPlane> keyPlanes, List<long[]> columns) {
    short[] positions = sortByKey(keyPlanes);
    BlockShuffle shuffle = new BlockShuffle(party, length, blockSize);
    positions = shuffle.shuffleShares(POSITIONS, positions);
    long[] values = shuffle.shuffleShares(VALUES, joinColumns(columns));
    short[] opened = pass.openShares(positions);
    if (!party.hasRole(MIDDLE)) {
      computePrefixSums(values, pass.listByPosition(opened));
    }
    return subtractSentinels(shuffle.unshuffleShares(VALUES, values));
  }

  /**
   * Returns shares modulo {@link #POSITION_MODULUS} of the sentinels' positions in their blocks, in
   * (block, key) order. The shares are zeros at the party before {@code firstParty}.
   */
  public long[] locateSentinels(List<SharedPlane> keyPlanes) {
    short[] positions = sortByKey(keyPlanes);
    long[] shares = new long[length / blockSize * keyCount];
    Arrays.setAll(
        shares,
        index -> positions[index / keyCount * blockSize + lanesPerBlock + index % keyCount]);
    return shares;
  }

  /** Returns the lanes of key 0 that fill the last block. */
  public int countFillingLanes() {
    return length / blockSize * lanesPerBlock - laneCount;
  }

  /** Returns shares of each element's position after a stable sort of its block. */
  private short[] sortByKey(List<SharedPlane> keyPlanes) {
    short[] positions = new short[length];
    for (int index = 0; index < length && party.hasRole(FIRST); index++) {
      positions[index] = (short) (index % blockSize);
    }
    int shift = 0;
    for (List<SharedPlane> digit : Lists.partition(keyPlanes, DIGIT_WIDTH)) {
      if (!party.hasRole(LAST)) {
        writeDigits(positions, digit, shift);
      }
      positions = pass.sortByDigit(positions);
      shift += DIGIT_WIDTH;
    }
    clearDigits(positions);
    return positions;
  }

  private void writeDigits(short[] positions, List<SharedPlane> digit, int shift) {
    clearDigits(positions);
    long firstMask = party.hasRole(FIRST) ? -1 : 0;
    for (int start = 0, firstLane = 0;
        start < length;
        start += blockSize, firstLane += lanesPerBlock) {
      int endLane = Math.min(laneCount, firstLane + lanesPerBlock);
      for (int bit = 0; bit < digit.size(); bit++) {
        long[] own = digit.get(bit).own();
        long[] previous = digit.get(bit).previous();
        for (int lane = firstLane; lane < endLane; lane++) {
          long word = own[lane >>> 6] ^ (previous[lane >>> 6] & firstMask);
          positions[start + lane - firstLane] |=
              (short) ((word >>> lane & 1) << (POSITION_WIDTH + bit));
        }
      }
      for (int key = 0; key < keyCount; key++) {
        positions[start + lanesPerBlock + key] |=
            (short) ((key & firstMask) >>> shift << POSITION_WIDTH);
      }
    }
  }

  private static void clearDigits(short[] positions) {
    for (int index = 0; index < positions.length; index++) {
      positions[index] &= (short) POSITION_MASK;
    }
  }

  private long[] joinColumns(List<long[]> columns) {
    long[] values = new long[columns.size() * length];
    for (int start = 0; start < values.length; start += blockSize) {
      int firstLane = start % length / blockSize * lanesPerBlock;
      int count = Math.min(lanesPerBlock, laneCount - firstLane);
      System.arraycopy(columns.get(start / length), firstLane, values, start, count);
    }
    return values;
  }

  private void computePrefixSums(long[] values, int[] order) {
    for (int start = 0; start < values.length; start += blockSize) {
      int columnStart = start / length * length;
      long sum = 0;
      for (int position = start; position < start + blockSize; position++) {
        int index = columnStart + order[position - columnStart];
        sum += values[index];
        values[index] = sum;
      }
    }
  }

  private long[] subtractSentinels(long[] prefixSums) {
    long[] sums = new long[prefixSums.length / length * keyCount];
    for (int start = 0; start < prefixSums.length; start += blockSize) {
      long previousSum = 0;
      for (int key = 0; key < keyCount; key++) {
        long sum = prefixSums[start + lanesPerBlock + key];
        sums[start / length * keyCount + key] += sum - previousSum;
        previousSum = sum;
      }
    }
    return sums;
  }
}
