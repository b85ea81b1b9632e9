package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Sizes the shards of triples on separate hosts by their measured speed. A send rate shows a
 * triple's capacity only while the triple is saturated, which its long rounds show. See
 * journal/decisions/overload.md. It is not thread-safe.
 */
final class TripleSpeeds {
  /** A triple is saturated while its rounds take this many times as long as the others'. */
  private static final double SATURATED_ROUND_FACTOR = 2.5;

  /** Is added to the others' rounds, because short rounds differ mostly by their computation. */
  private static final double ROUND_OFFSET_SECONDS = 0.002;

  /** The relative speeds below which a triple gets half of its shard, and none. */
  private static final double MIN_FULL_SPEED = 0.4;

  private static final double MIN_SERVING_SPEED = 0.25;

  /** A busy host stalls a healthy worker for a shorter time. */
  private static final long EXCLUSION_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long HALVING_DELAY_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long HALVING_DURATION_NANOS = Duration.ofSeconds(30).toNanos();

  private final WorkerStates workers;
  private final Ticker ticker;
  private final Map<Triple, State> states = new HashMap<>();

  private final class State {
    long fullSpeedAtNanos = ticker.read();
    long servingSpeedAtNanos = fullSpeedAtNanos;
    long halvedUntilNanos = fullSpeedAtNanos;
  }

  TripleSpeeds(WorkerStates workers, Ticker ticker) {
    this.workers = workers;
    this.ticker = ticker;
  }

  /** Takes one sample of each of {@code triples}, and returns those too slow for any shard. */
  List<Triple> sampleSpeeds(List<Triple> triples) {
    states.keySet().retainAll(triples);
    return triples.stream()
        .filter(triple -> recordSpeed(triple, computeRelativeSpeed(triple, triples)))
        .toList();
  }

  /** Returns how often each shard of {@code group} is halved, relative to the largest one. */
  List<Integer> listHalvingCounts(List<Triple> group) {
    boolean areAllHalved = group.stream().allMatch(this::isHalved);
    return group.stream().map(triple -> !areAllHalved && isHalved(triple) ? 1 : 0).toList();
  }

  /** Returns whether {@code triple} now sends fast enough for a shard beside {@code others}. */
  boolean hasServingRate(Triple triple, List<Triple> others) {
    return computeRelativeRate(triple, others) >= MIN_SERVING_SPEED;
  }

  private boolean isHalved(Triple triple) {
    State state = states.get(triple);
    return state != null && ticker.read() - state.halvedUntilNanos < 0;
  }

  /** Returns whether the triple has been too slow for any shard for the exclusion delay. */
  private boolean recordSpeed(Triple triple, double speed) {
    State state = states.computeIfAbsent(triple, _ -> new State());
    long nowNanos = ticker.read();
    if (speed >= MIN_SERVING_SPEED) {
      state.servingSpeedAtNanos = nowNanos;
    }
    if (speed >= MIN_FULL_SPEED) {
      state.fullSpeedAtNanos = nowNanos;
    } else if (nowNanos - state.fullSpeedAtNanos >= HALVING_DELAY_NANOS) {
      state.halvedUntilNanos = nowNanos + HALVING_DURATION_NANOS;
    }
    return nowNanos - state.servingSpeedAtNanos >= EXCLUSION_DELAY_NANOS;
  }

  /**
   * Returns 1 unless the triple is saturated. A link that all share lengthens the rounds of all.
   */
  private double computeRelativeSpeed(Triple triple, List<Triple> triples) {
    List<Triple> others = triples.stream().filter(other -> !other.equals(triple)).toList();
    List<Double> otherRoundSeconds =
        others.stream()
            .map(other -> computeMean(other, WorkerSpeed::getRoundSeconds))
            .filter(seconds -> seconds > 0)
            .toList();
    boolean isSaturated =
        !otherRoundSeconds.isEmpty()
            && computeMean(triple, speed -> speed.isBusy() ? speed.getRoundSeconds() : 0)
                > SATURATED_ROUND_FACTOR
                    * (Quantiles.median().compute(otherRoundSeconds) + ROUND_OFFSET_SECONDS);
    return isSaturated ? computeRelativeRate(triple, others) : 1;
  }

  private double computeRelativeRate(Triple triple, List<Triple> others) {
    double peakRate =
        others.stream()
            .mapToDouble(other -> computeMean(other, WorkerSpeed::getPeakRate))
            .max()
            .orElse(0);
    return peakRate == 0 ? 1 : computeMean(triple, WorkerSpeed::getCurrentRate) / peakRate;
  }

  private double computeMean(Triple triple, ToDoubleFunction<WorkerSpeed> getValue) {
    return triple.workers().stream()
        .map(workers::getSpeed)
        .mapToDouble(getValue)
        .average()
        .orElseThrow();
  }
}
