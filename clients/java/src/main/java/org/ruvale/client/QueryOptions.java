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
 */
public record QueryOptions(
    @Nullable Long epoch, boolean dryRun, Duration timeout, boolean retryOverloaded) {
  public static final QueryOptions DEFAULT = new QueryOptions(null, false, Duration.ofSeconds(60));

  public QueryOptions(@Nullable Long epoch, boolean dryRun, Duration timeout) {
    this(epoch, dryRun, timeout, true);
  }

  public QueryOptions withEpoch(long epoch) {
    return new QueryOptions(epoch, dryRun, timeout, retryOverloaded);
  }

  public QueryOptions withTimeout(Duration timeout) {
    return new QueryOptions(epoch, dryRun, timeout, retryOverloaded);
  }

  /** For a caller that counts refusals, such as a benchmark. */
  public QueryOptions withoutOverloadRetries() {
    return new QueryOptions(epoch, dryRun, timeout, false);
  }
}
