package org.ruvale.gateway.execution;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.DoubleMath;
import com.google.common.math.Quantiles;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Halves the shard of a triple that finishes late, and later doubles it again. It compares the
 * shards of one query, because a triple's throughput depends on its load. See journal/growth.md.
 */
final class ShardBalancer {
  private static final int MAX_HALVING_COUNT = 4;

  /** A change moves slices to triples that have not cached them, so it needs this many queries. */
  private static final int SAMPLE_COUNT = 3;

  /** Is added to every duration, so that differences between short queries do not count. */
  private static final double DURATION_OFFSET_MILLIS = 500;

  private static final double MIN_SLOWDOWN_TO_HALVE = 2;
  private static final double MAX_SLOWDOWN_TO_DOUBLE = 1.25;

  /** The range of the time before a shard is doubled. It doubles after each failed probe. */
  private static final Duration MIN_PROBE_DELAY = Duration.ofSeconds(15);

  private static final Duration MAX_PROBE_DELAY = Duration.ofMinutes(2);

  private final Ticker ticker;
  private final Map<Triple, State> states = new HashMap<>();

  private final class State {
    final EvictingQueue<Double> slowdowns = EvictingQueue.create(SAMPLE_COUNT);
    final Stopwatch sinceChange = Stopwatch.createStarted(ticker);
    Duration probeDelay = MIN_PROBE_DELAY;
    boolean wasDoubled;
    int halvingCount;

    void recordSlowdown(double slowdown) {
      slowdowns.add(slowdown);
      if (slowdowns.size() < SAMPLE_COUNT) {
        return;
      }
      if (Collections.min(slowdowns) >= MIN_SLOWDOWN_TO_HALVE) {
        addHalvings(DoubleMath.log2(Collections.min(slowdowns), RoundingMode.FLOOR));
      } else if (halvingCount > 0
          && Collections.max(slowdowns) <= MAX_SLOWDOWN_TO_DOUBLE
          && sinceChange.elapsed().compareTo(wasDoubled ? MIN_PROBE_DELAY : probeDelay) >= 0) {
        addHalvings(-1);
      }
    }

    void addHalvings(int change) {
      if (wasDoubled) {
        boolean hasProbeFailed = change > 0 && sinceChange.elapsed().compareTo(MAX_PROBE_DELAY) < 0;
        probeDelay =
            hasProbeFailed
                ? Comparators.min(probeDelay.multipliedBy(2), MAX_PROBE_DELAY)
                : MIN_PROBE_DELAY;
      }
      wasDoubled = change < 0;
      halvingCount = Math.min(MAX_HALVING_COUNT, halvingCount + change);
      slowdowns.clear();
      sinceChange.reset().start();
    }
  }

  ShardBalancer(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Returns how often each shard of {@code group} is halved, relative to the largest one. */
  synchronized List<Integer> listHalvingCounts(List<Triple> group) {
    List<Integer> counts = group.stream().map(triple -> getState(triple).halvingCount).toList();
    int minCount = Collections.min(counts);
    return counts.stream().map(count -> count - minCount).toList();
  }

  /** Records each shard's evaluation time, unless the shards have changed since its start. */
  synchronized void recordDurations(
      List<Triple> group, List<Integer> halvingCounts, List<Long> durationsMillis) {
    if (group.size() == 1 || !halvingCounts.equals(listHalvingCounts(group))) {
      return;
    }
    for (int index = 0; index < group.size(); index++) {
      List<Long> others = new ArrayList<>(durationsMillis);
      long ownMillis = others.remove(index);
      getState(group.get(index))
          .recordSlowdown(
              (ownMillis + DURATION_OFFSET_MILLIS)
                  / (Quantiles.median().compute(others) + DURATION_OFFSET_MILLIS));
    }
  }

  /** Gives {@code triple} a full shard again, for the time after its exclusion. */
  synchronized void resetTriple(Triple triple) {
    states.remove(triple);
  }

  private State getState(Triple triple) {
    return states.computeIfAbsent(triple, _ -> new State());
  }
}
