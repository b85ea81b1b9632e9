package org.ruvale.gateway.execution;

import com.google.common.base.Ticker;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.Committee;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.gateway.execution.WorkerStates.Health;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.wire.AggregatorCommittee;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the committee that gets the queries. A switch starts with cold caches, so a committee
 * stays until it fails, and all gateways follow the one with the highest term. Thread-safe.
 */
final class CommitteeSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitteeSelector.class);

  /** An operator is replaced one heartbeat timeout later than a single worker. */
  private static final int TIMEOUT_COUNT = 2;

  /** After a pause of the gateway itself, the operators' heartbeats arrive within this time. */
  private static final Duration CONFIRMATION_DELAY = Duration.ofMillis(100);

  /** An earlier observation of a failure than this confirms nothing. */
  private static final Duration MAX_CONFIRMATION_DELAY = Duration.ofSeconds(1);

  /** A gateway that has just started has connected to every running worker after this time. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  private final WorkerStates monitor;
  private final Ticker ticker;
  private final int shardCount;
  private final long startNanos;
  private AggregatorCommittee current = AggregatorCommittee.getDefaultInstance();
  private @Nullable Long failureNanos;

  /** {@code shardCount} is that of the {@link SchedulingSettings}. */
  CommitteeSelector(WorkerStates monitor, Ticker ticker, int shardCount) {
    this.monitor = monitor;
    this.ticker = ticker;
    this.shardCount = shardCount;
    startNanos = ticker.read();
  }

  /** Returns that of the current committee, also if it has failed. */
  synchronized TripleSelector getSelector() {
    AggregatorOperators operators = monitor.getOperators();
    AggregatorCommittee reported = monitor.getLatestCommittee();
    if (CommitteeTerms.ORDER.compare(reported, current) > 0
        && operators
            .findCommittee(reported.getOperatorsList())
            .filter(this::isAvailable)
            .isPresent()) {
      current = reported;
    }
    Committee committee =
        operators
            .findCommittee(current.getOperatorsList())
            .orElse(operators.listCommittees().getFirst());
    return new TripleSelector(monitor, committee, current.getTerm(), shardCount);
  }

  /**
   * Returns the committee for a query. Only a query causes a switch, so idle outages cause none.
   */
  synchronized TripleSelector selectCommittee() {
    TripleSelector selected = getSelector();
    List<Committee> committees = monitor.getOperators().listCommittees();
    Optional<Committee> replacement =
        committees.size() == 1 || isAvailable(selected.getCommittee())
            ? Optional.empty()
            : committees.stream().filter(this::isAvailable).findFirst();
    if (!confirmFailure(replacement.isPresent())) {
      return selected;
    }
    switchCommittee(replacement.orElseThrow());
    return getSelector();
  }

  /**
   * Returns a committee for one query that keeps failing although all workers report, as when two
   * operators cannot reach each other. It is the current one if no other is available.
   *
   * @param failuresByOperator how often each was at either end of that query's failures
   */
  TripleSelector selectAlternative(Multiset<String> failuresByOperator) {
    TripleSelector selected = selectCommittee();
    return listSpares().stream()
        .map(TripleSelector::getCommittee)
        .min(
            Comparator.comparingInt(committee ->
                committee.operators().stream().mapToInt(failuresByOperator::count).sum()))
        .map(committee -> new TripleSelector(monitor, committee, CommitteeTerms.TRIAL, shardCount))
        .orElse(selected);
  }

  /** Returns the available committees other than the current one. */
  List<TripleSelector> listSpares() {
    Committee serving = getSelector().getCommittee();
    return monitor.getOperators().listCommittees().stream()
        .filter(committee -> !committee.equals(serving) && isAvailable(committee))
        .map(committee -> new TripleSelector(monitor, committee, CommitteeTerms.SPARE, shardCount))
        .toList();
  }

  /** Switches to an alternative that has answered a query on which the current committee failed. */
  synchronized void recordAnswer(TripleSelector answering) {
    if (answering.getTerm() == CommitteeTerms.TRIAL
        && !answering.getCommittee().operators().equals(current.getOperatorsList())) {
      switchCommittee(answering.getCommittee());
    }
  }

  /** Returns the operators that have no worker up, unless three others have one. */
  List<String> listUnavailableOperators() {
    AggregatorOperators operators = monitor.getOperators();
    List<String> unavailable =
        operators.listActive().stream()
            .filter(operator ->
                operators.listWorkers(operator).stream()
                    .allMatch(worker -> monitor.getHealth(worker) == Health.DOWN))
            .toList();
    return operators.listActive().size() - unavailable.size() < Committee.SIZE
        ? unavailable
        : List.of();
  }

  /** Returns whether a failure is seen now, and was seen a moment ago. */
  private boolean confirmFailure(boolean hasFailed) {
    long nanos = ticker.read();
    if (!hasFailed || nanos - startNanos < START_DELAY.toNanos()) {
      failureNanos = null;
    } else if (failureNanos == null || nanos - failureNanos > MAX_CONFIRMATION_DELAY.toNanos()) {
      failureNanos = nanos;
    }
    return failureNanos != null && nanos - failureNanos >= CONFIRMATION_DELAY.toNanos();
  }

  private void switchCommittee(Committee committee) {
    LOGGER.warn("queries now run on the committee {}", committee.operators());
    failureNanos = null;
    current =
        AggregatorCommittee.newBuilder()
            .addAllOperators(committee.operators())
            .setTerm(Math.max(current.getTerm(), monitor.getLatestCommittee().getTerm()) + 1)
            .build();
  }

  /** Returns whether each operator has as many responsive workers as the layout needs. */
  private boolean isAvailable(Committee committee) {
    int neededCount = new TripleSelector(monitor, committee, 0, shardCount).countNeededTriples();
    return committee.operators().stream()
        .map(monitor.getOperators()::listWorkers)
        .allMatch(workers ->
            workers.stream().filter(this::isResponsive).count()
                >= Math.min(neededCount, workers.size()));
  }

  private boolean isResponsive(NodeDescriptor worker) {
    return monitor.getHealth(worker).compareTo(Health.LATE) <= 0
        && !monitor.hasTimedOut(worker, TIMEOUT_COUNT);
  }
}
