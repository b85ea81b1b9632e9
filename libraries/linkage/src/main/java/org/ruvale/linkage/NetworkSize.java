package org.ruvale.linkage;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What a model assumes about its network before it has seen any encoding.
 *
 * @param people an upper estimate of the persons with records
 * @param small whether all records have {@link BlockKind#SMALL_NETWORK} blocks
 * @param growth how many times as many persons it has as the population for which the weights of
 *     the model were tuned, and at least 1
 */
public record NetworkSize(long people, boolean small, double growth) {
  private static final double TUNED_PEOPLE = 18_000_000;

  /** Up to this many rows, a network's model is fitted again whenever it has grown. */
  private static final long MAX_REFITTED_ROWS = 1_000_000;

  private static final long MIN_PEOPLE = 1_000;
  private static final long MAX_ROWS_PER_PERSON = 8;

  public NetworkSize {
    checkArgument(people > 0, "people must be positive: %s", people);
  }

  public NetworkSize(long people, boolean small) {
    this(people, small, Math.max(1, people / TUNED_PEOPLE));
  }

  /**
   * Estimates the size of a network whose sites have {@code rowCount} rows. A model that is not
   * fitted again must also suit the rows that are still to come, so it uses the persons of its size
   * class, or else {@code expectedPeople}.
   */
  public static NetworkSize estimateSize(long expectedPeople, long rowCount) {
    long maxRowCount = EncodingLayout.findMaxRowCount(expectedPeople, rowCount);
    long finalPeople =
        maxRowCount > 0 ? EncodingLayout.estimatePeople(maxRowCount) : expectedPeople;
    long people = rowCount <= MAX_REFITTED_ROWS ? Math.min(expectedPeople, rowCount) : finalPeople;
    return new NetworkSize(
        Math.max(people, Math.max(MIN_PEOPLE, rowCount / MAX_ROWS_PER_PERSON)),
        EncodingLayout.isSmallNetwork(rowCount));
  }

  /**
   * Returns how often a new model is fitted to the clusters of the previous one. Only in a small
   * network does that converge; see {@code journal/decisions/linkage-model.md}.
   */
  public static int countFitSteps(long rowCount) {
    return EncodingLayout.isSmallNetwork(rowCount) ? 3 : rowCount <= MAX_REFITTED_ROWS ? 1 : 0;
  }

  /**
   * Returns the rows up to which a model that was fitted at {@code rowCount} rows stays in use, or
   * 0 if the network is too large to cluster all records again unasked.
   */
  public static long computeMaxRowCount(long expectedPeople, long rowCount) {
    if (rowCount > MAX_REFITTED_ROWS) {
      return EncodingLayout.findMaxRowCount(expectedPeople, rowCount);
    }
    long limit =
        EncodingLayout.isSmallNetwork(rowCount)
            ? EncodingLayout.MAX_SMALL_NETWORK_ROWS
            : MAX_REFITTED_ROWS;
    return Math.clamp(rowCount + rowCount / 4, 1, limit);
  }
}
