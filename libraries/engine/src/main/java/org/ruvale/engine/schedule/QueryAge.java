package org.ruvale.engine.schedule;

import static java.util.Comparator.comparingLong;

/** A total order of the attempts, on which all workers agree. The oldest is the least. */
public record QueryAge(long startMillis, long attemptId) implements Comparable<QueryAge> {
  /** A background query counts as much younger as it does in the {@link FairQueue}. */
  public static QueryAge create(long startMillis, boolean background, long attemptId) {
    return new QueryAge(
        startMillis + (background ? FairQueue.BACKGROUND_DELAY.toMillis() : 0), attemptId);
  }

  @Override
  public int compareTo(QueryAge other) {
    return comparingLong(QueryAge::startMillis)
        .thenComparingLong(QueryAge::attemptId)
        .compare(this, other);
  }
}
