package org.ruvale.engine.schedule;

import static java.util.Comparator.comparingLong;

import java.time.Duration;

/**
 * The one order in which workers grant memory and start batches, and on which all of them agree.
 * The oldest attempt is the least, which minimizes the longest wait.
 */
public record QueryAge(long startMillis, long attemptId) implements Comparable<QueryAge> {
  /** A quarter of the default timeout, so that a sweep's query does not expire on a worker. */
  private static final Duration BACKGROUND_DELAY = Duration.ofSeconds(15);

  public static QueryAge create(long startMillis, boolean background, long attemptId) {
    return new QueryAge(startMillis + (background ? BACKGROUND_DELAY.toMillis() : 0), attemptId);
  }

  @Override
  public int compareTo(QueryAge other) {
    return comparingLong(QueryAge::startMillis)
        .thenComparingLong(QueryAge::attemptId)
        .compare(this, other);
  }
}
