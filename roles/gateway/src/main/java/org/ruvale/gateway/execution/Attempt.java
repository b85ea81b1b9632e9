package org.ruvale.gateway.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.Lease;
import org.ruvale.scheduling.QuerySchedule;
import org.ruvale.scheduling.QuerySchedule.Policy;
import org.ruvale.scheduling.TripleGroup;
import org.ruvale.scheduling.TripleLoads;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorCommittee;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorEvent;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorStandbyHome;

/**
 * Runs a {@link QuerySchedule} on the workers. A worker's fault repeats its tasks on other triples.
 * The attempt itself fails only if none is left, or for a cause that no other triple would avoid.
 */
final class Attempt {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What the attempts of a gateway have in common. */
  record Environment(
      NodeContext context,
      WorkerMonitor monitor,
      CommitteeSelector committees,
      TripleLoads loads) {}

  /**
   * How one attempt runs.
   *
   * @param selector that of the attempt's one committee
   * @param triples disjoint; only these get leases
   * @param timeoutCount the heartbeat timeouts after which a worker is replaced
   * @param standbySites those whose columns come from their standby shares
   */
  record Options(
      TripleSelector selector,
      List<Triple> triples,
      Policy policy,
      boolean background,
      int timeoutCount,
      List<String> standbySites) {}

  private final NodeContext context;
  private final WorkerMonitor monitor;
  private final CommitteeSelector committees;
  private final TripleSelector selector;
  private final Options options;
  private final Consumer<AggregatorFailure> onWorkerFailure;
  private final QuerySchedule schedule;
  private final WorkerCalls calls;

  private final Map<String, Triple> triplesByName;

  /** They are fixed for the attempt, so that all leases get the same sharing of a column. */
  private final Set<Triple> standbyHomes = new HashSet<>();

  private final List<Grant> grants = new ArrayList<>();
  private final Map<Long, Grant> liveGrantsById = new HashMap<>();
  private final Set<Grant> weightedGrants = Sets.newIdentityHashSet();
  private final Set<Triple> failedTriples = new HashSet<>();
  private AggregatorFailure lastFailure = AggregatorFailure.getDefaultInstance();
  private @Nullable Release release;
  private boolean isDebited;

  /** {@code onWorkerFailure} is told the cause each time that the attempt leaves a triple. */
  Attempt(
      Environment environment,
      ExecutionRequest query,
      Options options,
      Consumer<AggregatorFailure> onWorkerFailure) {
    context = environment.context();
    monitor = environment.monitor();
    committees = environment.committees();
    selector = options.selector();
    this.options = options;
    this.onWorkerFailure = onWorkerFailure;

    triplesByName = Maps.uniqueIndex(options.triples(), Triple::getName);
    schedule = new QuerySchedule(environment.loads(), query.getRelativePrice(), options.policy());
    List<AggregatorStandbyHome> homes =
        options.standbySites().isEmpty() ? List.of() : chooseStandbyHomes(environment.loads());
    calls =
        new WorkerCalls(
            context.channels(),
            AggregatorEvaluateRequest.newBuilder()
                .setProject(query.project())
                .setQueryId(query.queryId().text())
                .setQuery(query.canonicalQuery())
                .setAdmittedPlan(query.admittedPlan())
                .setEpoch(query.epoch().value())
                .setAttemptId(RANDOM.nextLong())
                .setBackground(options.background())
                .setStartMillis(query.submittedAt().toEpochMilli())
                .setTicket(query.ticket())
                .addAllStandbySites(options.standbySites())
                .addAllStandbyHomes(homes)
                .setCommittee(
                    AggregatorCommittee.newBuilder()
                        .addAllOperators(selector.getCommittee().operators())
                        .setTerm(selector.getTerm()))
                .build());
  }

  /**
   * Returns the query's output.
   *
   * @param awaitDebit blocks once all tasks have their inputs, before any worker opens anything
   * @param checkActive is polled, and throws when the query is cancelled or past its deadline
   */
  long[] run(Runnable awaitDebit, Runnable checkActive) throws AttemptFailedException {
    try {
      standbyHomes.forEach(home -> home.workers().forEach(calls::openCall));
      while (true) {
        if (!isDebited && schedule.isFetched()) {
          awaitDebit.run();
          isDebited = true;
          calls.announceDebit();
          schedule.recordDebit(getSeconds());
        }
        revokeLeases();
        grantLeases();
        updateRelease();
        for (WorkerCalls.Event event : calls.awaitEvents(POLL_INTERVAL)) {
          Optional<long[]> output = handleEvent(event);
          if (output.isPresent()) {
            // The output can overtake the reports of the leases that it includes.
            schedule.listWinners().forEach(lease -> schedule.recordEvaluated(lease, getSeconds()));
            revokeLeases();
            calls.close();
            return output.get();
          }
        }
        checkActive.run();
        checkHeartbeats();
      }
    } finally {
      calls.cancel();
      schedule.close(getSeconds());
      List.copyOf(weightedGrants).forEach(this::removeWeight);
    }
  }

