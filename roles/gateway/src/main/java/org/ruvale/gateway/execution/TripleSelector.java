package org.ruvale.gateway.execution;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ruvale.gateway.execution.WorkerMonitor.Health;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;

/** Chooses the triples for each attempt. */
final class TripleSelector {
  private static final int IDLE_SHARD_COUNT = 4;

  /** The caches of a shard of this size fit a heap of 6 GB. */
  private static final long MAX_SHARD_SLOT_COUNT = 64_000_000;

  /** A triple is stalled while it sends at less than this part of another one's peak rate. */
  private static final double STALLED_RATE_SHARE = 0.25;

  private final Supplier<NetworkConfig> network;
  private final WorkerMonitor monitor;
  private int rotation;

  TripleSelector(Supplier<NetworkConfig> network, WorkerMonitor monitor) {
    this.network = network;
    this.monitor = monitor;
  }

  /**
   * Returns one triple for each shard, and adds {@code weight} to each of its workers until {@link
   * #releaseTriples}. Returns none if an operator has no worker.
   *
   * <p>Equally loaded triples take turns, which keeps the caches of all of them warm.
   *
   * @param failedTriples where this query has failed; others are tried first
   */
  synchronized List<Triple> acquireTriples(Set<Triple> failedTriples, long weight) {
    List<Triple> triples = formBestTriples();
    if (triples.isEmpty()) {
      return List.of();
    }
    List<Triple> untried = new ArrayList<>(triples);
    untried.removeAll(failedTriples);
    TripleLoads loads = getLoads(triples);
    List<List<Triple>> groups =
        new ArrayList<>(Triple.groupTriples(untried, countShards(triples, loads)));
    Collections.rotate(groups, rotation++);
    List<Triple> selected =
        groups.stream()
            .min(Comparator.comparingDouble(group -> loads.estimateFinishTime(group, weight)))
            .orElseGet(() ->
                List.of(
                    findUntriedCombination(failedTriples).orElseGet(() -> pickRandomly(triples))));
    addWeight(selected, weight);
    return selected;
  }

  void releaseTriples(List<Triple> triples, long weight) {
    addWeight(triples, -weight);
  }

  /** Returns the number of triples, or of groups of shards, that can run queries side by side. */
  int countGroups() {
    List<Triple> triples = formBestTriples();
    return triples.isEmpty() ? 0 : Triple.groupTriples(triples, countNeededShards(triples)).size();
  }

  /**
   * Acquires triples for a hedge, if one of {@code running} sends much less than they have shown
   * that they can. An attempt that is merely large keeps its links busy, and gets no hedge.
   */
  synchronized List<Triple> acquireHedgeTriples(List<Triple> running, long weight) {
    List<Triple> serving = formBestTriples();
    List<Triple> all = Stream.concat(serving.stream(), running.stream()).distinct().toList();
    if (serving.isEmpty() || hasSharedHosts(all)) {
      return List.of();
    }
    double rate = running.stream().mapToDouble(this::getCurrentRate).max().orElseThrow();
    TripleLoads loads = getLoads(serving);
    List<Triple> others =
        serving.stream()
            // Which of several shards is slow is unknown, so the hedge may use any of their
            // triples.
            .filter(triple -> running.size() > 1 || !running.contains(triple))
            .filter(triple -> rate < STALLED_RATE_SHARE * getPeakRate(triple))
            .toList();
    int shardCount = countNeededShards(serving);
    List<Triple> selected =
        Triple.groupTriples(others, shardCount).stream()
            .filter(group -> group.size() >= shardCount)
            .min(Comparator.comparingDouble(group -> loads.estimateFinishTime(group, weight)))
            .orElse(List.of());
    addWeight(selected, weight);
    return selected;
  }

  /** Returns a worker whose heartbeat is overdue while its operator has a responsive one. */
  Optional<NodeDescriptor> findReplaceableWorker(List<Triple> triples, int timeoutCount) {
    return triples.stream()
        .flatMap(triple -> triple.workers().stream())
        .filter(worker -> monitor.hasTimedOut(worker, timeoutCount))
        .filter(worker ->
            network.get().getNodes(Role.AGGREGATOR, worker.organization()).stream()
                .anyMatch(other -> isAtLeast(other, Health.SUSPECTED)))
        .findFirst();
  }

  /** Returns an idle triple that gets no queries because one of its workers is cold. */
  Optional<Triple> findColdTriple() {
    List<Triple> servingTriples = formBestTriples();
    return Triple.formTriples(listWorkersByOperator(), worker -> isAtLeast(worker, Health.COLD))
        .stream()
        .filter(triple -> !servingTriples.contains(triple) && getWeight(triple) == 0)
        .filter(triple ->
            !breaksLiveTriple(triple, Triple.formTriples(listWorkersByOperator(), _ -> true)))
        .filter(triple ->
            !triple.workers().stream().allMatch(worker -> isAtLeast(worker, Health.HEALTHY)))
        .findFirst();
  }

  /** Returns an idle triple that gets few queries or none because it has been slow. */
  Optional<Triple> findSlowTriple() {
    List<Triple> triples =
        Triple.formTriples(listWorkersByOperator(), _ -> true).stream()
            .filter(triple ->
                triple.workers().stream().allMatch(worker -> isAtLeast(worker, Health.SUSPECTED)))
            .toList();
    if (hasSharedHosts(triples)) {
      return Optional.empty();
    }
    TripleLoads loads = getLoads(triples);
    List<Triple> servingTriples = formBestTriples();
    return triples.stream()
        .filter(triple -> getWeight(triple) == 0)
        .filter(triple -> loads.isSlow(triple) || !servingTriples.contains(triple))
        .findFirst();
  }

