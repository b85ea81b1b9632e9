package org.ruvale.verification.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.synthetic.NameFrequencies;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationProfile;
import org.ruvale.verification.Reports;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruvale bench}. The exit status is 1 if an answer is wrong. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Load a generated population, time queries and check every answer.")
public final class BenchCommand implements Callable<Integer> {
  @Option(
      names = "--people",
      paramLabel = "N",
      description = "Persons; 18000000 is the standard population (default: 100000, or as loaded).")
  @Nullable Long personCount;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "standard, or ehr, where 213000 persons have 42M records (default: standard, or as loaded).")
  @Nullable PopulationProfile profile;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The population's seed (default: 1, or as loaded).")
  @Nullable Long seed;

  @Option(
      names = "--site-count",
      paramLabel = "N",
      description = "The sites of a new cluster (default: 17).")
  int siteCount = Population.DEFAULT_SITES.size();

  @Option(
      names = "--epoch-retention",
      paramLabel = "SECONDS",
      description =
          "The epoch_retention_seconds of a new cluster. A phase with batches must be shorter,"
              + " because the check reads its layouts afterwards.")
  @Nullable Long epochRetentionSeconds;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Keep the cluster here, for later runs. It may be an empty one from 'cluster init', also"
              + " with nodes running on other machines (default: a temporary directory).")
  @Nullable Path clusterDirectory;

  @Option(names = "--keep-running", description = "Leave the nodes of --cluster running.")
  boolean keepRunning;

  @Option(
      names = "--partitioned",
      description =
          "The sites of --cluster load the population themselves. Wait for that, and save the answers for 'ruvale check'.")
  boolean isPartitioned;

  @Mixin Phase defaultPhase = new Phase();

  @Option(
      names = "--phase",
      paramLabel = "OPTIONS",
      description =
          "Instead run these phases in order, each given by the options above without dashes: mix=basic,rate=1,kill=gateway-1.")
  List<String> phaseTexts = new ArrayList<>();

  @Option(
      names = "--epsilon",
      paramLabel = "X",
      description = "The epsilon of timed queries (default: 0.1 to 1, and 1 for dense ones).")
  @Nullable BigDecimal epsilon;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "Untimed queries of each class before the first phase (default: 5).")
  int warmUpRounds = 5;

  @Mixin DailyOptions dailyOptions = new DailyOptions();

  @Option(
      names = "--acknowledgements",
      paramLabel = "N",
      description =
          "Instead of queries, time the acknowledgement of N batches of 1000 rows, and three of --daily-rows, under a real network's epoch interval while one site is down.")
  int acknowledgementCount;

  @Option(
      names = "--defer-check",
      description = "Store the answers; the next run on --cluster without this option checks them.")
  boolean deferCheck;

  @Mixin TableOutput tableOutput = new TableOutput();

  @Option(names = "--json", description = "Print only JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Phase> phases =
        phaseTexts.isEmpty()
            ? List.of(defaultPhase)
            : phaseTexts.stream().map(BenchCommand::parsePhase).toList();
    phases.forEach(Phase::checkValues);
    dailyOptions.checkValues();
    tableOutput.checkValues();
    checkArgument(
        epochRetentionSeconds == null || epochRetentionSeconds >= 0,
        "--epoch-retention %s must not be negative",
        epochRetentionSeconds);
    checkArgument(
        epsilon == null || epsilon.signum() > 0, "--epsilon %s must be positive", epsilon);
    checkArgument(!isPartitioned || clusterDirectory != null, "--partitioned needs --cluster");
    checkArgument(!keepRunning || clusterDirectory != null, "--keep-running needs --cluster");
    checkArgument(!deferCheck || clusterDirectory != null, "--defer-check needs --cluster");
    checkArgument(
        epochRetentionSeconds == null
            || clusterDirectory == null
            || !Files.exists(clusterDirectory.resolve("nodes")),
        "--epoch-retention needs a new cluster, but %s has one",
        clusterDirectory);
    Path directory =
        clusterDirectory == null ? Files.createTempDirectory("ruvale-bench-") : clusterDirectory;
    if (acknowledgementCount > 0) {
      AcknowledgementBenchmark.Report times =
          runInDirectory(
              directory,
              (cluster, workspace, _) ->
                  new AcknowledgementBenchmark(cluster, workspace)
                      .runBenchmark(acknowledgementCount, dailyOptions.rowCount));
      System.out.println(Reports.formatReport(times, json));
      return 0;
    }
    BenchReport report =
        runInDirectory(
            directory,
            (cluster, workspace, stopNodes) ->
                new Benchmark(
                        cluster,
                        workspace,
                        phases,
                        epsilon,
                        warmUpRounds,
                        dailyOptions,
                        deferCheck || isPartitioned,
                        tableOutput)
                    .runBenchmark(stopNodes, json ? System.err : System.out));
    System.out.println(Reports.formatReport(report, json));
    if (!json) {
      System.out.printf("%n%s%n", report.formatSummary());
    }
    return report.check() == null || report.check().wrongAnswers() == 0 ? 0 : 1;
  }

  /** A measurement on a running cluster. */
  private interface Run<T> {
    T measureCluster(LocalCluster cluster, Workspace workspace, Runnable stopNodes)
        throws IOException, InterruptedException;
  }

  private <T> T runInDirectory(Path directory, Run<T> run)
      throws IOException, InterruptedException {
    T report;
    try {
      report = runOnCluster(directory, run);
    } catch (IOException | RuntimeException e) {
      System.err.println("The cluster's files and logs are in " + directory);
      throw e;
    }
    if (clusterDirectory == null) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return report;
  }

  private <T> T runOnCluster(Path directory, Run<T> run) throws IOException, InterruptedException {
    Path workDirectory = directory.resolve("bench");
    Population defaults =
        Files.exists(Workspace.getStateFile(workDirectory))
            ? Workspace.readState(workDirectory).population()
            : new Population(100_000, 1, Population.createSiteNames(siteCount));
    Population requested =
        new Population(
            requireNonNullElse(personCount, defaults.personCount()),
            requireNonNullElse(seed, defaults.seed()),
            defaults.sites(),
            requireNonNullElse(profile, defaults.profile()));
    LocalCluster cluster =
        Files.exists(directory.resolve("nodes"))
            ? LocalCluster.open(directory)
            : initializeCluster(directory, requested);
    System.err.printf("Preparing %,d persons%n", requested.personCount());
    Workspace workspace =
        new Workspace(
            workDirectory,
            new Population(
                requested.personCount(),
                requested.seed(),
                cluster.getNetwork().sites(),
                requested.profile()),
            isPartitioned);

    List<NodeProcess> startedNodes =
        cluster.getNodes().stream()
            .filter(node ->
                node.getDescriptor().host().equals("127.0.0.1") && node.findProcess().isEmpty())
            .toList();
    Runnable stopNodes = () -> stopNodes(cluster, keepRunning ? List.of() : startedNodes);
    Thread shutdownHook = new Thread(stopNodes);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      System.err.println("Starting " + startedNodes.size() + " nodes");
      cluster.start(startedNodes, LocalCluster.START_TIMEOUT, _ -> {});
      return run.measureCluster(cluster, workspace, stopNodes);
    } finally {
      stopNodes.run();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private LocalCluster initializeCluster(Path directory, Population population) throws IOException {
    Path nameTable = Files.createTempFile("ruvale-names-", ".csv");
    try {
      NameFrequencies.writeTable(nameTable);
      ClusterOptions options =
          new ClusterOptions()
              .setSites(population.sites())
              .setExpectedPeople(population.personCount())
              .setNameTable(nameTable)
              .setMaxQueryEpsilon(Benchmark.EXACT_EPSILON);
      if (acknowledgementCount > 0) {
        options.setEpochInterval(PrivacyLimits.DEFAULT_EPOCH_INTERVAL);
      }
      if (epochRetentionSeconds != null) {
        options.setNetworkSetting(Role.CONTROL, "epoch_retention_seconds", epochRetentionSeconds);
      }
      return LocalCluster.initialize(directory, options);
    } finally {
      Files.delete(nameTable);
    }
  }

  private static void stopNodes(LocalCluster cluster, List<NodeProcess> nodes) {
    try {
      cluster.stop(nodes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Phase parsePhase(String text) {
    return CommandLine.populateCommand(
        new Phase(),
        Splitter.on(',').splitToStream(text).map(option -> "--" + option).toArray(String[]::new));
  }
}
