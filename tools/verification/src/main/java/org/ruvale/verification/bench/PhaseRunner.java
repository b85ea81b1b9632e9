package org.ruvale.verification.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.bench.BenchReport.PhaseReport;
import org.ruvale.verification.timing.QueryTables;
import org.ruvale.verification.timing.Recording;
import org.ruvale.verification.timing.SpanCollector;
import tools.jackson.databind.JsonNode;

/** Runs one timed phase: queries, batches and a fault, each on its own schedule. */
record PhaseRunner(LocalCluster cluster, Workspace workspace, ClusterDriver driver) {
  private static final Duration BATCH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SPAN_POLL_INTERVAL = Duration.ofSeconds(5);

  /** A phase's answers and figures. */
  record Outcome(List<Answer> answers, PhaseReport report, QueryTables tables) {}

  Outcome runPhase(Phase phase, List<Traffic.Request> requests)
      throws IOException, InterruptedException {
    Fault fault = new Fault(cluster, phase);
    Duration duration = Duration.ofMillis((long) (1000 * phase.durationSeconds));
    List<Workspace.Batch> batches =
        phase.sequentialCount == 0 && phase.batchRowCount > 0
            ? workspace.createBatches(
                (int) Math.ceilDiv(duration.toMillis(), BATCH_INTERVAL.toMillis()),
                phase.batchRowCount)
            : List.of();
    List<NodeDescriptor> nodes = cluster.getNetwork().nodes();
    List<NodeDescriptor> failedNodes =
        fault.listNodes().stream().map(NodeProcess::getDescriptor).toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (FootprintMonitor footprint = new FootprintMonitor(cluster.getNodes());
        SpanCollector spans = new SpanCollector(nodes, SPAN_POLL_INTERVAL)) {
      ResourceUsage before = ResourceUsage.fetchUsage(nodes);
      long start = System.nanoTime();
      List<Future<Double>> batchWaits =
          scheduleBatches(batches, start, ClusterDriver.BATCH_TIMEOUT.plus(duration), executor);
      Future<ResourceUsage> usageAtFault =
          executor.submit(() -> {
            if (!failedNodes.isEmpty()) {
              sleepUntil(start + duration.toNanos() / 3);
            }
            ResourceUsage usage = ResourceUsage.fetchUsage(failedNodes);
            fault.injectFault();
            return usage;
          });
      List<Answer> answers;
      ResourceUsage after;
      Recording recording;
      try {
        answers =
            phase.sequentialCount > 0
                ? askAndCountBytes(requests)
                : askOnSchedule(requests, start, executor);
        after =
            ResourceUsage.fetchUsage(
                    nodes.stream().filter(node -> !failedNodes.contains(node)).toList())
                .addNodes(TaskGroup.awaitResults(List.of(usageAtFault)).getFirst());
        recording = spans.finishRecording();
      } finally {
        usageAtFault.cancel(true);
        fault.repairFault();
      }
      var tables =
          new QueryTables(recording, answers.stream().map(x -> x.toTimedQuery(spans)).toList());
      return new Outcome(
          answers,
          PhaseReport.createReport(
              phase,
              answers,
              TaskGroup.awaitResults(batchWaits),
              footprint.finishSampling(),
              after.subtractUsage(before),
              nodes.size(),
              tables),
          tables);
    } finally {
      executor.shutdownNow();
    }
  }

  List<Answer> askSequentially(List<Traffic.Request> requests) throws InterruptedException {
    List<Answer> answers = new ArrayList<>();
    for (Traffic.Request request : requests) {
      answers.add(driver.submitQuery(request, System.nanoTime()));
    }
    return answers;
  }

  /** Asks one query at a time, so that the workers' counters give the bytes of each. */
  private List<Answer> askAndCountBytes(List<Traffic.Request> requests)
      throws IOException, InterruptedException {
    List<NodeDescriptor> workers =
        cluster.getNodes(Role.AGGREGATOR).stream().map(NodeProcess::getDescriptor).toList();
    List<Answer> answers = new ArrayList<>();
    ResourceUsage before = ResourceUsage.fetchUsage(workers);
    for (Traffic.Request request : requests) {
      Answer answer = driver.submitQuery(request, System.nanoTime());
      ResourceUsage after = ResourceUsage.fetchUsage(workers);
      answers.add(answer.withOperatorBytes(after.subtractUsage(before).getOperatorBytes()));
      before = after;
    }
    return answers;
  }

  /** Open loop: no submission waits for an answer, and a wait counts from the scheduled time. */
  private List<Answer> askOnSchedule(
      List<Traffic.Request> requests, long start, ExecutorService executor)
      throws IOException, InterruptedException {
    List<Future<Answer>> answers = new ArrayList<>();
    for (Traffic.Request request : requests) {
      long due = start + request.offset().toNanos();
      sleepUntil(due);
      answers.add(executor.submit(() -> driver.submitQuery(request, due)));
    }
    return TaskGroup.awaitResults(answers);
  }

  /** A site's batches commit in order, because the oracle must know each row's index. */
  private List<Future<Double>> scheduleBatches(
      List<Workspace.Batch> batches, long start, Duration timeout, ExecutorService executor) {
    Map<String, CountDownLatch> lastCommits = new HashMap<>();
    List<Future<Double>> waits = new ArrayList<>();
    for (Workspace.Batch batch : batches) {
      long due = start + waits.size() * BATCH_INTERVAL.toNanos();
      CountDownLatch previousCommit = lastCommits.getOrDefault(batch.site(), new CountDownLatch(0));
      CountDownLatch commit = new CountDownLatch(1);
      lastCommits.put(batch.site(), commit);
      waits.add(
          executor.submit(() -> {
            sleepUntil(due);
            previousCommit.await();
            JsonNode status =
                driver.commitBatch(batch.site(), workspace.getBatchFile(batch), timeout);
            commit.countDown();
            driver.waitUntilAcknowledged(batch.site(), status, timeout);
            return BenchReport.getSecondsSince(due);
          }));
    }
    return waits;
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
  }
}
