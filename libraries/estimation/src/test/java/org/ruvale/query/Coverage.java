package org.ruvale.query;

import org.hipparchus.distribution.discrete.BinomialDistribution;
import tools.jackson.databind.JsonNode;

/** How many runs released an estimate, and how many of those intervals missed the true value. */
record Coverage(int releasedCount, int missCount) {
  static final Coverage EMPTY = new Coverage(0, 0);

  /** Returns one run's; {@code interval} is missing or has a null bound if it is not released. */
  static Coverage checkInterval(JsonNode interval, double expected) {
    if (!interval.path(0).isNumber()) {
      return EMPTY;
    }
    boolean covers =
        interval.get(0).asDouble() <= expected && expected <= interval.get(1).asDouble();
    return new Coverage(1, covers ? 0 : 1);
  }

  /** Returns the most misses that a coverage of 95% gives with a probability of 99.9%. */
  static int computeMissLimit(int releasedCount) {
    return releasedCount == 0
        ? 0
        : new BinomialDistribution(releasedCount, 0.05).inverseCumulativeProbability(0.999);
  }

  Coverage addRuns(Coverage other) {
    return new Coverage(releasedCount + other.releasedCount, missCount + other.missCount);
  }

  boolean isNominal() {
    return missCount <= computeMissLimit(releasedCount);
  }
}
