package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.Reports;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** Records and checks a history. The exit status is 1 if it violates a promise. */
@Command(
    name = "verify",
    description = "Record what clients get while nodes fail, and check it against the promises.")
public final class VerifyCommand implements Callable<Integer> {
  /** Low enough that control takes and installs snapshots during a short run. */
  private static final int SNAPSHOT_ENTRY_COUNT = 100;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the data, the queries and the faults (default: 1).")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long faults occur (default: 300).")
  long seconds = 300;

  @Option(
      names = "--people",
      paramLabel = "N",
      description = "The initial population (default: 20000).")
  long personCount = 20_000;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "The number of sites (default: 3, and 5 with --outages).")
  @Nullable Integer requestedSiteCount;

  @Option(
      names = "--standby-sites",
      paramLabel = "N",
      description = "How many sites keep standby shares (default: 1).")
  int standbySiteCount = 1;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Query arrivals each second (default: 1).")
  double queryRate = 1;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description = "Further arrivals at once, after each minute (default: 100).")
  int burstArrivalCount = 100;

  @Option(
      names = "--batch-seconds",
      paramLabel = "S",
      description = "The mean time between a site's batches (default: 4).")
  long batchSeconds = 4;

  @Option(
      names = "--epoch-interval",
      paramLabel = "SECONDS",
      description =
          "The time between epochs, under a real network's policy; with 0 they start at once (default: 5).")
  long epochIntervalSeconds = 5;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      converter = KindConverter.class,
      description =
          "kill, pause, isolate, one-way, partition, delay, wipe, rollback, corrupt, disk-full, clock, site-outage, role-outage, wipe-role, restart-all, rotate-key, add-node, failpoint (default: all).")
  List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--outages",
      arity = "0..1",
      split = ",",
      paramLabel = "KIND",
      converter = OrganizationConverter.class,
      description =
          "Instead of --faults and --seconds, cut off, kill and roll back one organization of each kind in turn: site, standby-site, aggregator, shuffler, linker, control, gateway (default: all).")
  @Nullable List<OrganizationKind> outageKinds;

  @Option(
      names = "--aggregator-operators",
      paramLabel = "N",
      description = "3 or 4 (default: 3, and 4 with --outages).")
  @Nullable Integer aggregatorOperatorCount;

  @Option(
      names = "--concurrent-faults",
      paramLabel = "N",
      description =
          "The most faults at a time (default: 3). With 1, all nodes recover between faults.")
  int maxFaultCount = 3;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Use this running, empty cluster, and inject no faults: they come from outside.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "A new directory for the history and the nodes (default: a temporary one, kept only after a violation).")
  @Nullable Path outputDirectory;

  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the report as JSON.")
  boolean json;

  @Spec @Nullable CommandSpec spec;

  static final class KindConverter implements CommandLine.ITypeConverter<FaultKind> {
    @Override
    public FaultKind convert(String label) {
      return Stream.of(FaultKind.values())
          .filter(kind -> kind.getLabel().equals(label))
          .findFirst()
          .orElseThrow(
              () -> new CommandLine.TypeConversionException("unknown fault '" + label + "'"));
    }
  }

  static final class OrganizationConverter implements CommandLine.ITypeConverter<OrganizationKind> {
    @Override
    public OrganizationKind convert(String label) {
      return Stream.of(OrganizationKind.values())
          .filter(kind -> kind.getLabel().equals(label))
          .findFirst()
          .orElseThrow(() ->
              new CommandLine.TypeConversionException("unknown organization kind '" + label + "'"));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    int siteCount = getSiteCount();
    checkUsage(
        seconds > 0
            && personCount >= 1000
            && queryRate > 0
            && batchSeconds > 0
            && maxFaultCount > 0,
        "--seconds, --rate, --batch-seconds and --concurrent-faults must be positive, and --people at least 1000");
    checkUsage(
        siteCount >= 2 && standbySiteCount >= 0 && standbySiteCount <= siteCount,
        "--sites must be at least 2, and --standby-sites from 0 to --sites");
    checkUsage(
        clusterDirectory != null
            || outageKinds != null
            || !faultKinds.contains(FaultKind.CLOCK)
            || Testbed.findFaketimeLibrary().isPresent(),
        "the fault 'clock' needs libfaketime (Debian: apt-get install libfaketime); install it, or select other --faults");
    if (outageKinds != null) {
      outageKinds = outageKinds.isEmpty() ? List.of(OrganizationKind.values()) : outageKinds;
      checkUsage(clusterDirectory == null, "--outages cannot inject faults into a --cluster");
      checkUsage(
          (standbySiteCount > 0 || !outageKinds.contains(OrganizationKind.STANDBY_SITE))
              && (standbySiteCount < siteCount || !outageKinds.contains(OrganizationKind.SITE)),
          "--standby-sites must leave a site of each kind that --outages names");
      // The workload sizes its budgets by this time.
      seconds =
          2
              * OutageRunner.MIN_OUTAGE.toSeconds()
              * outageKinds.size()
              * FaultInjection.OutageMode.values().length;
      faultKinds = List.of();
    }
    checkUsage(burstArrivalCount >= 0, "--burst must not be negative");
    Path directory =
        (outputDirectory == null
                ? Files.createTempDirectory("ruvale-verify-")
                : Files.createDirectories(outputDirectory))
            .toRealPath();
    if (clusterDirectory == null) {
      recordOnTestbed(directory);
    } else {
      recordOnCluster(directory, LocalCluster.open(clusterDirectory));
    }
    int status = checkHistory(directory);
    if (status == 0 && outputDirectory == null) {
      Disks.deleteDirectory(directory);
    } else {
      System.err.println("The history is in " + directory);
    }
    return status;
  }

  @Command(name = "check", description = "Check a recorded history again.")
  int checkHistory(
      @Parameters(paramLabel = "DIR", description = "The --out of the run.") Path directory)
      throws IOException, InterruptedException {
    Report report = Report.checkHistory(History.readHistory(directory));
    System.out.println(Reports.formatReport(report, json));
    return report.violations().isEmpty() ? 0 : 1;
  }

  @Command(
      name = "scan",
      description =
          "Search the stopped nodes' files and logs on this machine for the markers of a run.")
  int scanCluster(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's directory.")
          Path directory,
      @Option(
              names = "--seed",
              required = true,
              paramLabel = "N",
              description = "The seed of the run.")
          long runSeed)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    List<Event.Sighting> sightings = new ArrayList<>();
    Markers markers =
        new Markers(new PlantedRecords(runSeed, cluster.getNetwork().sites()), sightings::add);
    for (NodeProcess node : cluster.getNodes()) {
      markers.scanNode(node);
    }
    List<Violation> violations = SeparationCheck.findViolations(sightings);
    System.out.println(
        Reports.formatReport(
            ImmutableMap.of(
                "marker_sightings", Report.summarizeSightings(sightings), "violations", violations),
            json));
    return violations.isEmpty() ? 0 : 1;
  }

  private void recordOnTestbed(Path directory) throws IOException, InterruptedException {
    Population population =
        new Population(personCount, seed, Population.createSiteNames(getSiteCount()));
    PlantedRecords planted = new PlantedRecords(seed, population.sites());
    ClusterOptions options =
        new ClusterOptions()
            .setSites(population.sites())
            .setEpochInterval(Duration.ofSeconds(epochIntervalSeconds))
            .setExpectedPeople(personCount)
            .setMaxQueryEpsilon(Researchers.EXACT_EPSILON)
            .setPeriodEpsilonCap(Researchers.PERIOD_EPSILON_CAP)
            .setNetworkSetting(Role.CONTROL, "snapshot_entry_count", SNAPSHOT_ENTRY_COUNT);
    List<String> standbySites = population.sites().subList(0, standbySiteCount);
    standbySites.forEach(options::enableStandbyShares);
    options.setAggregatorOperatorCount(
        requireNonNullElse(aggregatorOperatorCount, outageKinds == null ? 3 : 4));
    if (outageKinds != null) {
      options
          .setOrganizationCount(Role.CONTROL, 3)
          .setOrganizationCount(Role.GATEWAY, 2)
          .setOrganizationCount(Role.SHUFFLER, 2);
    }
    List<Role> growingRoles =
        faultKinds.contains(FaultKind.ADD_NODE) ? FaultKind.ADD_NODE.listRoles() : List.of();
    growingRoles.forEach(role -> options.setNodeCount(role, options.getNodeCount(role) + 1));
    try (HistoryWriter history = new HistoryWriter(directory, population)) {
      Markers markers = new Markers(planted, history::appendEvent);
      Path testbedDirectory = directory.resolve("cluster");
      try (Testbed testbed = new Testbed(testbedDirectory, options, markers, personCount)) {
        for (Role role : growingRoles) {
          testbed.reserveSpareNodes(role);
        }
        LocalCluster cluster = testbed.getCluster();
        history.printProgress("starting " + cluster.getNodes().size() + " nodes in " + directory);
        for (NodeProcess node : cluster.getNodes()) {
          testbed.startNode(node);
        }
        cluster.waitUntilReady(cluster.getNodes(), LocalCluster.START_TIMEOUT, _ -> {});
        var faults =
            new FaultRunner(
                testbed, new FaultSchedule(seed, faultKinds, maxFaultCount), markers, history);
        createWorkload(testbed.getProvisionedCluster(), population, history)
            .recordHistory(
                planted,
                () -> {
                  markers.addEncodings(cluster.getNodes(Role.LINKER));
                  for (NodeProcess node : cluster.getNodes()) {
                    FaultInjection.saveBackup(node);
                  }
                },
                outageKinds == null
                    ? faults
                    : new OutageRunner(faults, outageKinds, standbySites, seed));
      }
      LocalCluster cluster = LocalCluster.open(testbedDirectory);
      // A key rotation replaces all encodings. A linker's last write may be incomplete.
      Retries.testOnce(() -> {
        markers.addEncodings(cluster.getNodes(Role.LINKER));
        return true;
      });
      for (NodeProcess node : cluster.getNodes()) {
        markers.scanNode(node);
      }
    }
  }

  private void recordOnCluster(Path directory, LocalCluster cluster)
      throws IOException, InterruptedException {
    checkUsage(
        cluster.getNetwork().privacy().maxQueryEpsilon().compareTo(Researchers.EXACT_EPSILON) >= 0,
        "the cluster needs --max-query-epsilon " + Researchers.EXACT_EPSILON);
    Population population = new Population(personCount, seed, cluster.getNetwork().sites());
    try (HistoryWriter history = new HistoryWriter(directory, population)) {
      if (Workload.waitUntilReady(cluster, history)) {
        createWorkload(cluster, population, history)
            .recordHistory(
                new PlantedRecords(seed, population.sites()),
                () -> {},
                (duration, _) -> Thread.sleep(duration));
      }
    }
  }

  private Workload createWorkload(
      LocalCluster cluster, Population population, HistoryWriter history) {
    return new Workload(
        cluster,
        population,
        history,
        Duration.ofSeconds(seconds),
        queryRate,
        burstArrivalCount,
        Duration.ofSeconds(batchSeconds));
  }

  private int getSiteCount() {
    return requireNonNullElse(
        requestedSiteCount, outageKinds == null ? 3 : OrganizationKind.MIN_COVERING_SITE_COUNT + 1);
  }

  private void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new CommandLine.ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
