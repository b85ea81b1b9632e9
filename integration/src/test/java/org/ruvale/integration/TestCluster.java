package org.ruvale.integration;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;

/**
 * A running cluster of real processes in a temporary directory. Closing it stops the nodes, keeps
 * their logs in {@code target/cluster-logs} and deletes the rest.
 */
final class TestCluster implements AutoCloseable {
  static final List<String> SITES = List.of("hospital-01", "hospital-02", "hospital-03");

  /** An epsilon at which the noise of every statistic is zero with overwhelming probability. */
  static final BigDecimal EXACT_EPSILON = new BigDecimal("1e15");

  final Path directory;
  final LocalCluster local;
  final AdminClient admin;
  private final Thread shutdownHook;

  /** Creates a stopped cluster in a directory that does not exist yet. */
  interface Provisioner {
    LocalCluster provisionCluster(Path directory) throws IOException;
  }

  private TestCluster(String name, Provisioner provisioner) throws IOException {
    directory = Files.createTempDirectory("ruvale-" + name + "-");
    local = provisioner.provisionCluster(directory.resolve("cluster"));
    admin = new AdminClient(local.getProfile());
    shutdownHook =
        new Thread(() ->
            local
                .getNodes()
                .forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly)));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns options for three sites that allow exact answers. */
  static ClusterOptions createOptions() {
    return new ClusterOptions()
        .setSites(SITES)
        .setExpectedPeople(100_000)
        .setMaxQueryEpsilon(new BigDecimal("1e15"));
  }

  static TestCluster start(String name, ClusterOptions options) throws Exception {
    return start(name, directory -> LocalCluster.initialize(directory, options));
  }

  static TestCluster start(String name, Provisioner provisioner) throws Exception {
    TestCluster cluster = new TestCluster(name, provisioner);
    try {
      cluster.local.start(cluster.local.getNodes(), Duration.ofMinutes(5), _ -> {});
    } catch (IOException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** Creates a project whose budget no test exhausts. */
  GatewayClient createProject(String project) throws IOException {
    return createProject(project, new BigDecimal("1e20"));
  }

  GatewayClient createProject(String project, BigDecimal epsilon) throws IOException {
    admin.createProject(project, epsilon, new BigDecimal("1e-3"));
    return GatewayClient.create(local.getProfile(), project);
  }

  SiteClient createSiteClient(String site) throws IOException {
    return SiteClient.create(local.getProfile(), site);
  }

  /** Generates a population for the cluster's sites in {@code directory/data} and ingests it. */
  PopulationWriter loadPopulation(long personCount, long seed) throws Exception {
    PopulationWriter files = new PopulationWriter(directory.resolve("data"), false, false);
    files.writePopulation(new Population(personCount, seed, local.getNetwork().sites()));
    ingestFiles(files);
    return files;
  }

  /** Ingests each site's file, all sites at once, until acknowledged. */
  void ingestFiles(PopulationWriter files) throws Exception {
    try (var executor = Executors.newCachedThreadPool()) {
      for (var upload :
          local.getNetwork().sites().stream()
              .map(site ->
                  executor.submit(() -> createSiteClient(site).ingestFile(files.getSiteFile(site))))
              .toList()) {
        upload.get();
      }
    }
  }

  /** Runs the {@code ruvale} command on this cluster; spaces separate the {@code arguments}. */
  CommandResult runCommand(String arguments) throws Exception {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--cluster", local.getDirectory()))
            .toArray());
  }

  /** Returns the sum of the metrics whose names start with {@code prefix}, over a role's nodes. */
  double sumMetric(Role role, String prefix) throws Exception {
    double sum = 0;
    for (NodeProcess node : local.getNodes(role)) {
      sum +=
          NodeMonitor.fetchMetrics(node.getDescriptor())
              .lines()
              .filter(line -> line.startsWith(prefix))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    return sum;
  }

  /** Starts the named nodes and waits until they are ready. */
  void startNodes(String... names) throws Exception {
    local.start(
        List.of(names).stream().map(local::getNode).toList(), Duration.ofMinutes(3), _ -> {});
  }

  static void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
      throws Exception {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("timeout after " + timeout + ": " + description);
      }
      Thread.sleep(100);
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    admin.close();
    local.stop();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    Path logDirectory =
        Files.createDirectories(
            Path.of("target", "cluster-logs", directory.getFileName().toString()));
    for (NodeProcess node : local.getNodes()) {
      if (Files.exists(node.getLogFile())) {
        Files.copy(node.getLogFile(), logDirectory.resolve(node.getDescriptor().name() + ".log"));
      }
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
