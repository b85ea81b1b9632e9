package org.ruvale.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import org.ruvale.cli.ClusterCommand;
import org.ruvale.cli.ProgressBars;
import org.ruvale.cli.Tables;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.QueryOptions;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.node.TaskGroup;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.ExpectedResult.GroupCounts;
import org.ruvale.verification.oracle.Oracle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description =
        "Generate records, start a cluster, ingest, link, query and print; then clean up.")
final class DemoCommand implements Callable<Integer> {
  private static final String PROJECT = "demo";
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Option(
      names = "--people",
      paramLabel = "N",
      description = "The number of persons (default: 200000).")
  long personCount = 200_000;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "The number of sites (default: 17, or 3 with fewer than 8 cores).")
  int siteCount =
      Runtime.getRuntime().availableProcessors() < 8 ? 3 : Population.DEFAULT_SITES.size();

  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Population population = new Population(personCount, 1, Population.createSiteNames(siteCount));
    Path directory = Files.createTempDirectory("ruvale-demo-");
    LocalCluster cluster =
        LocalCluster.initialize(
            directory.resolve("cluster"),
            new ClusterOptions().setSites(population.sites()).setExpectedPeople(personCount));
    // A shutdown hook also runs after a failure and after Ctrl-C.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));

    reportStep(
        "Generating the records of %,d people at %d sites".formatted(personCount, siteCount));
    PopulationWriter files = new PopulationWriter(directory.resolve("data"), false, false);
    long recordCount = files.writePopulation(population);

    reportStep("Starting %d nodes".formatted(cluster.getNodes().size()));
    ClusterCommand.startWithProgress(cluster, cluster.getNodes());

    reportStep("Ingesting %,d records".formatted(recordCount));
    ingestFiles(cluster.getProfile(), files);
    try (AdminClient admin = new AdminClient(cluster.getProfile())) {
      reportStep("Linking records into persons");
      admin.waitUntilPublished(TIMEOUT);
      admin.createProject(PROJECT, BigDecimal.TEN, new BigDecimal("1e-6"));
    }

    reportStep("Computing 30-day readmission rates on secret shares (examples/readmission.yaml)");
    String query =
        Resources.toString(Resources.getResource("org/ruvale/examples/readmission.yaml"), UTF_8);
    JsonNode result =
        GatewayClient.create(cluster.getProfile(), PROJECT)
            .runQuery(query, QueryOptions.DEFAULT.withTimeout(TIMEOUT), _ -> {})
            .parseBody();

    reportStep("Counting at each site alone, from the synthetic files, for comparison");
    printComparison(result, countPerSite(cluster, files, query, result.path("epoch").asLong()));
    return 0;
  }

  private static void ingestFiles(Profile profile, PopulationWriter files)
      throws IOException, InterruptedException {
    HttpClient http = HttpsClients.create(profile);
    IngestOptions options = new IngestOptions(null, false, false, TIMEOUT, List.of());
    try (ProgressBar progress =
        ProgressBars.createBuilder("Sites", profile.sites().size()).build()) {
      TaskGroup.mapConcurrently(
          List.copyOf(profile.sites().keySet()),
          Runtime.getRuntime().availableProcessors(),
          site -> {
            JsonNode receipt =
                SiteClient.create(http, profile, site)
                    .ingestBatch(BodyPublishers.ofFile(files.getSiteFile(site)), options);
            progress.step();
            return receipt;
          });
    }
  }

  private static Map<List<String>, GroupCounts> countPerSite(
      LocalCluster cluster, PopulationWriter files, String query, long epoch) throws IOException {
    List<String> sites = cluster.getNetwork().sites();
    try (Oracle oracle =
            Oracles.createOracle(
                files.outputDirectory(), sites, cluster.getNetwork().dictionary());
        LinkReader links = new LinkReader(cluster)) {
      for (String site : sites) {
        oracle.setRowOrder(site, links.writeRowOrder(files.outputDirectory(), site));
        oracle.addBatch(site, files.getSiteFile(site));
      }
      oracle.addEpoch(links.readLinks(epoch));
      return oracle.evaluateUnlinked(query, epoch).listGroups().stream()
          .collect(Collectors.toMap(GroupCounts::labels, group -> group));
    }
  }

  private static void printComparison(
      JsonNode result, Map<List<String>, GroupCounts> perSiteCounts) {
    List<ObjectNode> rows = new ArrayList<>();
    for (JsonNode cell : result.path("cells")) {
      ObjectNode row = JsonNodeFactory.instance.objectNode().setAll(cell.path("group").asObject());
      GroupCounts perSite =
          perSiteCounts.get(
              cell.path("group").valueStream().map(label -> label.asString("")).toList());
      if (perSite == null) {
        continue;
      }
      if (cell.path("suppressed").asBoolean()) {
        row.put("linked: persons", "suppressed").put("readmitted", "").put("95% interval", "");
      } else {
        JsonNode interval = cell.path("confidence_interval");
        row.put("linked: persons", cell.path("count").asLong())
            .put("readmitted", formatPercentage(cell.path("rate").asDouble()))
            .put(
                "95% interval",
                formatPercentage(interval.path(0).asDouble())
                    + " to "
                    + formatPercentage(interval.path(1).asDouble()));
      }
      rows.add(
          row.put("unlinked: patients", perSite.count())
              .put(
                  "readmitted at same site",
                  formatPercentage((double) perSite.events() / perSite.count())));
    }
    System.out.println("\n" + Tables.formatTable(rows));
    System.out.printf(
        """

        Linked: released with noise at epsilon %s from epoch %s; no site handed over a record.
        Unlinked: per-site counts added up. They count a person at each hospital again, and miss
        every readmission at another hospital.
        """,
        result.path("epsilon"), result.path("epoch"));
  }

  private static String formatPercentage(double fraction) {
    return "%4.1f%%".formatted(100 * fraction);
  }

  private void deleteCluster(LocalCluster cluster, Path directory) {
    reportStep("Stopping the cluster");
    try {
      cluster.stop();
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | InterruptedException e) {
      System.err.println("ruvale: cannot delete " + directory + ": " + e);
    }
  }

  private void reportStep(String description) {
    System.err.printf(
        "[%3d s] %s%n", Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), description);
  }
}
