package org.ruvale.gateway.execution;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.Committee;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.scheduling.TripleGroup;

/**
 * Forms the triples of one committee that may get leases, from the workers' health. Thread-safe.
 */
final class TripleSelector {
  private final WorkerStates monitor;
  private final Committee committee;
  private final long term;
  private final int shardCount;
  private final List<List<NodeDescriptor>> workersByOperator;
  private final List<String> tripleKeys;

  /** {@code shardCount} is that of the {@link SchedulingSettings}. */
  TripleSelector(WorkerStates monitor, Committee committee, long term, int shardCount) {
    this.monitor = monitor;
    this.committee = committee;
    this.term = term;
    this.shardCount = shardCount;
    AggregatorOperators operators = monitor.getOperators();
    workersByOperator = committee.operators().stream().map(operators::listWorkers).toList();
    tripleKeys = operators.listTripleKeys();
  }

  Committee getCommittee() {
    return committee;
  }

  long getTerm() {
    return term;
  }

  /** Returns the fewest triples whose caches hold the layout. */
  int countNeededTriples() {
    return createPlanner().neededShardCount();
  }

  /**
   * Returns the disjoint triples of an attempt, or none if an operator has no worker.
   *
   * @param failedTriples where this query has failed; they are left out if the others suffice
   */
  List<Triple> selectTriples(Set<Triple> failedTriples) {
    List<Triple> triples = formHealthiestTriples(Health.HEALTHY);
    List<Triple> others = triples.stream().filter(x -> !failedTriples.contains(x)).toList();
    int neededCount = countNeededTriples();
    if (others.size() >= neededCount) {
      return others;
    }
    return triples.isEmpty() || neededCount > 1
        ? triples
        : List.of(findUntriedCombination(failedTriples).orElseGet(() -> pickRandomly(triples)));
  }

  /** Returns also the cold and the suspected triples, for a query that needs their memory. */
  List<Triple> selectResponsiveTriples() {
    return formHealthiestTriples(Health.SUSPECTED);
  }

  /** Groups {@code triples}, without those that have become unresponsive if any other is left. */
  List<TripleGroup> formGroups(List<Triple> triples) {
    List<Triple> responsive =
        triples.stream().filter(triple -> isAtLeast(triple, Health.SUSPECTED)).toList();
    return createPlanner()
        .formGroups(Lists.transform(responsive.isEmpty() ? triples : responsive, Triple::getName));
  }

  /**
   * Adds the triple of {@code reportingWorker} to {@code failedTriples}, as the site may be
   * unreachable for that worker only. If {@code attempt} had a failed triple, too few others were
   * left to avoid any, so the earlier failures are dropped.
   */
  static void recordUnreachableSite(
      Set<Triple> failedTriples, List<Triple> attempt, String reportingWorker) {
    if (!Collections.disjoint(failedTriples, attempt)) {
      failedTriples.clear();
    }
    attempt.stream()
        .filter(triple -> triple.hasWorker(reportingWorker))
        .forEach(failedTriples::add);
  }

  /** Returns the tasks whose standby chunks each of the {@code usable} triples evaluates. */
  Map<String, BitSet> assignStandbyTasks(List<String> usable) {
    return createPlanner().getStandbyPlacement().assignTasks(usable);
  }

  /** Returns the number of groups that can run queries side by side. */
  int countGroups() {
    return formGroups(formHealthiestTriples(Health.HEALTHY)).size();
  }

  /** Returns whether {@code triples} are as many as a query has without any failure. */
  boolean isWholeGroup(List<Triple> triples) {
    return createPlanner()
        .formGroups(Lists.transform(formAlignedTriples(), Triple::getName))
        .stream()
        .anyMatch(group -> group.usableTriples().size() <= triples.size());
  }

  /**
   * Returns the worker that has caused a failure between two. A stalled worker misses the
   * heartbeats of healthy ones, so its report does not count against them.
   */
  NodeDescriptor chooseFailedWorker(NodeDescriptor reported, NodeDescriptor reporting) {
    return isAtLeast(reported, Health.COLD) && !isAtLeast(reporting, Health.COLD)
        ? reporting
        : reported;
  }