  /** Returns the calls, for a caller that sends its own leases instead of calling {@link #run}. */
  WorkerCalls getCalls() {
    return calls;
  }

  /** Returns the triples that have had a lease. */
  List<Triple> listLeasedTriples() {
    return grants.stream().map(Grant::triple).distinct().toList();
  }

  /** Returns the triples that the attempt has left after a fault of one of their workers. */
  Set<Triple> getFailedTriples() {
    return failedTriples;
  }

  private List<AggregatorStandbyHome> chooseStandbyHomes(TripleLoads loads) {
    List<AggregatorStandbyHome> homes = new ArrayList<>();
    selector
        .assignStandbyTasks(loads.selectRowOwners(List.copyOf(triplesByName.keySet())))
        .forEach((name, tasks) -> {
          Triple triple = requireNonNull(triplesByName.get(name));
          standbyHomes.add(triple);
          homes.add(
              AggregatorStandbyHome.newBuilder()
                  .setTriple(triple.toMessage())
                  .setTasks(ByteString.copyFrom(tasks.toByteArray()))
                  .build());
        });
    return homes;
  }

  private void revokeLeases() {
    for (Lease lease : schedule.takeRevokedLeases()) {
      Grant grant = getGrant(lease);
      liveGrantsById.remove(grant.id());
      removeWeight(grant);
      revokeSession(grant.id(), grant.triple().workers());
    }
  }

  private void grantLeases() throws AttemptFailedException {
    boolean isFirst = grants.isEmpty();
    for (Lease lease : schedule.grantLeases(this::listGroups, getSeconds())) {
      if (!Collections.disjoint(standbyHomes, failedTriples)) {
        throw new AttemptFailedException(lastFailure);
      }
      Grant grant = new Grant(RANDOM.nextLong(), lease, x -> requireNonNull(triplesByName.get(x)));
      grants.add(grant);
      liveGrantsById.put(grant.id(), grant);
      weightedGrants.add(grant);
      AggregatorCommand command = grant.createCommand();
      for (NodeDescriptor worker : grant.triple().workers()) {
        monitor.addWeight(worker, grant.getWeight());
        calls.sendCommand(worker, command);
      }
      grant.rowOwners().forEach(owner -> owner.workers().forEach(calls::openCall));
      String cause = isFirst ? "first" : schedule.isHedge(lease) ? "hedge" : "retry";
      context.metrics().counter("ruvale.gateway.leases", "cause", cause).increment();
    }
  }

  private List<TripleGroup> listGroups() {
    return selector.formGroups(
        options.triples().stream().filter(triple -> !failedTriples.contains(triple)).toList());
  }

  /** Names the expected winners before they finish, so that naming them adds no round trip. */
  private void updateRelease() throws AttemptFailedException {
    List<Lease> winners = schedule.listWinners();
    if (winners.isEmpty()) {
      throw new AttemptFailedException(lastFailure);
    }
    if (release == null || !release.hasWinners(winners)) {
      revokeRelease();
      Release next = new Release(RANDOM.nextLong(), winners, this::getGrant);
      AggregatorCommand command = next.createCommand();
      next.listWorkers().forEach(worker -> calls.sendCommand(worker, command));
      release = next;
    }
  }

