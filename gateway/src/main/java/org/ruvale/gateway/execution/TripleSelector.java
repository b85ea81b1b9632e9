package org.ruvale.gateway.execution;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.ruvale.gateway.execution.WorkerMonitor.Health;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;

/** Chooses the triples for each attempt. */
final class TripleSelector {
  private static final int IDLE_SHARD_COUNT = 4;

  /** The caches of a shard of this size fit a heap of 6 GB. */
  private static final long MAX_SHARD_SLOT_COUNT = 64_000_000;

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

  /** Returns a worker that exceeds {@code silenceLimit} while its operator has a responsive one. */
  Optional<NodeDescriptor> findReplaceableWorker(List<Triple> triples, Duration silenceLimit) {
    return triples.stream()
        .flatMap(triple -> triple.workers().stream())
        .filter(worker -> monitor.getSilence(worker).compareTo(silenceLimit) > 0)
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
   * invalidates those of its workers' own triples, so a brief silence is no reason to form one.
   */
  private List<Triple> formBestTriples() {
    List<List<NodeDescriptor>> workersByOperator = listWorkersByOperator();
    List<Triple> alignedTriples = Triple.formTriples(workersByOperator, _ -> true);
    for (Health level : EnumSet.range(Health.HEALTHY, Health.SILENT)) {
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
    if (hasSharedHosts(triples)) {
      return 1;
    }
    long slotCount = monitor.getSlotCount(triples.getFirst().workers().getFirst());
    long neededCount = Math.ceilDiv(slotCount, MAX_SHARD_SLOT_COUNT);
    if (neededCount > 1) {
      return (int) neededCount;
    }
    return loads.isIdle() && loads.isShardingFaster() ? IDLE_SHARD_COUNT : 1;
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

  private boolean isAtLeast(NodeDescriptor worker, Health level) {
    return monitor.getHealth(worker).compareTo(level) <= 0;
  }

  private static Triple pickRandomly(List<Triple> triples) {
    return triples.get(ThreadLocalRandom.current().nextInt(triples.size()));
  }
}
