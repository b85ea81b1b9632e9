package org.ruvale.linkage;

/** Integer arithmetic on base-2 logarithms, in sixteenths of a bit. Equal on every machine. */
final class Weights {
  static final int BIT = 16;

  private static final int[] SUM_CORRECTIONS = new int[6 * BIT];

  static {
    for (int gap = 0; gap < SUM_CORRECTIONS.length; gap++) {
      SUM_CORRECTIONS[gap] = toWeight(1 + toRatio(-gap));
    }
  }

  private Weights() {}

  static int toWeight(double ratio) {
    return (int) Math.round(BIT * StrictMath.log(ratio) / StrictMath.log(2));
  }

  static double toRatio(int weight) {
    return StrictMath.pow(2, (double) weight / BIT);
  }

  /** Returns the weight of the sum of two ratios. */
  static int addRatios(int first, int second) {
    int gap = Math.abs(first - second);
    return Math.max(first, second) + (gap < SUM_CORRECTIONS.length ? SUM_CORRECTIONS[gap] : 0);
  }
}
