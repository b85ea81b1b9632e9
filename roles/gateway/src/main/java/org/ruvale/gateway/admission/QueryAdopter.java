package org.ruvale.gateway.admission;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.node.Backoff;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this gateway's runs in step with the ledger, whether or not a client waits: it finishes the
 * open queries of failed or restarted gateways, and stops the runs of queries that have ended.
 */
public final class QueryAdopter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryAdopter.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);

  /** The delay between adoptions doubles from 2 s to about an hour. */
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(4096));

  /** Longer than an election. After it, other gateways take this one's queries. */
  private static final Duration MAX_LEDGER_OUTAGE = Duration.ofSeconds(15);

  private final NodeContext context;
  private final LedgerClient ledger;
  private final QueryRunner runner;
  private final GatewayMonitor monitor;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("query-adoption").factory());
  private final Stopwatch sinceScan;
  private List<String> scannedGateways = List.of();
  private volatile long ledgerReadNanos;

  public QueryAdopter(NodeContext context, LedgerClient ledger, QueryRunner runner) {
    this.context = context;
    this.ledger = ledger;
    this.runner = runner;
    monitor = new GatewayMonitor(context);
    sinceScan = Stopwatch.createStarted(context.ticker());
    ledgerReadNanos = context.ticker().read();
  }

  /** Returns whether control has answered this gateway recently. */
  public boolean hasReadLedger() {
    return context.ticker().read() - ledgerReadNanos < MAX_LEDGER_OUTAGE.toNanos();
  }

  public void start() {
    for (Runnable task : List.<Runnable>of(monitor::startProbes, this::scanLedger)) {
      var _ =
          scheduler.scheduleWithFixedDelay(
              () -> runLogged(task), 0, PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Returns whether another gateway has {@code query} and answers as quickly as usual. */
  boolean isRunElsewhere(ControlQuery query) {
    return !query.getGateway().equals(context.self().name())
        && monitor.listResponsiveGateways().contains(query.getGateway());
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  /** Each gateway resumes its own queries; the first live one also adopts those of failed ones. */
  private void scanLedger() {
    List<String> live = monitor.listLiveGateways();
    if (live.equals(scannedGateways) && sinceScan.elapsed().compareTo(SCAN_INTERVAL) < 0) {
      return;
    }
    scannedGateways = live;
    sinceScan.reset().start();
    Set<ControlAttempt> running = runner.listRunningAttempts();
    ControlResponse response = ledger.readOpenQueries();
    List<ControlQuery> openQueries = response.getQueriesList();
    ledgerReadNanos = context.ticker().read();
    Set<ControlAttempt> open = openQueries.stream().map(LedgerClient::toAttempt).collect(toSet());
    running.stream().filter(attempt -> !open.contains(attempt)).forEach(runner::stopRun);
    for (ControlQuery query : openQueries) {
      String owner = live.contains(query.getGateway()) ? query.getGateway() : live.getFirst();
      if (owner.equals(context.self().name()) && isAdoptionDue(query, response.getTimeMillis())) {
        var _ = runner.runAdopted(query);
      }
    }
  }

  /** The count is in the ledger, so a query that crashes its gateway is also retried less often. */
  private boolean isAdoptionDue(ControlQuery query, long controlTimeMillis) {
    Duration delay = BACKOFF.computeDelay(query.getAdoptionCount());
    // The ledger lists a query of this gateway just before its run starts.
    long ownedAtMillis =
        query.getGateway().equals(context.self().name()) ? query.getSubmittedAtMillis() : 0;
    return controlTimeMillis
        >= Math.max(ownedAtMillis, query.getAdoptedAtMillis()) + delay.toMillis();
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.warn("Cannot check the open queries and their gateways: {}", e.getMessage());
    }
  }
}
