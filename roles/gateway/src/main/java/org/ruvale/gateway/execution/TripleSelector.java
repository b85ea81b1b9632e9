package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.gateway.execution.WorkerStates.Health;

/** Chooses the triples for each attempt. */
final class TripleSelector {
  /** A rerun of shards starts with cold caches, so it waits this many times longer for a worker. */
  private static final int SHARDED_TIMEOUT_FACTOR = 3;

  private final WorkerStates monitor;
  private final TripleSpeeds speeds;

  /** These get no query while the others suffice, until a replay shows their recovery. */
  private final Set<Triple> excludedTriples = ConcurrentHashMap.newKeySet();

  /** Those of the excluded triples that were too slow. Their running attempts move too. */
  private final Set<Triple> slowTriples = ConcurrentHashMap.newKeySet();

  private int rotation;

  TripleSelector(WorkerStates monitor, Ticker ticker) {
    this.monitor = monitor;
    speeds = new TripleSpeeds(monitor, ticker);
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
    List<List<Triple>> groups = new ArrayList<>(formGroups(triples, failedTriples::contains));
    if (createPlanner(triples).countNeededShards() == 1) {
      groups.removeIf(failedTriples::containsAll);
    }
    Collections.rotate(groups, rotation++);
    List<Triple> selected =
        groups.stream()
            .min(Comparator.comparingLong(this::getGroupWeight))
            .orElseGet(() ->
                List.of(
                    findUntriedCombination(failedTriples).orElseGet(() -> pickRandomly(triples))));
    addWeight(selected, weight);
    return selected;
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

  void releaseTriples(List<Triple> triples, long weight) {
    addWeight(triples, -weight);
  }

  /** Returns the number of triples, or of groups of shards, that can run queries side by side. */
  int countGroups() {
    return formGroups(formBestTriples(), _ -> false).size();
  }

  /** Returns the first operator's workers, and those of {@code triples} that were just removed. */
  List<NodeDescriptor> listLeaders(List<Triple> triples) {
    return Stream.concat(
            monitor.listWorkersByOperator().getFirst().stream(),
            triples.stream().map(triple -> triple.workers().getFirst()))
        .distinct()
        .toList();
  }

  /**
   * Returns whether an attempt on {@code triples} has shards as small as without any failure.
   *
   * @param halvingCounts those that the attempt started with, as the speeds may have changed since
   */
  synchronized boolean isWholeGroup(List<Triple> triples, List<Integer> halvingCounts) {
    return halvingCounts.stream().allMatch(count -> count == 0)
        && formGroups(formAlignedTriples(), _ -> false).stream()
            .anyMatch(group -> group.size() <= triples.size());
  }

  /** Excludes a slow or failing triple, and returns false if the others are too few for that. */
  synchronized boolean excludeTriple(Triple triple) {
    List<Triple> others = new ArrayList<>(formBestTriples());
    others.remove(triple);
    if (others.size() >= createPlanner(others).countNeededShards()) {
      excludedTriples.add(triple);
    }
    return excludedTriples.contains(triple);
  }

  int countExcludedTriples() {
    return excludedTriples.size();
  }

  /** Returns an excluded triple that is idle and healthy. */
  Optional<Triple> findExcludedTriple() {
    excludedTriples.retainAll(formAlignedTriples());
    slowTriples.retainAll(excludedTriples);
    return excludedTriples.stream()
        .filter(triple -> getWeight(triple) == 0)
        .filter(triple -> triple.workers().stream().allMatch(x -> isAtLeast(x, Health.HEALTHY)))
        .findAny();
  }

  /**
   * Samples the triples' speeds, and excludes the slow ones. It is called at each report interval.
   */
  synchronized void sampleSpeeds() {
    List<Triple> serving = formBestTriples();
    List<Triple> compared =
        hasSharedHosts(serving)
            ? List.of()
            : serving.stream().filter(triple -> !isCold(triple)).toList();
    for (Triple triple : speeds.sampleSpeeds(compared)) {
      if (excludeTriple(triple)) {
        slowTriples.add(triple);
      }
    }
  }

  synchronized List<Integer> listHalvingCounts(List<Triple> group) {
    return speeds.listHalvingCounts(group);
  }

  /**
   * Returns one of {@code running} that is too slow for a shard, and that the others can replace.
   */
  synchronized Optional<Triple> findSlowTriple(List<Triple> running) {
    return running.stream()
        .filter(triple -> isSlow(triple) && !formBestTriples().contains(triple))
        .findFirst();
  }

  boolean isSlow(Triple triple) {
    return slowTriples.contains(triple);
  }

  /**
   * Returns the worker that has caused a failure between two. A stalled worker misses the
   * heartbeats of healthy ones, so its report does not count against them.
   */
  NodeDescriptor chooseFailedWorker(NodeDescriptor reported, NodeDescriptor reporting) {
    return isAtLeast(reported, Health.COLD)
            && (!isAtLeast(reporting, Health.COLD)
                || excludedTriples.stream().anyMatch(triple -> triple.hasWorker(reporting.name())))
        ? reporting
        : reported;
  }

  /** Returns whether {@code triple} now sends as fast as a recovered one does in a replay. */
  synchronized boolean hasRecoveredRate(Triple triple) {
    return speeds.hasServingRate(triple, formBestTriples());
  }

  synchronized void readmitTriple(Triple triple) {
    excludedTriples.remove(triple);
    slowTriples.remove(triple);
  }

  /** Ends all exclusions, for a query whose shards are too large without those triples. */
  synchronized void readmitAllTriples() {
    List.copyOf(excludedTriples).forEach(this::readmitTriple);
  }

  /**
   * Returns the shards of a replay on {@code triple}, in which it has the slices of its group. An
   * excluded triple that can hold the layout runs alone, and spares the busy others.
   */
  synchronized List<Triple> formReplayGroup(Triple triple) {
    List<Triple> triples =
        Stream.concat(Stream.of(triple), formBestTriples().stream())
            .distinct()
            .filter(other ->
                other.equals(triple) || Collections.disjoint(other.workers(), triple.workers()))
            .sorted(
                Comparator.comparingInt(other ->
                    monitor.listWorkersByOperator().getFirst().indexOf(other.workers().getFirst())))
            .toList();
    return hasSharedHosts(triples)
            || (excludedTriples.contains(triple) && createPlanner(triples).countNeededShards() == 1)
        ? List.of(triple)
        : createPlanner(triples).formGroups(triples).stream()
            .filter(group -> group.contains(triple))
            .findFirst()
            .orElse(triples);
  }

  /** Returns a worker whose heartbeat is overdue while its operator has a responsive one. */
  Optional<NodeDescriptor> findReplaceableWorker(List<Triple> triples, int timeoutCount) {
    int factor = triples.size() > 1 ? SHARDED_TIMEOUT_FACTOR : 1;
    return triples.stream()
        .flatMap(triple -> triple.workers().stream())
        .filter(worker -> monitor.hasTimedOut(worker, factor * timeoutCount))
        .filter(worker ->
            monitor.listWorkersByOperator().stream()
                .flatMap(List::stream)
                .filter(other -> other.organization().equals(worker.organization()))
                .anyMatch(other -> isAtLeast(other, Health.SUSPECTED)))
        .findFirst();
  }

  /** Returns an idle triple that gets no queries because one of its workers is cold. */
  Optional<Triple> findColdTriple() {
    List<Triple> servingTriples = formBestTriples();
    return Triple.formTriples(
            monitor.listWorkersByOperator(), worker -> isAtLeast(worker, Health.COLD))
        .stream()
        .filter(triple -> !servingTriples.contains(triple) && getWeight(triple) == 0)
        .filter(triple -> !breaksLiveTriple(triple, formAlignedTriples()))
        .filter(triple ->
            !triple.workers().stream().allMatch(worker -> isAtLeast(worker, Health.HEALTHY)))
        .findFirst();
  }

  /** Returns the operators that have no worker up. */
  List<String> listUnavailableOperators() {
    return monitor.listWorkersByOperator().stream()
        .filter(workers -> workers.stream().noneMatch(worker -> isAtLeast(worker, Health.UNREADY)))
        .map(workers -> workers.getFirst().organization())
        .toList();
  }

  /**
   * Returns the triples that serve queries. A worker on a saturated link can blame any other one,
   * so a suspected triple is preferred to an excluded one.
   */
  private List<Triple> formBestTriples() {
    if (!excludedTriples.isEmpty()) {
      for (Health level : List.of(Health.HEALTHY, Health.SUSPECTED)) {
        List<Triple> triples =
            formAlignedTriples().stream()
                .filter(triple -> !excludedTriples.contains(triple))
                .filter(triple ->
                    triple.workers().stream().allMatch(x -> isAtLeast(x, level) || isAwaited(x)))
                .toList();
        if (triples.size() >= createPlanner(triples).countNeededShards()) {
          return triples;
        }
      }
    }
    return formHealthiestTriples();
  }

  /** Returns the triples of the workers at equal positions, whatever their health. */
  private List<Triple> formAlignedTriples() {
    return Triple.formTriples(monitor.listWorkersByOperator(), _ -> true);
  }

  /** Moving a shard to triples that have not cached it costs more than a short wait. */
  private boolean isAwaited(NodeDescriptor worker) {
    return monitor.isOnlyLate(worker) && !monitor.hasTimedOut(worker, SHARDED_TIMEOUT_FACTOR);
  }

  /**
   * Forms triples of the healthiest workers. A mixed triple starts without cached shares and
   * invalidates those of its workers' own triples, so a late heartbeat is no reason to form one.
   */
  private List<Triple> formHealthiestTriples() {
    List<List<NodeDescriptor>> workersByOperator = monitor.listWorkersByOperator();
    List<Triple> alignedTriples = Triple.formTriples(workersByOperator, _ -> true);
    boolean isSharded = !hasSharedHosts(alignedTriples);
    for (Health level : EnumSet.range(Health.HEALTHY, Health.LATE)) {
      List<Triple> triples =
          Triple.formTriples(
              workersByOperator,
              worker -> isAtLeast(worker, level) || (isSharded && isAwaited(worker)));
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
        monitor.listWorkersByOperator().stream()
            .map(all -> all.stream().filter(worker -> isAtLeast(worker, Health.SUSPECTED)).toList())
            .toList();
    List<Triple> untried =
        Lists.cartesianProduct(responsiveWorkers).stream()
            .map(Triple::new)
            .filter(triple -> !failedTriples.contains(triple))
            .toList();
    return untried.isEmpty() ? Optional.empty() : Optional.of(pickRandomly(untried));
  }

  /** Returns the alternatives for an attempt, without {@code avoided} if the others suffice. */
  private List<List<Triple>> formGroups(List<Triple> serving, Predicate<Triple> avoided) {
    ShardPlanner planner = createPlanner(serving);
    List<Triple> usable = planner.removeIfEnough(serving, avoided);
    return hasSharedHosts(serving)
        ? usable.stream().map(List::of).toList()
        : planner.formGroups(usable);
  }

  private ShardPlanner createPlanner(List<Triple> triples) {
    return new ShardPlanner(
        monitor.listWorkersByOperator().getFirst(),
        hasSharedHosts(triples)
            ? 0
            : triples.stream()
                .mapToLong(triple -> monitor.getSlotCount(triple.workers().getFirst()))
                .max()
                .orElse(0));
  }

  /** Shards add no resources to triples that share hosts, so each query runs on one of them. */
  private static boolean hasSharedHosts(List<Triple> triples) {
    return triples.stream().map(triple -> triple.workers().getFirst().host()).distinct().count()
        < triples.size();
  }

  private void addWeight(List<Triple> triples, long change) {
    triples.forEach(
        triple -> triple.workers().forEach(worker -> monitor.addWeight(worker, change)));
  }

  private long getWeight(Triple triple) {
    return triple.workers().stream().mapToLong(monitor::getWeight).max().orElseThrow();
  }

  private long getGroupWeight(List<Triple> group) {
    return group.stream().mapToLong(this::getWeight).max().orElseThrow();
  }

  /** Such a triple sends little, because the sites' wide columns fill its links. */
  private boolean isCold(Triple triple) {
    return triple.workers().stream().anyMatch(worker -> monitor.getHealth(worker) == Health.COLD);
  }

  private boolean isAtLeast(NodeDescriptor worker, Health level) {
    return monitor.getHealth(worker).compareTo(level) <= 0;
  }

  private static Triple pickRandomly(List<Triple> triples) {
    return triples.get(ThreadLocalRandom.current().nextInt(triples.size()));
  }
}
