package org.ruvale.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to submit a query.
 *
 * @param epoch overrides the document's epoch
 * @param timeout how long the query may wait, for example for a site, before it is refused
 * @param retryOverloaded whether an {@code overloaded} query is submitted again after {@code
 *     Retry-After}, until {@code timeout}
 * @param assumptions see {@link #withAssumptions}
 */
public record QueryOptions(
    @Nullable Long epoch,
    boolean dryRun,
    Duration timeout,
    boolean retryOverloaded,
    @Nullable String assumptions) {
  public static final QueryOptions DEFAULT = new QueryOptions(null, false, Duration.ofSeconds(60));

  public QueryOptions(@Nullable Long epoch, boolean dryRun, Duration timeout) {
    this(epoch, dryRun, timeout, true);
  }

  public QueryOptions(
      @Nullable Long epoch, boolean dryRun, Duration timeout, boolean retryOverloaded) {
    this(epoch, dryRun, timeout, retryOverloaded, null);
  }

  /**
   * Returns a dry run that also predicts each measure's release.
   *
   * @param assumptions the counts of one group, such as {@code persons=10000,events=500}
   */
  public QueryOptions withAssumptions(String assumptions) {
    return new QueryOptions(epoch, true, timeout, retryOverloaded, assumptions);
  }

  public QueryOptions withEpoch(long epoch) {
    return new QueryOptions(epoch, dryRun, timeout, retryOverloaded, assumptions);
  }

  public QueryOptions withTimeout(Duration timeout) {
    return new QueryOptions(epoch, dryRun, timeout, retryOverloaded, assumptions);
  }

  /** For a caller that counts refusals, such as a benchmark. */
  public QueryOptions withoutOverloadRetries() {
    return new QueryOptions(epoch, dryRun, timeout, false, assumptions);
  }
}
