package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.integration.CommandResult.runCommand;
import static org.ruvale.integration.CommandResult.runSuccessfully;
import static org.ruvale.integration.CommandResult.runWithInput;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.PortAllocator;
import org.ruvale.config.NodeDescriptor;
import tools.jackson.databind.JsonNode;

/** Uses a cluster through the {@code ruvale} command alone. */
@Tag("cluster")
@Tag("long")
class CommandLineTest {
  private static final String SITES = "hospital-01,hospital-02";
  private static final Path READMISSION = Path.of("../examples/readmission.yaml");

  @TempDir static Path directory;
  private static Path cluster;

  @BeforeAll
  static void loadCluster() throws Exception {
    cluster = directory.resolve("cluster");
    runSuccessfully("generate", "--people", 20_000, "--sites", SITES, "--gzip", "--out", directory);
    // This process keeps the ports from parallel tests; cluster init does so only until it exits.
    int firstPort = PortAllocator.allocateRange(32 * NodeDescriptor.PORT_COUNT);
    runSuccessfully(
        "cluster",
        "init",
        "--cluster",
        cluster,
        "--sites",
        SITES,
        "--expected-people",
        20_000,
        "--first-port",
        firstPort);
    runSuccessfully("cluster", "start", "--cluster", cluster);
    runSuccessfully(
        "ingest",
        "--cluster",
        cluster,
        "--site",
        "hospital-01",
        directory.resolve("hospital-01.csv.gz"));
    runSuccessfully(
        "ingest",
        "--cluster",
        cluster,
        "--site",
        "hospital-02",
        "--no-wait",
        directory.resolve("hospital-02.csv.gz"));
    runSuccessfully("epoch", "wait", "--cluster", cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    JsonNode status =
        runSuccessfully("cluster", "stop", "--cluster", cluster, "--json").parseOutput();
    assertThat(status.path("nodes").findValuesAsString("state")).containsOnly("stopped");
  }

  @Test
  void reportsNodesThatOutliveTheCommandThatStartedThem() throws Exception {
    JsonNode status =
        runSuccessfully("cluster", "status", "--cluster", cluster, "--json").parseOutput();

    assertThat(Path.of(status.path("ca_certificate").asString()))
        .content()
        .startsWith("-----BEGIN CERTIFICATE");
    assertThat(status.path("gateways")).hasSize(2);
    assertThat(status.has("epoch_lag_seconds")).isTrue();
    assertThat(status.path("nodes"))
        .hasSize(22)
        .allSatisfy(node -> {
          assertThat(node.propertyNames()).contains("name", "role", "site", "address");
          assertThat(node.path("state").asString()).isEqualTo("ready");
          assertThat(ProcessHandle.of(node.path("pid").asLong())).isPresent();
          assertThat(Path.of(node.path("data_directory").asString())).isDirectory();
        });
  }

  @Test
  void repeatsAResultForFreeAndRefreshesItForADebit() throws Exception {
    runSuccessfully("project", "create", "--cluster", cluster, "retries", "--epsilon", "2.5");
    assertThat(runQuery("retries", "--dry-run", "--assume", "persons=10000,events=500").output())
        .containsPattern("release_probability.*interval_width.*\\n *rate +1 +1 +0.0086");
    String result = runQuery("retries", "--json").output();
    assertThat(runQuery("retries", "--csv").output()).startsWith("diagnosis,age_band,suppressed,");

    ingestRecord("refresh-1,inpatient,2025-02-01");
    CommandResult retry = runQuery("retries", "--json");
    assertThat(retry.output()).isEqualTo(result);
    assertThat(retry.errorOutput()).contains("A newer epoch exists");
    assertThat(fetchSpentEpsilon("retries")).isEqualTo(1);

    JsonNode estimate = runQuery("retries", "--refresh", "--dry-run", "--json").parseOutput();
    assertThat(estimate.required("free").asBoolean()).isFalse();
    assertThat(runQuery("retries", "--refresh").output()).contains("pneumonia");
    assertThat(fetchSpentEpsilon("retries")).isEqualTo(2);

    ingestRecord("refresh-2,inpatient,2025-02-01");
    CommandResult refusal = runQuery("retries", "--refresh", "--json");
    assertThat(refusal.exitStatus()).isOne();
    assertThat(refusal.parseOutput().path("code").asString()).isEqualTo("budget_exceeded");
  }

  @Test
  void printsLabelsAsTextForTerminalsAndSpreadsheets() throws Exception {
    runSuccessfully("project", "create", "--cluster", cluster, "labels", "--epsilon", "1");
    String query =
        """
        variables: {seen: {aggregate: exists}}
        group_by: {label: "CASE WHEN seen THEN '=1+1' ELSE 'x' END"}
        measure: {type: count}
        epsilon: 1
        """;

    assertThat(
            runWithInput(query, "query", "--cluster", cluster, "--project", "labels", "--csv", "-")
                .output())
        .contains("'=1+1,false,");
    assertThat(
            runWithInput(query, "query", "--cluster", cluster, "--project", "labels", "-").output())
        .contains("\n=1+1 ");
  }

  @Test
  void readsAQueryAndATokenWithByteOrderMarks() throws Exception {
    String project = "study@windows";
    runSuccessfully("project", "create", "--cluster", cluster, project, "--epsilon", "1");
    String token = runSuccessfully("project", "token", "--cluster", cluster, project).output();
    Path query =
        Files.writeString(
            directory.resolve("utf-16.yaml"),
            "\uFEFFmeasure: {type: count}\r\nepsilon: 1\r\n",
            UTF_16LE);

    CommandResult saved =
        runWithInput(
            "\uFEFF" + token, "profile", "token", "--cluster", cluster, "--project", project);

    assertThat(saved.exitStatus()).isZero();
    assertThat(
            runSuccessfully("query", "--cluster", cluster, "--project", project, "--dry-run", query)
                .output())
        .contains("status: valid");
  }

  @Test
  void namesTheLineColumnAndCauseOfABadBatch() throws Exception {
    CommandResult result = ingestRecord("bad-1,inpatient,2025-02-30");

    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains("line 2, column start_date: ");
  }

  @Test
  void distinguishesUsageErrorsFromFailures() throws Exception {
    assertThat(runCommand().exitStatus()).isEqualTo(2);
    assertThat(runCommand("query", "--cluster", cluster).exitStatus()).isEqualTo(2);
    CommandResult failure =
        runCommand("ingest", "--cluster", cluster, "--site", "unknown", READMISSION);
    assertThat(failure.exitStatus()).isOne();
    assertThat(failure.errorOutput())
        .isEqualTo("ruvale: unknown site 'unknown'; sites: hospital-01, hospital-02\n");
  }

  private static CommandResult runQuery(String project, String... options) throws Exception {
    Stream<Object> arguments =
        Stream.of("query", "--cluster", cluster, "--project", project, READMISSION);
    return runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private static CommandResult ingestRecord(String line) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("batch.csv"), "record_id,record_type,start_date\n" + line + "\n");
    return runCommand("ingest", "--cluster", cluster, "--site", "hospital-01", file);
  }

  private static double fetchSpentEpsilon(String project) throws Exception {
    return runSuccessfully("project", "show", "--cluster", cluster, project, "--json")
        .parseOutput()
        .path("epsilon_spent")
        .asDouble();
  }
}
