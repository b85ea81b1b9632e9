package org.ruvale.mpc.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LanePackingTest {
  private static final int ROW_COUNT = 300;

  @Property(seed = "1", tries = 300)
  void packedKernelsEqualOneWordForEachRow(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 32) int laneCount) {
    Random random = new Random(seed);
    long mask = createMask(random, laneCount);
    var lanes = LanePacking.keepLanes(new long[] {mask});
    int[][] runs = generateRuns(random);
    var builder = new RowTerms.Builder(ROW_COUNT);
    Stream.of(runs).forEach(run -> builder.addRun(run[0], run[1], run[2], run[3]));
    for (int operandCount : new int[] {1, 2, 4}) {
      long[][] x = new long[operandCount][];
      Arrays.setAll(x, _ -> random.longs(ROW_COUNT).toArray());
      long[] expected = new long[ROW_COUNT];
      for (int[] run : runs) {
        for (int step = 0; step < run[3]; step++) {
          int left = run[1] + step;
          int right = run[2] + step;
          expected[run[0] + step] ^=
              mask
                  & switch (operandCount) {
                    case 1 -> x[0][left];
                    case 2 -> x[0][left] & x[1][right];
                    default ->
                        (x[0][left] & x[2][right])
                            ^ (x[0][left] & x[3][right])
                            ^ (x[1][left] & x[2][right]);
                  };
        }
      }
      long[] packed = random.longs(lanes.countWords(ROW_COUNT)).toArray();
      long[][] operands = Stream.of(x).map(lanes::packRows).toArray(long[][]::new);

      PackedKernels.sumTerms(packed, operands, builder.build(), laneCount);

      assertThat(lanes.unpackRows(packed, ROW_COUNT)).isEqualTo(expected);
    }
  }

  @Property(seed = "1", tries = 100)
  void unpackingRestoresTheUsedLanes(
      @ForAll long seed, @ForAll @IntRange(min = 4, max = 20) int wordCount) {
    Random random = new Random(seed);
    long[] usedLanes = new long[wordCount];
    Arrays.setAll(usedLanes, _ -> createMask(random, random.nextInt(3) * random.nextInt(17)));
    var lanes = LanePacking.keepLanes(usedLanes);
    long[] plane = random.longs(7L * wordCount).toArray();
    long[] expected = new long[plane.length];
    Arrays.setAll(expected, index -> plane[index] & usedLanes[index % wordCount]);

    assertThat(lanes.unpackRows(lanes.packRows(plane), 7)).isEqualTo(expected);
  }

  private static long createMask(Random random, int laneCount) {
    long mask = 0;
    while (Long.bitCount(mask) < laneCount) {
      mask |= 1L << random.nextInt(Long.SIZE);
    }
    return mask;
  }

  /** Returns series of runs whose strides are zero, negative, overlapping or wider than a run. */
  private static int[][] generateRuns(Random random) {
    Stream.Builder<int[]> runs = Stream.builder();
    for (int series = 0; series < 10; series++) {
      int length = 1 + random.nextInt(random.nextBoolean() ? 2 : 80);
      int[] strides =
          random.ints(3, -1, 4).map(x -> x * (random.nextBoolean() ? length : 1)).toArray();
      int[] rows = random.ints(3, 0, ROW_COUNT / 2).toArray();
      for (int count = random.nextInt(150); count >= 0; count--) {
        if (Arrays.stream(rows).allMatch(row -> row >= 0 && row + length <= ROW_COUNT)) {
          runs.add(new int[] {rows[0], rows[1], rows[2], length});
          Arrays.setAll(rows, field -> rows[field] + strides[field]);
        }
      }
    }
    return runs.build().toArray(int[][]::new);
  }
}
