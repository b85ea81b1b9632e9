package org.ruvale.mpc.sum;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.BitMatrix;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sort.KeySums;

/**
 * Sums unsigned columns by a key, in (column, key) order. Its traffic grows with the logarithm of
 * the number of keys, where that of {@link ProductSums} grows with the square root.
 *
 * @param keyWidth the number of the key's planes, which precede those of the columns
 * @param products pairs of columns; the sums of their products follow those of the columns
 */
public record SortedSums(
    int keyWidth, int keyCount, List<Integer> columnWidths, List<ProductSums.Pair> products)
    implements LaneSums {
  private static final int LIMB_WIDTH = ProductSums.MAX_COLUMN_WIDTH;
  static final long SORT_MEMORY_BITS = 512;

  /** The run waits at an opening while its replay catches up, so each holds every column. */
  private static final long MEMORY_BITS_PER_COLUMN = 2L * Long.SIZE;

  /** Copies with sentinels: one in the waiting run, four in a shuffle, and one in flight. */
  private static final long MEMORY_BITS_PER_SORTED_COLUMN = 6L * Long.SIZE;

  /** The planes of the columns' split, which the pool retains during the sort. */
  private static final long MEMORY_BITS_PER_PLANE = 5;

  public SortedSums {
    checkArgument(
        keyCount <= 1L << keyWidth, "keyCount %s needs more than keyWidth %s", keyCount, keyWidth);
  }

  @Override
  public long estimateSentBitsPerLane() {
    long conversionBits =
        columnWidths.stream()
            .mapToLong(width -> 4L * width + (long) Long.SIZE * Math.ceilDiv(width, LIMB_WIDTH))
            .sum();
    return (conversionBits + RingProducts.countSentBits(products)) / Party.COUNT
        + KeySums.estimateSentBits(keyWidth, keyCount, countColumns());
  }

  @Override
  public long estimateMemoryBitsPerLane() {
    return SORT_MEMORY_BITS
        + MEMORY_BITS_PER_COLUMN * countColumns()
        + KeySums.addSentinelBits(MEMORY_BITS_PER_SORTED_COLUMN * countColumns(), keyCount)
        + MEMORY_BITS_PER_PLANE * columnWidths.stream().mapToLong(width -> width).sum();
  }

  @Override
  public int computeParameterHash() {
    return Objects.hash(keyWidth, keyCount, columnWidths, products);
  }

  @Override
  public long[] evaluate(
      Party party, int dealer, List<SharedPlane> planes, int wordCount, PlanePool pool) {
    if (wordCount == 0) {
      return new long[countColumns() * keyCount];
    }
    List<List<SharedPlane>> limbs = new ArrayList<>();
    int firstPlane = keyWidth;
    for (int width : columnWidths) {
      limbs.addAll(Lists.partition(planes.subList(firstPlane, firstPlane + width), LIMB_WIDTH));
      firstPlane += width;
    }
    List<SplitColumn> splitLimbs = SplitColumn.splitAll(party, dealer, limbs, wordCount, pool);
    Iterator<SplitColumn> nextLimb = splitLimbs.iterator();
    List<long[]> columns =
        columnWidths.stream()
            .map(width -> convertColumn(party, dealer, nextLimb, width, wordCount))
            .collect(toCollection(ArrayList::new));
    splitLimbs.forEach(limb -> limb.release(pool));
    columns.addAll(
        new RingProducts(party, dealer, wordCount * Long.SIZE).multiplyColumns(columns, products));
    return new KeySums(party, Peer.NEXT.getIndex(dealer), wordCount * Long.SIZE, keyCount)
        .sumColumns(planes.subList(0, keyWidth), columns);
  }

  private int countColumns() {
    return columnWidths.size() + products.size();
  }

  /** Returns additive shares modulo 2^64 of the next limbs' number. The dealer's are zeros. */
  private static long[] convertColumn(
      Party party, int dealer, Iterator<SplitColumn> limbs, int width, int wordCount) {
    int laneCount = wordCount * Long.SIZE;
    boolean isDealer = party.getIndex() == dealer;
    long[] zeros = new long[wordCount];
    long[][] lowPlanes = new long[Long.SIZE][];
    Arrays.fill(lowPlanes, zeros);
    long[] shares = new long[laneCount];
    for (int shift = 0; shift < width; shift += LIMB_WIDTH) {
      SplitColumn limb = limbs.next();
      int lowWidth = limb.lowPlanes().size();
      for (int bit = 0; bit < lowWidth; bit++) {
        lowPlanes[shift + bit] = limb.lowPlanes().get(bit);
      }
      SharedPlane high = new SharedPlane(limb.highPlane(), isDealer ? zeros : limb.highPlane());
      addMultiple(
          shares,
          RingConversion.convertToRing(party, dealer, List.of(high), laneCount),
          1L << shift << lowWidth);
    }
    if (!isDealer && width > 1) {
      boolean isCombiner = party.getIndex() == Peer.NEXT.getIndex(dealer);
      addMultiple(shares, BitMatrix.convertToValues(lowPlanes, laneCount), isCombiner ? 1 : -1);
    }
    return shares;
  }

  static void addMultiple(long[] target, long[] source, long factor) {
    for (int lane = 0; lane < target.length; lane++) {
      target[lane] += factor * source[lane];
    }
  }
}