  /** Ignores the events of revoked leases and releases. */
  private Optional<long[]> handleEvent(WorkerCalls.Event event) throws AttemptFailedException {
    AggregatorEvent message = event.message();
    Grant grant = liveGrantsById.get(message.getId());
    boolean isOfRelease = release != null && release.getId() == message.getId();
    if (message.hasFailure() && (grant != null || isOfRelease || message.getId() == 0)) {
      handleFailure(
          AggregatorFailure.newBuilder()
              .setReportingWorker(event.worker().name())
              .mergeFrom(message.getFailure())
              .build(),
          grant,
          isOfRelease);
    } else if (release != null && isOfRelease) {
      return release.addShares(event.worker(), message.getOutput());
    } else if (grant != null && message.hasProgress()) {
      schedule.recordProgress(grant.lease(), message.getProgress(), getSeconds());
    } else if (grant != null) {
      Set<NodeDescriptor> workers =
          message.hasFetched() ? grant.fetchedWorkers() : grant.evaluatedWorkers();
      workers.add(event.worker());
      if (workers.size() == grant.triple().workers().size()) {
        if (message.hasFetched()) {
          schedule.recordFetched(grant.lease(), getSeconds());
        } else {
          schedule.recordEvaluated(grant.lease(), getSeconds());
          removeWeight(grant);
        }
      }
    }
    return Optional.empty();
  }

  private void handleFailure(AggregatorFailure failure, @Nullable Grant grant, boolean isOfRelease)
      throws AttemptFailedException {
    if (grant != null) {
      liveGrantsById.remove(grant.id());
      schedule.recordFailure(grant.lease(), getSeconds());
    } else if (isOfRelease) {
      revokeRelease();
    }
    Kind kind = failure.getKind();
    boolean isHedge = grant != null && schedule.isHedge(grant.lease());
    if (kind == Kind.YIELDED || kind == Kind.REVOKED || (isHedge && kind != Kind.TRANSIENT)) {
      return;
    }
    if (failure.getHasUnrelatedShares()) {
      calls.dropRows();
    }
    Optional<NodeDescriptor> worker = findWorker(failure.getWorker());
    // A corrupt sum can come from any of the winners.
    if (kind != Kind.TRANSIENT || worker.isEmpty() || (isOfRelease && failure.getIsCorrupt())) {
      throw new AttemptFailedException(failure);
    }
    NodeDescriptor reporting = findWorker(failure.getReportingWorker()).orElse(worker.get());
    replaceWorker(selector.chooseFailedWorker(worker.get(), reporting), failure);
  }

  private void checkHeartbeats() {
    for (NodeDescriptor worker : calls.listWorkers()) {
      if (selector.isReplaceable(worker, options.timeoutCount()) || isOperatorReplaced(worker)) {
        replaceWorker(worker, WorkerCalls.createFailure(worker, "does not answer"));
      }
    }
  }

  /** Another committee needs a new attempt, which starts once this one has no triple left. */
  private boolean isOperatorReplaced(NodeDescriptor worker) {
    return monitor.hasTimedOut(worker, 1)
        && committees.selectCommittee().getCommittee().getPartyIndex(worker.organization()) < 0;
  }

  /** Fails the leases that need {@code worker} for their sums or their rows. */
  private void replaceWorker(NodeDescriptor worker, AggregatorFailure failure) {
    for (Triple triple : options.triples()) {
      if (triple.workers().contains(worker) && failedTriples.add(triple)) {
        lastFailure = failure;
        monitor.suspectWorker(worker);
        onWorkerFailure.accept(failure);
        for (Lease lease : schedule.listLiveLeases()) {
          Grant grant = getGrant(lease);
          if (grant.triple().equals(triple)
              || (schedule.isFetching(lease)
                  && (grant.rowOwners().contains(triple) || standbyHomes.contains(triple)))) {
            liveGrantsById.remove(grant.id());
            schedule.recordFailure(lease, getSeconds());
          }
        }
      }
    }
  }

  private void revokeRelease() {
    if (release != null) {
      revokeSession(release.getId(), release.listWorkers());
      release = null;
    }
  }

  private void revokeSession(long id, List<NodeDescriptor> workers) {
    AggregatorCommand command = AggregatorCommand.newBuilder().setRevokedId(id).build();
    workers.forEach(worker -> calls.sendCommand(worker, command));
  }

  private void removeWeight(Grant grant) {
    if (weightedGrants.remove(grant)) {
      grant.triple().workers().forEach(worker -> monitor.addWeight(worker, -grant.getWeight()));
    }
  }

  private Optional<NodeDescriptor> findWorker(String name) {
    return options.triples().stream()
        .flatMap(triple -> triple.workers().stream())
        .filter(worker -> worker.name().equals(name))
        .findFirst();
  }

  private Grant getGrant(Lease lease) {
    return grants.get(lease.index());
  }

  private double getSeconds() {
    return context.ticker().read() / 1e9;
  }
}
