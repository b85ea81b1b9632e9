package org.ruvale.scheduling;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The triples that have been far slower than others on the same query. Its rate would keep such a
 * triple saturated, and every query would wait for it. So it gets only <i>probes</i>: single leases
 * that are hedged from the start, until some in a row have finished before their hedges.
 * Thread-safe.
 */
final class SlowTriples {
  /** The time between probes doubles up to the maximum, since each repeats some work. */
  private static final double MIN_PROBE_INTERVAL_SECONDS = 2;

  private static final double MAX_PROBE_INTERVAL_SECONDS = 16;

  /** One light query can win on a slow link, because rounds take most of its time. */
  private static final int REQUIRED_WIN_COUNT = 2;

  private static final class Exclusion {
    final double startSeconds;
    double probeIntervalSeconds = MIN_PROBE_INTERVAL_SECONDS;
    double nextProbeSeconds;
    int winCount;

    Exclusion(double startSeconds) {
      this.startSeconds = startSeconds;
      nextProbeSeconds = startSeconds + probeIntervalSeconds;
    }
  }

  private final Map<String, Exclusion> exclusions = new HashMap<>();

  synchronized void addTriple(String triple, double nowSeconds) {
    exclusions.computeIfAbsent(triple, _ -> new Exclusion(nowSeconds));
  }

  synchronized boolean containsTriple(String triple) {
    return exclusions.containsKey(triple);
  }

  /** Records one of a query's first leases, which is a probe if {@code triple} is slow. */
  synchronized void recordProbe(String triple, double nowSeconds) {
    Exclusion exclusion = exclusions.get(triple);
    if (exclusion != null) {
      exclusion.probeIntervalSeconds =
          Math.min(MAX_PROBE_INTERVAL_SECONDS, 2 * exclusion.probeIntervalSeconds);
      exclusion.nextProbeSeconds = nowSeconds + exclusion.probeIntervalSeconds;
    }
  }

  /** Records that a lease on {@code triple} has finished before any hedge of it. */
  synchronized void recordWin(String triple, double grantedAtSeconds, double nowSeconds) {
    Exclusion exclusion = exclusions.get(triple);
    if (exclusion != null && grantedAtSeconds > exclusion.startSeconds) {
      exclusion.nextProbeSeconds = nowSeconds;
      if (++exclusion.winCount == REQUIRED_WIN_COUNT) {
        exclusions.remove(triple);
      }
    }
  }

  /** Records that the hedges of a lease on {@code triple} have finished first. */
  synchronized void recordLoss(String triple) {
    Exclusion exclusion = exclusions.get(triple);
    if (exclusion != null) {
      exclusion.winCount = 0;
    }
  }

  /** Returns {@code group} without its slow triples, unless those are most of it. */
  synchronized TripleGroup filterGroup(TripleGroup group) {
    return filterGroup(group, Double.NEGATIVE_INFINITY);
  }

  /** Like {@link #filterGroup(TripleGroup)}, but keeps the triples whose probe is due. */
  synchronized TripleGroup filterGroup(TripleGroup group, double nowSeconds) {
    List<String> triples = group.usableTriples();
    if (2 * triples.stream().filter(this::containsTriple).count() > triples.size()) {
      return group;
    }
    return new TripleGroup(
        group.placement(), triples.stream().filter(x -> isUsable(x, nowSeconds)).toList());
  }

  private boolean isUsable(String triple, double nowSeconds) {
    Exclusion exclusion = exclusions.get(triple);
    return exclusion == null || exclusion.nextProbeSeconds <= nowSeconds;
  }
}