  /** Returns the operators that have no worker up. */
  List<String> listUnavailableOperators() {
    NetworkConfig config = network.get();
    return config.aggregatorOperators().stream()
        .filter(operator ->
            config.getNodes(Role.AGGREGATOR, operator).stream()
                .noneMatch(worker -> isAtLeast(worker, Health.UNREADY)))
        .toList();
  }

  /**
   * Forms triples of the healthiest workers. A mixed triple starts without cached shares and
   * invalidates those of its workers' own triples, so a late heartbeat is no reason to form one.
   */
  private List<Triple> formBestTriples() {
    List<List<NodeDescriptor>> workersByOperator = listWorkersByOperator();
    List<Triple> alignedTriples = Triple.formTriples(workersByOperator, _ -> true);
    for (Health level : EnumSet.range(Health.HEALTHY, Health.LATE)) {
      List<Triple> triples =
          Triple.formTriples(workersByOperator, worker -> isAtLeast(worker, level));
      if (!Collections.disjoint(triples, alignedTriples)) {
        return triples.stream()
            .filter(triple -> !breaksLiveTriple(triple, alignedTriples))
            .toList();
      }
    }
    List<NodeDescriptor> usableWorkers = new ArrayList<>();
    for (List<NodeDescriptor> workers : workersByOperator) {
      for (Health level : EnumSet.range(Health.HEALTHY, Health.UNREADY)) {
        if (usableWorkers.addAll(
            workers.stream().filter(worker -> isAtLeast(worker, level)).toList())) {
          break;
        }
      }
    }
    return Triple.formTriples(workersByOperator, usableWorkers::contains);
  }

  /** Returns whether {@code triple} takes a worker from another triple whose workers are all up. */
  private boolean breaksLiveTriple(Triple triple, List<Triple> alignedTriples) {
    return alignedTriples.stream()
        .filter(other ->
            !other.equals(triple) && !Collections.disjoint(other.workers(), triple.workers()))
        .anyMatch(other ->
            other.workers().stream().allMatch(worker -> isAtLeast(worker, Health.UNREADY)));
  }

  /** When links between some workers are cut, only a mixed triple may work. */
  private Optional<Triple> findUntriedCombination(Set<Triple> failedTriples) {
    List<List<NodeDescriptor>> responsiveWorkers =
        listWorkersByOperator().stream()
            .map(all -> all.stream().filter(worker -> isAtLeast(worker, Health.SUSPECTED)).toList())
            .toList();
    List<Triple> untried =
        Lists.cartesianProduct(responsiveWorkers).stream()
            .map(Triple::new)
            .filter(triple -> !failedTriples.contains(triple))
            .toList();
    return untried.isEmpty() ? Optional.empty() : Optional.of(pickRandomly(untried));
  }

  /**
   * Each shard repeats the fetch, so shards pay only on machines of their own: while those are
   * idle, or always if the layout is too large for one of them.
   */
  private int countShards(List<Triple> triples, TripleLoads loads) {
    int neededCount = countNeededShards(triples);
    return neededCount == 1
            && !hasSharedHosts(triples)
            && loads.isIdle()
            && loads.isShardingFaster()
        ? IDLE_SHARD_COUNT
        : neededCount;
  }

  private int countNeededShards(List<Triple> triples) {
    long slotCount = monitor.getSlotCount(triples.getFirst().workers().getFirst());
    return hasSharedHosts(triples)
        ? 1
        : (int) Math.max(1, Math.ceilDiv(slotCount, MAX_SHARD_SLOT_COUNT));
  }

  /**
   * Triples on the same hosts are equally fast, and their measurements include each other's load.
   */
  private TripleLoads getLoads(List<Triple> triples) {
    boolean comparable = !hasSharedHosts(triples);
    return new TripleLoads(
        Maps.toMap(
            triples,
            triple ->
                new TripleLoads.Load(
                    getWeight(triple), comparable ? getBytesPerSecond(triple) : 0)));
  }

  private static boolean hasSharedHosts(List<Triple> triples) {
    return triples.stream().map(triple -> triple.workers().getFirst().host()).distinct().count()
        < triples.size();
  }

  private void addWeight(List<Triple> triples, long change) {
    triples.forEach(
        triple -> triple.workers().forEach(worker -> monitor.addWeight(worker, change)));
  }

  private List<List<NodeDescriptor>> listWorkersByOperator() {
    NetworkConfig config = network.get();
    return config.aggregatorOperators().stream()
        .map(operator -> config.getNodes(Role.AGGREGATOR, operator))
        .toList();
  }

  private long getWeight(Triple triple) {
    return triple.workers().stream().mapToLong(monitor::getWeight).max().orElseThrow();
  }

  private long getBytesPerSecond(Triple triple) {
    return triple.workers().stream().mapToLong(monitor::getBytesPerSecond).min().orElseThrow();
  }

  private double getCurrentRate(Triple triple) {
    return triple.workers().stream()
        .mapToDouble(worker -> monitor.getSendRate(worker).getCurrentRate())
        .sum();
  }

  private double getPeakRate(Triple triple) {
    return triple.workers().stream()
        .mapToDouble(worker -> monitor.getSendRate(worker).getPeakRate())
        .sum();
  }

  private boolean isAtLeast(NodeDescriptor worker, Health level) {
    return monitor.getHealth(worker).compareTo(level) <= 0;
  }

  private static Triple pickRandomly(List<Triple> triples) {
    return triples.get(ThreadLocalRandom.current().nextInt(triples.size()));
  }
}
