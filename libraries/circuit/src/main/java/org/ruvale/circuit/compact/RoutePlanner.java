package org.ruvale.circuit.compact;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.mpc.circuit.CircuitGoal;
import org.ruvale.mpc.compact.FirstMemberCompaction;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.ShuffleCompaction;

/**
 * Prices the routes of one chunk. It reads only public values, so the three parties agree.
 *
 * @param recordBits the bits of a person's records
 * @param recordCircuitBits what a party sends for a person, from the records to the units
 * @param recordCircuitRounds the rounds of that circuit; both are for {@link CircuitGoal#FEW_GATES}
 * @param unitBits the bits of a person's units
 * @param tallyBits what a party sends for a person, from the units to the totals
 */
public record RoutePlanner(
    int wordCount,
    long recordBits,
    long recordCircuitBits,
    int recordCircuitRounds,
    long unitBits,
    double tallyBits) {
  /**
   * Local work, in sent bits: for each bit that a pass of a first-member compaction reads, and for
   * each lane and each bit that a shuffle permutes. These are about half of the gates that take as
   * much processor time, because a gate also occupies a link; see journal/decisions/compaction.md.
   */
  private static final double EXTRACTION_COST_PER_BIT = 0.02;

  private static final double SHUFFLE_COST_PER_LANE = 18;
  private static final double SHUFFLE_COST_PER_BIT = 0.3;

  /**
   * A query waits for its deepest chunk. So a chunk's rounds up to its units are free as far as the
   * other chunks need them anyway, and each further one costs some bits; see
   * journal/decisions/record-circuits.md.
   */
  private static final int FREE_ROUND_COUNT = 75;

  private static final double COST_PER_ROUND = 960_000;

  /**
   * What {@link CircuitGoal#FEW_ROUNDS} does to a usual record circuit, which saves compiling it.
   */
  private static final double SHALLOW_BIT_FACTOR = 1.17;

  private static final double SHALLOW_ROUND_FACTOR = 0.76;

  private static final int SHUFFLE_ROUND_COUNT = 4;

  /** A compaction adds rounds and copies, so it must save this part of the dense cost. */
  private static final double MIN_SAVING = 0.1;

  /** 32 MiB for each share. The units of a shuffle are in memory at once. */
  private static final long MAX_SHUFFLED_BITS = 1 << 28;

  /**
   * What a route costs.
   *
   * @param evaluatedShare the lanes of the record circuit, as a part of the chunk's
   * @param goal the cheaper one for the record circuit
   */
  public record Estimate(long sentBytes, double cost, double evaluatedShare, CircuitGoal goal) {}

  /**
   * Returns the cheapest route.
   *
   * @param schedules the first-member compactions that are allowed
   */
  public Route chooseRoute(Capacity capacity, List<GroupSchedule> schedules) {
    List<Route> routes = new ArrayList<>();
    for (ShuffleStage stage : ShuffleStage.values()) {
      routes.add(new Route(null, stage));
      schedules.forEach(schedule -> routes.add(new Route(schedule, stage)));
    }
    double maxCost = (1 - MIN_SAVING) * estimateRoute(Route.DENSE, null).cost();
    return routes.stream()
        .filter(route -> estimateRoute(route, capacity).cost() < maxCost)
        .min(Comparator.comparingDouble(route -> estimateRoute(route, capacity).cost()))
        .orElse(Route.DENSE);
  }

  /** Returns a route's cost. Only a route with a shuffle needs the {@code capacity}. */
  public Estimate estimateRoute(Route route, @Nullable Capacity capacity) {
    Estimate deep = estimateRoute(route, capacity, CircuitGoal.FEW_GATES);
    Estimate shallow = estimateRoute(route, capacity, CircuitGoal.FEW_ROUNDS);
    return shallow.cost() < deep.cost() ? shallow : deep;
  }

  private Estimate estimateRoute(Route route, @Nullable Capacity capacity, CircuitGoal goal) {
    boolean isShallow = goal == CircuitGoal.FEW_ROUNDS;
    double roundCount = recordCircuitRounds * (isShallow ? SHALLOW_ROUND_FACTOR : 1);
    double sentBits = 0;
    double localCost = 0;
    long laneCount = (long) wordCount * Long.SIZE;
    GroupSchedule schedule = route.schedule();
    if (schedule != null) {
      roundCount += FirstMemberCompaction.countRounds(schedule);
      sentBits += (double) FirstMemberCompaction.estimateSentBits(laneCount, schedule);
      localCost +=
          EXTRACTION_COST_PER_BIT
              * (double) (laneCount * recordBits * schedule.wordCounts().size());
      laneCount = (long) schedule.countOutputWords() * Long.SIZE;
      if (route.shuffleStage() != ShuffleStage.RECORDS) {
        sentBits += (double) (laneCount * (recordBits + 1));
      }
    }
    long recordLaneCount = laneCount;
    if (route.shuffleStage() != ShuffleStage.NONE && capacity != null) {
      roundCount += SHUFFLE_ROUND_COUNT;
      boolean shufflesRecords = route.shuffleStage() == ShuffleStage.RECORDS;
      long bits = shufflesRecords ? recordBits : unitBits;
      sentBits +=
          (double)
              ShuffleCompaction.estimateSentBits(
                  laneCount,
                  bits,
                  shufflesRecords && schedule != null,
                  capacity.padding().width(),
                  capacity.value());
      localCost +=
          laneCount * bits > MAX_SHUFFLED_BITS
              ? Double.POSITIVE_INFINITY
              : (double) laneCount * (SHUFFLE_COST_PER_LANE + SHUFFLE_COST_PER_BIT * (double) bits);
      laneCount = (long) ShuffleCompaction.countOutputWords(capacity.value()) * Long.SIZE;
      recordLaneCount = shufflesRecords ? laneCount : recordLaneCount;
    }
    sentBits +=
        (double) (recordLaneCount * recordCircuitBits) * (isShallow ? SHALLOW_BIT_FACTOR : 1)
            + (double) laneCount * tallyBits;
    return new Estimate(
        (long) (sentBits / Byte.SIZE),
        sentBits + localCost + COST_PER_ROUND * Math.max(0, roundCount - FREE_ROUND_COUNT),
        (double) recordLaneCount / Long.SIZE / wordCount,
        goal);
  }
}
