package org.ruvale.verification.bench;

import static org.ruvale.verification.bench.ClusterDriver.LOAD_TIMEOUT;

import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.NetworkConfig;
import org.ruvale.node.TaskGroup;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.evaluation.LinkReader;
import tools.jackson.databind.JsonNode;

/** One run against a running cluster: load, warm-up, timed phases, exact queries and the check. */
record Benchmark(
    LocalCluster cluster,
    Workspace workspace,
    List<Phase> phases,
    @Nullable BigDecimal epsilon,
    int warmUpRounds,
    DailyOptions dailyOptions,
    boolean deferCheck,
    TableOutput tableOutput) {
  /** The epsilon at which the noise of every statistic is zero. */
  static final BigDecimal EXACT_EPSILON = new BigDecimal("1e15");

  /** Runs everything; {@code beforeCheck} runs once the cluster is no longer needed. */
  BenchReport runBenchmark(Runnable beforeCheck, PrintStream progress)
      throws IOException, InterruptedException {
    NetworkConfig network = cluster.getNetwork();
    Population population = workspace.getState().population();
    for (Phase phase : phases) {
      var _ = new Fault(cluster, phase);
    }
    Traffic traffic =
        new Traffic(
            population.seed() * 1_000_003 + workspace.getState().runCount(),
            network.sites().size());
    List<List<Traffic.Request>> schedules =
        phases.stream().map(phase -> traffic.createSchedule(phase, epsilon)).toList();
    List<Traffic.Request> warmUp = createRounds(traffic, warmUpRounds, epsilon);
    List<Traffic.Request> exact =
        createRounds(traffic, 1, EXACT_EPSILON.min(network.privacy().maxQueryEpsilon()));
    ClusterDriver driver =
        new ClusterDriver(
            cluster.getProfile(),
            Stream.concat(schedules.stream(), Stream.of(warmUp, exact))
                .flatMap(List::stream)
                .toList());
    BenchReport.Load load = loadCluster(driver, progress);
    new DailyBatches(cluster, workspace, driver).ingestDays(dailyOptions);

    PhaseRunner runner = new PhaseRunner(cluster, workspace, driver);
    List<BenchReport.PhaseReport> reports = new ArrayList<>();
    DeferredAnswers deferred = new DeferredAnswers(workspace.getDirectory());
    AnswerChecker checker;
    try (LinkReader links = new LinkReader(cluster)) {
      checker = new AnswerChecker(links);
      System.err.println("Warming up with " + warmUp.size() + " queries");
      runner.askSequentially(warmUp);
      for (int index = 0; index < phases.size(); index++) {
        System.err.println("Running " + phases.get(index).getDescription());
        PhaseRunner.Outcome outcome = runner.runPhase(phases.get(index), schedules.get(index));
        progress.println("Unchecked: " + outcome.report().formatSummary());
        System.err.println(outcome.report().formatDetails());
        writeTables(outcome, progress);
        reports.add(outcome.report());
        if (deferCheck) {
          deferred.appendAnswers(ReleasedAnswer.listReleased(outcome.answers()));
        } else {
          checker.addAnswers(ReleasedAnswer.listReleased(outcome.answers()));
        }
      }
      if (deferCheck) {
        return new BenchReport(
            population.personCount(), network.sites().size(), load, null, reports);
      }
      checker.addAnswers(deferred.readAnswers());
      checker.addAnswers(ReleasedAnswer.listReleased(runner.askSequentially(exact)));
      TaskGroup.mapConcurrently(
          network.sites(),
          Runtime.getRuntime().availableProcessors(),
          site -> links.prepareRowOrder(workspace.getDirectory(), site));
    }
    beforeCheck.run();
    System.err.println("Checking the answers");
    BenchReport.Check check = checker.checkAnswers(workspace, network);
    if (check.wrongAnswers() == 0) {
      deferred.deleteAnswers();
    }
    return new BenchReport(population.personCount(), network.sites().size(), load, check, reports);
  }

  private void writeTables(PhaseRunner.Outcome outcome, PrintStream progress) throws IOException {
    if (outcome.tables().hasTraces()) {
      Population population = workspace.getState().population();
      BenchReport.PhaseReport report = outcome.report();
      String markdown =
          outcome
              .tables()
              .formatTables(
                  report.phase(),
                  tableOutput.limits,
                  population.personCount() * population.profile().getMeanRecordCount(),
                  report.coreSeconds(),
                  report.operatorBytes() / 1e6);
      tableOutput.writeTables(markdown, progress);
    }
  }

  /** Returns {@code roundCount} queries of each class that the phases use. */
  private List<Traffic.Request> createRounds(
      Traffic traffic, int roundCount, @Nullable BigDecimal queryEpsilon) {
    List<QueryKind> classes =
        phases.stream().flatMap(phase -> phase.listQueryClasses().stream()).distinct().toList();
    List<Traffic.Request> requests = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      classes.forEach(queryClass ->
          requests.add(traffic.createRequest(Duration.ZERO, queryClass, queryEpsilon)));
    }
    return requests;
  }

  /** Ingests the population, or on a loaded cluster any batch that an interrupted run left. */
  private BenchReport.@Nullable Load loadCluster(ClusterDriver driver, PrintStream progress)
      throws IOException, InterruptedException {
    if (workspace.getState().loaded()) {
      for (Workspace.Batch batch : workspace.getState().batches()) {
        JsonNode status =
            driver.commitBatch(batch.site(), workspace.getBatchFile(batch), LOAD_TIMEOUT);
        driver.waitUntilAcknowledged(batch.site(), status, LOAD_TIMEOUT);
      }
      return null;
    }
    FirstLoad firstLoad = new FirstLoad(cluster, tableOutput, progress);
    BenchReport.Load load =
        workspace.isPartitioned()
            ? firstLoad.observeUploads()
            : firstLoad.uploadFiles(workspace, driver);
    workspace.markLoaded();
    return load;
  }
}
