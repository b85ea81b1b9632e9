package org.ruvale.gateway.execution;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.Loops;
import org.ruvale.scheduling.QuerySchedule.Policy;
import org.ruvale.scheduling.TripleGroup;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorLease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the wide columns that queries use in the caches of the spare committees, so that a switch
 * need not fetch them. It leases an answered query to them and never announces the debit, so they
 * open nothing. See journal/decisions/committees.md.
 */
final class SpareCacheFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpareCacheFiller.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A column is leased again after this time, for new segments and against its eviction. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(20);

  /** A fill is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 2;

  /** A worker's connection count changes when it restarts, and so loses its caches. */
  private record Key(List<Triple> triples, long connectionCount, String column) {}

  private final Attempt.Environment environment;
  private final Semaphore permit = new Semaphore(1);
  private final Cache<String, Boolean> usedColumns =
      CacheBuilder.newBuilder().maximumSize(4096).expireAfterAccess(REFRESH_INTERVAL).build();
  private final Cache<Key, Boolean> filledKeys =
      CacheBuilder.newBuilder().expireAfterWrite(REFRESH_INTERVAL).build();

  SpareCacheFiller(Attempt.Environment environment) {
    this.environment = environment;
  }

  /** Starts the fills that an answered query can do, unless one is running. */
  void recordQuery(ExecutionRequest query) {
    List<TripleSelector> spares = environment.committees().listSpares();
    List<String> reusedColumns =
        spares.isEmpty()
            ? List.of()
            : query.wideColumns().stream()
                .filter(column -> usedColumns.asMap().put(column, true) != null)
                .toList();
    if (!reusedColumns.isEmpty() && permit.tryAcquire()) {
      Thread.startVirtualThread(
          Loops.continueOnFailure(() -> {
            try {
              spares.forEach(spare -> fillCommittee(spare, query, reusedColumns));
            } finally {
              permit.release();
            }
          }));
    }
  }

  private void fillCommittee(TripleSelector spare, ExecutionRequest query, List<String> columns) {
    WorkerMonitor monitor = environment.monitor();
    List<Triple> responsive = spare.selectResponsiveTriples();
    for (TripleGroup group : spare.formGroups(responsive)) {
      List<Triple> triples =
          responsive.stream().filter(x -> group.usableTriples().contains(x.getName())).toList();
      List<NodeDescriptor> workers = triples.stream().flatMap(x -> x.workers().stream()).toList();
      long connectionCount = workers.stream().mapToLong(monitor::countConnections).sum();
      List<Key> keys = Lists.transform(columns, x -> new Key(triples, connectionCount, x));
      if (workers.stream().allMatch(monitor::hasSpareCache)
          && !filledKeys.asMap().keySet().containsAll(keys)) {
        // A fill that fails is not repeated sooner, since it costs the serving workers too.
        keys.forEach(key -> filledKeys.put(key, true));
        var options =
            new Attempt.Options(
                spare,
                triples,
                Policy.ROUND_ROBIN,
                true,
                1,
                List.copyOf(monitor.listStandbySites()));
        Stopwatch stopwatch = Stopwatch.createStarted();
        leaseHomeTasks(
            new Attempt(environment, query, options, _ -> {}).getCalls(), group, triples);
        Uninterruptibles.sleepUninterruptibly(stopwatch.elapsed().multipliedBy(PAUSE_FACTOR));
      }
    }
  }

  /** Leases each triple all its home tasks, since any division may follow a switch. */
  private void leaseHomeTasks(WorkerCalls calls, TripleGroup group, List<Triple> triples) {
    try {
      for (Triple triple : triples) {
        var tasks =
            ByteString.copyFrom(group.placement().getHomeTasks(triple.getName()).toByteArray());
        var lease =
            AggregatorLease.newBuilder()
                .setId(RANDOM.nextLong())
                .setTriple(triple.toMessage())
                .setTasks(tasks)
                .setHomeTasks(tasks)
                .addAllRowOwners(Lists.transform(triples, Triple::toMessage));
        AggregatorCommand command = AggregatorCommand.newBuilder().setLease(lease).build();
        triple.workers().forEach(worker -> calls.sendCommand(worker, command));
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      int pendingCount = calls.listWorkers().size();
      while (pendingCount > 0 && stopwatch.elapsed().compareTo(TIMEOUT) < 0) {
        for (WorkerCalls.Event event : calls.awaitEvents(POLL_INTERVAL)) {
          if (event.message().hasFailure()) {
            LOGGER.info(
                "a spare committee has not cached its columns: {}",
                event.message().getFailure().getMessage());
            return;
          }
          pendingCount -= event.message().hasCached() ? 1 : 0;
        }
      }
      environment
          .context()
          .metrics()
          .counter("ruvale.gateway.spare.fills")
          .increment(pendingCount == 0 ? 1 : 0);
    } finally {
      calls.cancel();
    }
  }
}
