package org.ruvale.shuffler.epoch;

import java.util.List;

/**
 * Bounds on what some batches of one site add to a mix.
 *
 * @param recordCount the added and corrected records, at most. They need cover
 * @param coverCount the added records, at least. Only these cover other sites, because linkers
 *     recognize a corrected record's token
 * @param withdrawalCount the withdrawals, which linkers need not receive with the mix
 */
public record MixCounts(long recordCount, long coverCount, long withdrawalCount) {
  public static final MixCounts ZERO = new MixCounts(0, 0, 0);

  public static MixCounts sumCounts(List<MixCounts> counts) {
    return counts.stream().reduce(ZERO, MixCounts::addCounts);
  }

  public MixCounts addCounts(MixCounts other) {
    return new MixCounts(
        recordCount + other.recordCount,
        coverCount + other.coverCount,
        withdrawalCount + other.withdrawalCount);
  }
}
