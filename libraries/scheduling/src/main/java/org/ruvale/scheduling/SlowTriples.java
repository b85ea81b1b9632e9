package org.ruvale.scheduling;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The triples that have been far slower than others on the same query. Its rate would keep such a
 * triple saturated, and every query would wait for it. Not thread-safe.
 */
final class SlowTriples {
  /** The window of the rates. It doubles each time that a triple is still slow afterwards. */
  private static final double MIN_EXCLUSION_SECONDS = 10;

  private static final double MAX_EXCLUSION_SECONDS = 160;

  private record Exclusion(double endSeconds, double durationSeconds) {}

  private final Map<String, Exclusion> exclusions = new HashMap<>();

  void addTriple(String triple, double nowSeconds) {
    if (!containsTriple(triple, nowSeconds)) {
      Exclusion last = exclusions.get(triple);
      double seconds =
          last != null && nowSeconds < last.endSeconds() + 2 * MIN_EXCLUSION_SECONDS
              ? Math.min(MAX_EXCLUSION_SECONDS, 2 * last.durationSeconds())
              : MIN_EXCLUSION_SECONDS;
      exclusions.put(triple, new Exclusion(nowSeconds + seconds, seconds));
    }
  }

  boolean containsTriple(String triple, double nowSeconds) {
    Exclusion exclusion = exclusions.get(triple);
    return exclusion != null && nowSeconds < exclusion.endSeconds();
  }

  /** Returns {@code group} without its slow triples, unless those are most of it. */
  TripleGroup filterGroup(TripleGroup group, double nowSeconds) {
    List<String> others =
        group.usableTriples().stream().filter(x -> !containsTriple(x, nowSeconds)).toList();
    return 2 * others.size() < group.usableTriples().size()
        ? group
        : new TripleGroup(group.placement(), others);
  }
}