  /** Returns whether a worker's heartbeat is overdue while its operator has a responsive one. */
  boolean isReplaceable(NodeDescriptor worker, int timeoutCount) {
    return monitor.hasTimedOut(worker, timeoutCount)
        && workersByOperator.stream()
            .flatMap(List::stream)
            .filter(other -> other.organization().equals(worker.organization()))
            .anyMatch(other -> isAtLeast(other, Health.SUSPECTED));
  }

  /**
   * Returns an idle triple that gets no leases because one of its workers is cold, with the serving
   * triples of its group. Returns none if there is no such triple.
   */
  List<Triple> formWarmUpGroup() {
    List<Triple> serving = formHealthiestTriples(Health.HEALTHY);
    return Triple.formTriples(workersByOperator, x -> isAtLeast(x, Health.COLD)).stream()
        .filter(triple -> !serving.contains(triple) && !isAtLeast(triple, Health.HEALTHY))
        .filter(triple -> triple.workers().stream().allMatch(x -> monitor.getWeight(x) == 0))
        .filter(triple -> !breaksLiveTriple(triple, formAlignedTriples()))
        .findFirst()
        .map(cold -> joinGroup(cold, serving))
        .orElse(List.of());
  }

  private List<Triple> joinGroup(Triple triple, List<Triple> serving) {
    List<Triple> triples = new ArrayList<>(List.of(triple));
    serving.stream()
        .filter(other -> Collections.disjoint(other.workers(), triple.workers()))
        .forEach(triples::add);
    return formGroups(triples).stream()
        .map(TripleGroup::usableTriples)
        .filter(names -> names.contains(triple.getName()))
        .findFirst()
        .map(names -> triples.stream().filter(x -> names.contains(x.getName())).toList())
        .orElse(List.of());
  }

  /** Returns the triples of the workers at equal positions, whatever their health. */
  private List<Triple> formAlignedTriples() {
    return Triple.formTriples(workersByOperator, _ -> true);
  }

  /**
   * Forms triples of the healthiest workers, where all up to {@code bestLevel} count as equal. A
   * mixed triple starts without cached shares and invalidates those of its workers' own triples, so
   * a late heartbeat is no reason to form one.
   */
  private List<Triple> formHealthiestTriples(Health bestLevel) {

    List<Triple> alignedTriples = Triple.formTriples(workersByOperator, _ -> true);
    for (Health level : EnumSet.range(bestLevel, Health.LATE)) {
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
        .anyMatch(other -> isAtLeast(other, Health.UNREADY));
  }

  /** When links between some workers are cut, only a mixed triple may work. */
  private Optional<Triple> findUntriedCombination(Set<Triple> failedTriples) {
    List<List<NodeDescriptor>> responsiveWorkers =
        workersByOperator.stream()
            .map(all -> all.stream().filter(worker -> isAtLeast(worker, Health.SUSPECTED)).toList())
            .toList();
    List<Triple> untried =
        Lists.cartesianProduct(responsiveWorkers).stream()
            .map(Triple::new)
            .filter(triple -> !failedTriples.contains(triple))
            .toList();
    return untried.isEmpty() ? Optional.empty() : Optional.of(pickRandomly(untried));
  }

  private ShardPlanner createPlanner() {
    List<NodeDescriptor> leaders = workersByOperator.getFirst();
    long slotCount =
        workersByOperator.stream()
            .flatMap(List::stream)
            .mapToLong(monitor::getSlotCount)
            .max()
            .orElse(0);
    return ShardPlanner.create(leaders, tripleKeys, slotCount, shardCount);
  }

  private boolean isAtLeast(Triple triple, Health level) {
    return triple.workers().stream().allMatch(worker -> isAtLeast(worker, level));
  }

  private boolean isAtLeast(NodeDescriptor worker, Health level) {
    return monitor.getHealth(worker).compareTo(level) <= 0;
  }

  private static Triple pickRandomly(List<Triple> triples) {
    return triples.get(ThreadLocalRandom.current().nextInt(triples.size()));
  }
}
