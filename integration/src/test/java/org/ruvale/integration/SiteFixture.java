package org.ruvale.integration;

import static org.ruvale.integration.CommandResult.runCommand;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;

/** A loaded cluster of two sites for each subclass, and the requests that their tests share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SiteFixture {
  static final String SITE = "hospital-01";
  static final String OTHER_SITE = "registry-death";
  static final int PERSON_COUNT = 2000;
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  TestCluster cluster;
  private GatewayClient researcher;
  HttpClient http;
  private int queryCount;

  @BeforeAll
  void loadCluster() throws Exception {
    cluster =
        TestCluster.start(
            "site",
            TestCluster.createOptions()
                .setSites(List.of(SITE, OTHER_SITE))
                .setNodeSetting(OTHER_SITE, "column_names", Map.of("Fall", "record_id"))
                .setNodeSetting(OTHER_SITE, "date_format", "dd.MM.yyyy")
                .setNodeSetting(OTHER_SITE, "charset", "windows-1252"));
    cluster.loadPopulation(PERSON_COUNT, 5);
    researcher = cluster.createProject("site-test");
    http = HttpsClients.create(cluster.local.getProfile());
  }

  @AfterAll
  void stopCluster() throws Exception {
    cluster.close();
  }

  String formatTwelvePersons(String procedure) {
    StringBuilder csv =
        new StringBuilder("record_id,given_name,family_name,birth_date,procedures\n");
    for (int day = 1; day <= 12; day++) {
      csv.append(
          "%1$s%2$d,Ilka%3$s,Varga%3$s,19%4$d-07-%2$02d,%1$s\n"
              .formatted(procedure, day, "bdfghjklmprt".substring(day - 1), 41 + 3 * day));
    }
    return csv.toString();
  }

  /** Returns 0 for a suppressed cell. Each call is a new query, and so uses the newest epoch. */
  long countPersons(String condition) throws Exception {
    String query =
        """
        variables: {found: {aggregate: exists, where: "%s"}}
        cohort: found
        measure: {type: count}
        epsilon: %d
        """
            .formatted(condition, 1_000_000 + queryCount++);
    return researcher.runQuery(query).parseBody().at("/cells/0/count").asLong(0);
  }

  /** Like {@link #countPersons}, but counts up to 4 matching records of each person. */
  long countRecords(String condition) throws Exception {
    String query =
        """
        index: {select: all, limit: 4, where: "%s"}
        measure: {type: count}
        epsilon: %d
        """
            .formatted(condition, 1_000_000 + queryCount++);
    return researcher.runQuery(query).parseBody().at("/cells/0/count").asLong(0);
  }

  NodeProcess getReplica(int index) {
    return cluster.local.getNode(
        cluster.local.getNetwork().getNodes(Role.SITE, SITE).get(index).name());
  }

  void ingestText(String csv) throws Exception {
    cluster.createSiteClient(SITE).ingestBatch(BodyPublishers.ofString(csv), IngestOptions.DEFAULT);
  }

  CommandResult runIngest(String site, Object... arguments) throws Exception {
    return runCommand(
        Stream.concat(
                Stream.of("ingest", "--cluster", cluster.local.getDirectory(), "--site", site),
                Stream.of(arguments))
            .toArray());
  }

  Path writeFile(String name, CharSequence text, Charset charset) throws IOException {
    return Files.writeString(cluster.directory.resolve(name), text, charset);
  }
}
