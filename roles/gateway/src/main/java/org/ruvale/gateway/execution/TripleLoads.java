package org.ruvale.gateway.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/** A snapshot of each triple's unfinished work and measured throughput. */
record TripleLoads(Map<Triple, Load> loadsByTriple) {
  /** Throughputs within this factor count as equal, because they vary with the kind of query. */
  private static final double MIN_SLOWDOWN = 2;

  /** A throughput of 0 is unknown, and counts as the highest. */
  record Load(long weight, long bytesPerSecond) {}

  /** Returns when {@code group} would finish another query of {@code weight}, in relative units. */
  double estimateFinishTime(List<Triple> group, long weight) {
    return group.stream()
        .map(triple -> requireNonNull(loadsByTriple.get(triple)))
        .mapToDouble(load -> (load.weight() + weight) * computeSlowdown(load))
        .max()
        .orElseThrow();
  }

  boolean isSlow(Triple triple) {
    return computeSlowdown(requireNonNull(loadsByTriple.get(triple))) > 1;
  }

  boolean isIdle() {
    return loadsByTriple.values().stream().allMatch(load -> load.weight() == 0);
  }

  /** Returns whether equal shards on all triples would finish before the fastest triple alone. */
  boolean isShardingFaster() {
    // The fetch is about half of a query's wait, and shards do not divide it.
    return loadsByTriple.values().stream()
        .allMatch(load -> computeSlowdown(load) <= Math.max(1, loadsByTriple.size() / 2.0));
  }

  private double computeSlowdown(Load load) {
    long highest = loadsByTriple.values().stream().mapToLong(Load::bytesPerSecond).max().orElse(0);
    double slowdown = load.bytesPerSecond() == 0 ? 1 : (double) highest / load.bytesPerSecond();
    return slowdown < MIN_SLOWDOWN ? 1 : slowdown;
  }
}
