package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.ruvale.integration.CommandResult.runProgram;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.ingest.UnchangedUploads;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SiteUnchangedUploads;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A site as its staff use it, on real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class SiteTest extends SiteFixture {
  /** Runs first, while the linkers' files hold only the generated population. */
  @Test
  @Order(1)
  void privacyEvaluationReadsTheLinkersFiles() throws Exception {
    JsonNode report =
        runSuccessfully(
                "evaluate",
                "privacy",
                "--cluster",
                cluster.local.getDirectory(),
                "--people",
                PERSON_COUNT,
                "--seed",
                5,
                "--no-control",
                "--no-unlisted-name",
                "--json")
            .parseOutput();
    assertThat(report.at("/block_scoped/recovery/frequency_alignment/family_names").asDouble())
        .isLessThan(5);
    // Known patients lead to the right neighbors only if each encoding met its own record.
    assertThat(
            report
                .at("/block_scoped/recovery/known_patients_overlap_100/identity_precision")
                .asDouble())
        .isGreaterThan(90);
  }

  /** A model is fitted again whenever a small network has grown by a quarter. */
  @Test
  @Order(2)
  void correctionsDoNotCountAsGrowthOfTheNetwork() throws Exception {
    List<String> lines = Files.readAllLines(cluster.directory.resolve("data/" + SITE + ".csv"));
    assertThat(lines.getFirst()).endsWith(",cost");
    long modelVersion = cluster.admin.getControl().readState().latestEpoch().getModelVersion();
    long personCount = countPersons("record_type IS NOT NULL");
    for (String cost : List.of(",1", ",2")) {
      ingestText(
          lines.stream()
              .skip(1)
              .map(line -> line.substring(0, line.lastIndexOf(',')) + cost)
              .collect(joining("\n", lines.getFirst() + "\n", "")));
    }
    assertThat(countPersons("cost = 2")).isGreaterThan(PERSON_COUNT / 2);
    assertThat(cluster.admin.getControl().readState().latestEpoch().getModelVersion())
        .isEqualTo(modelVersion);
    // The encodings have the name counts of a later horizon, which is a larger sample.
    assertThat(countPersons("record_type IS NOT NULL")).isBetween(personCount - 5, personCount + 5);
  }

  @Test
  void configuredFormatGivesTheValuesAndLinksOfTheCleanFile() throws Exception {
    StringBuilder clean =
        new StringBuilder(
            "record_id,given_name,family_name,birth_date,start_date,hba1c,procedures\n");
    StringBuilder local =
        new StringBuilder(
            "Export 2025\r\n\r\nHbA1c;Fall;Given Name;FAMILY_NAME;birth date;start_date;procedures\r\n");
    for (int day = 1; day <= 12; day++) {
      String names = "Jürgen%1$s,Größler%1$s".formatted("bdfghjklmprt".substring(day - 1));
      clean.append(
          "f%d,%s,19%d-03-%1$02d,2025-02-%1$02d,7.5,FA\n".formatted(day, names, 40 + 3 * day));
      local.append(
          "7,5;f%d;%s;%1$02d.03.19%d;%1$d.2.2025;FB\r\n;;;;;;\r\n"
              .formatted(day, names.replace(',', ';'), 40 + 3 * day));
    }
    cluster.createSiteClient(SITE).ingestFile(writeFile("clean.csv", clean, UTF_8));
    Path localFile = writeFile("local.csv", local, Charset.forName("windows-1252"));

    JsonNode dryRun = runIngest(OTHER_SITE, localFile, "--dry-run", "--json").parseOutput();
    assertThat(dryRun.get("status").asString()).isEqualTo("valid");
    assertThat(dryRun.at("/quality/identifier_problems/missing_address").asInt()).isEqualTo(12);
    assertThat(countPersons("has_code(procedures, 'FB')")).isZero();

    assertThat(runIngest(OTHER_SITE, localFile).output()).contains("published");
    String values = " AND hba1c = 7.5 AND month(start_date) = 2 AND age BETWEEN 48 AND 81";
    assertThat(countPersons("has_code(procedures, 'FB')" + values)).isEqualTo(12);
    assertThat(countPersons("has_code(procedures, 'FA', 'FB')")).isEqualTo(12);
  }

  @Test
  void columnParameterOverridesAConfiguredNameInAnotherCase() throws Exception {
    JsonNode receipt =
        parseBody(
            sendRequest(
                OTHER_SITE,
                "POST",
                "/v1/batches?dry_run=true&column=fall%3Dpatient_id",
                "record_id;Fall\nr1;p1\n"));
    assertThat(receipt.path("added").asInt()).as("%s", receipt).isOne();
  }

  @Test
  void invalidFileNamesLineColumnAndCauseAndChangesNothing() throws Exception {
    long batchCount = countBatches();
    String csv = "record_id,start_date,bmi\nok,2025-01-02,25\nbad,01/02/2025,5\n";
    CommandResult result = runIngest(SITE, writeFile("invalid.csv", csv, UTF_8));
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("invalid.csv", "line 3", "start_date", "date_format", "bmi", "10.0 to 80.0");
    HttpResponse<String> response = postBatch(0, "record_id,ward\nr,3\n");
    assertThat(response.statusCode()).isEqualTo(422);
    assertThat(parseBody(response).at("/errors/0/column").asString()).isEqualTo("ward");
    assertThat(countBatches()).isEqualTo(batchCount);
  }

  @Test
  void sameBytesAreARetryUnlessALaterBatchTouchedThem() throws Exception {
    String original = "record_id,bmi\nretry,25\n";
    JsonNode first = parseBody(postBatch(0, original));
    JsonNode retry = parseBody(postBatch(1, original));
    assertThat(retry.get("batch_id")).isEqualTo(first.get("batch_id"));
    assertThat(retry.get("replayed").asBoolean()).isTrue();

    assertThat(postBatch(1, "record_id,bmi\nretry,26\n").statusCode()).isIn(200, 202);
    assertThat(postBatch(0, original).statusCode()).isEqualTo(409);
    long batchCount = countBatches();
    for (int replica = 0; replica < 2; replica++) {
      HttpResponse<String> keyed =
          postBatch(replica, original, "Idempotency-Key", "k", "Prefer", "wait=200");
      assertThat(keyed.statusCode()).isEqualTo(200);
      assertThat(parseBody(keyed).get("epoch").asLong()).isPositive();
    }
    assertThat(
            parseBody(postBatch(0, original + "x,27\n", "Idempotency-Key", "k"))
                .get("code")
                .asString())
        .isEqualTo("idempotency_key_reused");
    assertThat(countBatches()).isEqualTo(batchCount + 1);
  }

  @Test
  void sameBytesStoreTheirCorrectionsOnceTheyAreReadDifferently() throws Exception {
    String csv = "record_id,bmi\nreread,25\n";
    String firstId = parseBody(postBatch(0, csv)).get("batch_id").asString();
    postBatch(0, "record_id,bmi\nreread,26\n");
    // An earlier release has read the file as the stored value 26, and so found it unchanged.
    var network = cluster.local.getNetwork();
    NodeDirectory directory = getReplica(0).getDirectory();
    var identity =
        new TlsIdentity(
            directory.getCertificateFile(),
            directory.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
            () -> network);
    try (var channels = new RpcChannels(identity);
        var control =
            new ControlClient(
                () -> network.getNodes(Role.CONTROL).stream().map(node -> node.name()).toList(),
                name -> channels.getChannel(network.getNode(name)),
                null)) {
      ControlRegister register = control.readRegister(UnchangedUploads.getRegisterKey(SITE));
      var uploads = SiteUnchangedUploads.parseFrom(register.getValue()).toBuilder();
      uploads
          .setUpdatedAtMillis(uploads.getUpdatedAtMillis() + 1)
          .addUploadsBuilder()
          .setBatchId("misread")
          .setUploadDigest(control.findBatch(SITE, firstId).orElseThrow().getMetadata())
          .setEndRow(control.readState().getHead(SITE).getRowCount());
      control.writeRegister(
          register.getKey(), register.getVersion(), uploads.build().toByteString());
    }

    JsonNode correction = parseBody(postBatch(0, csv));
    assertThat(correction.get("replayed").asBoolean()).isFalse();
    assertThat(correction.get("corrected").asInt()).isOne();
    JsonNode retry = parseBody(postBatch(1, csv));
    assertThat(retry.get("replayed").asBoolean()).isTrue();
    assertThat(retry.get("batch_id")).isEqualTo(correction.get("batch_id"));
    cluster.admin.waitUntilPublished(TIMEOUT);
  }

  @Test
  void nonAsciiIdempotencyKeysAreDistinct() throws Exception {
    // Release 0.2.0 sent the key "Jänner" like this.
    String january = "record_id,bmi\nmonthly,24\n";
    JsonNode receipt = parseBody(postBatch(0, january, "Idempotency-Key", "J?nner"));
    for (String key : List.of("März", "Mörz", "Jönner", "三月")) {
      String csv = "record_id,city\nmonthly," + key + "\n";
      assertThat(ingestWithKey(csv, key).path("corrected").asInt()).isOne();
      assertThat(ingestWithKey(csv, key).path("replayed").asBoolean()).isTrue();
    }

    assertThat(ingestWithKey(january, "Jänner").path("batch_id"))
        .isEqualTo(receipt.path("batch_id"));
    assertThatThrownBy(() -> ingestWithKey(january, "M\uFFFD\uFFFDrz"))
        .hasMessageContaining("UTF-8 locale");
    cluster.admin.waitUntilPublished(TIMEOUT);
  }

  private JsonNode ingestWithKey(String csv, String idempotencyKey) throws Exception {
    return cluster
        .createSiteClient(SITE)
        .ingestBatch(
            HttpRequest.BodyPublishers.ofString(csv),
            new IngestOptions(idempotencyKey, false, false, TIMEOUT, List.of()));
  }

  @Test
  void rerunOfSeveralFilesIsARetry() throws Exception {
    Object[] command = {
      "ingest",
      "--cluster",
      cluster.local.getDirectory(),
      "--site",
      SITE,
      writeFile("monday.csv", "record_id,bmi\nrerun,25\n", UTF_8),
      writeFile("tuesday.csv", "record_id,bmi\nrerun,26\n", UTF_8)
    };
    runSuccessfully(command);
    long batchCount = countBatches();
    runSuccessfully(command);
    runSuccessfully(ObjectArrays.concat(command, "--dry-run"));
    assertThat(countBatches()).isEqualTo(batchCount);

    // Without Tuesday, or before a batch that is no file of the command, Monday may be a reversal.
    Object[] mondayCommand = Arrays.copyOf(command, command.length - 1);
    assertThat(
            CommandResult.runCommand(ObjectArrays.concat(mondayCommand, "--dry-run")).errorOutput())
        .contains("idempotency_key_required");
    ingestText("record_id,bmi\nrerun,27\n");
    assertThat(CommandResult.runCommand(command).errorOutput())
        .contains("monday.csv failed", "idempotency_key_required");
    assertThat(countBatches()).isEqualTo(batchCount + 1);
  }

  @Test
  void ingestsTheValidRowsOfStandardInputAndWritesTheOthers() throws Exception {
    Path rejects = cluster.directory.resolve("rejects.csv");
    String csv = "record_id,bmi\npiped-1,25\npiped-2,82\n";
    Object[] command = {
      "ingest",
      "--cluster",
      cluster.local.getDirectory(),
      "--site",
      SITE,
      "--json",
      "--rejects",
      rejects,
      "-"
    };

    for (boolean isReplayed : List.of(false, true)) {
      JsonNode receipt = CommandResult.runWithInput(csv, command).parseOutput();

      assertThat(
              Stream.of("file", "row_count", "added", "rejected", "replayed")
                  .map(x -> receipt.path(x).asString()))
          .containsExactly("-", "2", "1", "1", Boolean.toString(isReplayed));
      assertThat(Files.readString(rejects))
          .startsWith("rejected_line,rejected_cause,record_id,bmi\r\n3,")
          .contains("bmi: ", "80.0")
          .endsWith(",piped-2,82\r\n");
      Files.delete(rejects);
    }
  }

  @Test
  void laterFileRemovesTheAgesOfADefaultBirthDateAndTheFirstStaysARetry() throws Exception {
    var random = new Random(1);
    Supplier<String> createName =
        () -> random.ints(8, 'a', 'y').mapToObj(Character::toString).collect(joining());
    List<String> rows =
        IntStream.range(0, 300)
            .mapToObj(index ->
                "DB%d,%s,%s,%s,2025-06-01,DB\n"
                    .formatted(
                        index,
                        createName.get(),
                        createName.get(),
                        index < 8 || index >= 260
                            ? "1931-07-02"
                            : LocalDate.of(1971, 1, 2).plusDays(11L * index)))
            .toList();
    String header = "record_id,given_name,family_name,birth_date,start_date,procedures\n";
    String firstFile = header + String.join("", rows.subList(0, 260));
    ingestText(firstFile);
    ingestText(header + String.join("", rows.subList(260, 300)));
    cluster.admin.waitUntilPublished(TIMEOUT);

    // The number of persons depends on the linkage key; see LinkageScenarioTest.
    assertThat(countPersons("has_code(procedures, 'DB')")).isBetween(296L, 300L);
    assertThat(countRecords("has_code(procedures, 'DB')")).isEqualTo(300);
    assertThat(countRecords("has_code(procedures, 'DB') AND age IS NULL")).isEqualTo(48);
    assertThat(countPersons("has_code(procedures, 'DB') AND age IS NOT NULL")).isEqualTo(252);
    assertThat(parseBody(postBatch(1, firstFile)).path("replayed").asBoolean()).isTrue();
  }

  @Test
  void unchangedTableCommitsNoBatchAndItsLateRetryUndoesNothing() throws Exception {
    String table = formatTwelvePersons("UA");
    ingestText(table);
    long batchCount = countBatches();
    JsonNode receipt = parseBody(postBatch(1, table, "Idempotency-Key", "table"));
    assertThat(receipt.get("status").asString()).isNotEqualTo("committed");
    assertThat(receipt.get("row_count").asInt()).isEqualTo(12);
    assertThat(receipt.get("unchanged").asInt()).isEqualTo(12);
    assertThat(countBatches()).isEqualTo(batchCount);

    ingestText("record_id,deleted\nUA1,true\n");
    JsonNode retry = parseBody(postBatch(0, table, "Idempotency-Key", "table"));
    assertThat(retry.get("replayed").asBoolean()).isTrue();
    assertThat(retry.get("batch_id")).isEqualTo(receipt.get("batch_id"));
    assertThat(postBatch(0, table).statusCode()).isEqualTo(409);
    assertThat(countPersons("has_code(procedures, 'UA')")).isEqualTo(11);

    JsonNode reversal =
        parseBody(postBatch(0, table, "Idempotency-Key", "reversal", "Prefer", "wait=200"));
    assertThat(reversal.get("added").asInt()).isOne();
    assertThat(reversal.get("unchanged").asInt()).isEqualTo(11);
    cluster.admin.waitUntilPublished(TIMEOUT);
    assertThat(countPersons("has_code(procedures, 'UA')")).isEqualTo(12);
  }

  @Test
  void concurrentUploadsOfOneRecordToBothReplicasAddItOnce() throws Exception {
    List<Future<JsonNode>> receipts = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int upload = 0; upload < 8; upload++) {
        int replica = upload % 2;
        String csv = "record_id\nconcurrent\nconcurrent-" + upload + "\n";
        receipts.add(executor.submit(() -> parseBody(postBatch(replica, csv))));
      }
    }
    assertThat(receipts.stream().map(receipt -> receipt.resultNow().get("added").asInt()).sorted())
        .containsExactly(1, 1, 1, 1, 1, 1, 1, 2);
    cluster.admin.waitUntilPublished(TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/unknown, 0, 404, not_found",
    "DELETE, /v1/policy, 0, 405, method_not_allowed",
    "PUT, /v1/policy, 2000000, 413, request_too_large"
  })
  void refusalOfTheHttpServerIsAProblemDocument(
      String method, String path, int bodySize, int expectedStatus, String expectedCode)
      throws Exception {
    HttpResponse<String> response = sendRequest(SITE, method, path, " ".repeat(bodySize));
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
    assertThat(JsonMapper.shared().readTree(response.body()).path("code").asString())
        .isEqualTo(expectedCode);
  }

  @Test
  void stalledUploadsDoNotBlockAReplica() throws Exception {
    URI address = cluster.local.getProfile().getSiteReplicas(SITE).getFirst();
    String request =
        "POST /v1/batches HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 1000\r\n\r\n"
            .formatted(address.getAuthority(), cluster.local.getProfile().readSiteToken(SITE));
    long batchCount = countBatches();
    try (Closer sockets = Closer.create()) {
      for (int upload = 0; upload < 20; upload++) {
        Socket socket =
            sockets.register(
                http.sslContext()
                    .getSocketFactory()
                    .createSocket(address.getHost(), address.getPort()));
        socket.getOutputStream().write((request + "record_id\nstalled\n").getBytes(UTF_8));
      }
      assertTimeoutPreemptively(
          Duration.ofSeconds(60),
          () ->
              assertThat(postBatch(0, "record_id\nbeside-stalled\n").statusCode()).isIn(200, 202));
    }
    NodeProcess replica = getReplica(0);
    TestCluster.waitUntil(
        "the replica deletes the partial uploads",
        TIMEOUT,
        () -> {
          try (Stream<Path> files = Files.list(getSegmentDirectory(replica))) {
            return files.noneMatch(file -> file.toString().endsWith(".tmp"));
          }
        });
    assertThat(countBatches()).isEqualTo(batchCount + 1);
    cluster.admin.waitUntilPublished(TIMEOUT);
  }

  @Test
  void stalledRequestsWithoutATokenBlockNeitherTheApiNorMonitoring() throws Exception {
    URI address = cluster.local.getProfile().getSiteReplicas(SITE).getFirst();
    byte[] request =
        "POST /v1/batches HTTP/1.1\r\nHost: %s\r\nContent-Length: 10\r\n\r\na"
            .formatted(address.getAuthority())
            .getBytes(UTF_8);
    try (Closer sockets = Closer.create()) {
      for (int index = 0; index < 300; index++) {
        Socket socket =
            sockets.register(
                http.sslContext()
                    .getSocketFactory()
                    .createSocket(address.getHost(), address.getPort()));
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(request);
      }
      sockets
          .register(
              new Socket(
                  InetAddress.getLoopbackAddress(), getReplica(0).getDescriptor().monitoringPort()))
          .getOutputStream()
          .write("GET /hea".getBytes(UTF_8));
      assertThat(sendRequest(SITE, "GET", "/v1/policy", "").statusCode()).isEqualTo(200);
      TestCluster.waitUntil(
          "/health answers",
          Duration.ofSeconds(20),
          () -> NodeState.fetch(getReplica(0)).isReady());
    }
  }

  @Test
  void undecodableOrRepeatedParameterIsRefusedAndCommitsNothing() throws Exception {
    long batchCount = countBatches();
    String csv = "record_id\nundecodable\n";
    for (String query :
        List.of("dry_run=true%ff", "dry_run=false&dry_run=true", "dry%c3run=true")) {
      assertThat(sendRequest(SITE, "POST", "/v1/batches?" + query, csv).statusCode())
          .isEqualTo(400);
    }
    HttpResponse<String> dryRun =
        sendRequest(
            SITE, "POST", "/v1/batches?dry_run=true", csv, "Content-Type", "text/csv; charset=");
    assertThat(parseBody(dryRun).path("status").asString()).isEqualTo("valid");
    assertThat(countBatches()).isEqualTo(batchCount);
  }

  @Test
  void confirmedDenialSurvivesConcurrentStaleAndUnversionedRequests() throws Exception {
    SiteClient client = cluster.createSiteClient(SITE);
    JsonNode original = client.fetchPolicy();
    List<String> projects = List.of("first", "second", "third", "fourth");
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String project : projects) {
        var _ =
            executor.submit(() ->
                client.updatePolicy(policy -> policy.withArray("denied_projects").add(project)));
      }
    }
    assertThat(sendRequest(SITE, "PUT", "/v1/policy", original.toString()).body())
        .contains("policy_changed");
    assertThat(sendRequest(SITE, "PUT", "/v1/policy", "{}").body())
        .contains("policy_version_required");
    assertThat(client.fetchPolicy().path("denied_projects"))
        .map(JsonNode::asString)
        .containsExactlyInAnyOrderElementsOf(projects);

    client.updatePolicy(policy -> policy.putNull("denied_projects"));
    assertThat(client.fetchPolicy().path("denied_projects")).isEmpty();
  }

  @Test
  void replicaRepairsOldCorruptAndEmptyDiskBeforeItIsReady() throws Exception {
    ingestText("record_id\nrepair-1\n");
    ingestText("record_id\nrepair-2\n");
    NodeProcess replica = getReplica(0);
    Map<String, Long> expected = listSegments(replica);
    replica.kill();
    List<Path> files =
        expected.keySet().stream().map(getSegmentDirectory(replica)::resolve).toList();
    Files.delete(files.get(0));
    byte[] bytes = Files.readAllBytes(files.get(1));
    bytes[bytes.length / 2] ^= 1;
    Files.write(files.get(1), bytes);
    Files.write(files.get(2), Arrays.copyOf(bytes, 20));
    restartReplica(replica, expected);
    assertThat(files.get(1))
        .hasSameBinaryContentAs(
            getSegmentDirectory(getReplica(1)).resolve(files.get(1).getFileName()));

    replica.kill();
    MoreFiles.deleteDirectoryContents(
        replica.getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    restartReplica(replica, expected);
  }

  @Test
  void uploadRecreatesABatchThatBothReplicasHaveLost() throws Exception {
    Set<String> earlierNames = listSegments(getReplica(0)).keySet();
    String table = formatTwelvePersons("LB");
    ingestText(table);
    ingestText("record_id,deleted\nLB1,true\n");
    List<NodeProcess> replicas = List.of(getReplica(0), getReplica(1));
    for (NodeProcess replica : replicas) {
      replica.kill();
      for (String name : Sets.difference(listSegments(replica).keySet(), earlierNames)) {
        Files.delete(getSegmentDirectory(replica).resolve(name));
      }
    }
    for (NodeProcess replica : replicas) {
      replica.start();
    }
    SiteClient client = cluster.createSiteClient(SITE);
    for (NodeProcess replica : replicas) {
      TestCluster.waitUntil(
          "the replica names the missing file",
          TIMEOUT,
          () -> String.valueOf(NodeState.fetch(replica).details()).contains("No peer supplied"));
    }
    TestCluster.waitUntil(
        "the replica refuses another file",
        TIMEOUT,
        () -> postBatch(0, "record_id\nother\n").body().contains("does not recreate it"));

    for (String csv : List.of(table, "record_id,deleted\nLB1,true\n")) {
      JsonNode receipt = client.ingestFile(writeFile("lost.csv", csv, UTF_8));
      assertThat(receipt.get("replayed").asBoolean()).isTrue();
    }
    cluster.local.waitUntilReady(replicas, TIMEOUT, _ -> {});
    assertThat(countPersons("has_code(procedures, 'LB')")).isEqualTo(11);
  }

  @Test
  void replicaThatCannotWriteRefusesAndLaterAccepts() throws Exception {
    long batchCount = countBatches();
    String csv = "record_id\nfull-disk\n";
    String pid = "--pid=" + getReplica(1).findProcess().orElseThrow().pid();
    runProgram(new ProcessBuilder("prlimit", pid, "--fsize=0:"));
    try {
      for (int replica = 0; replica < 2; replica++) {
        assertThat(postBatch(replica, csv).statusCode()).isIn(503, 507);
      }
      assertThat(countBatches()).isEqualTo(batchCount);
    } finally {
      runProgram(new ProcessBuilder("prlimit", pid, "--fsize=unlimited:"));
    }
    ingestText(csv);
    assertThat(countBatches()).isEqualTo(batchCount + 1);
  }

  private long countBatches() {
    return cluster.admin.getControl().readState().getHead(SITE).getBatchCount();
  }

  private void restartReplica(NodeProcess replica, Map<String, Long> expectedSegments)
      throws Exception {
    cluster.startNodes(replica.getDescriptor().name());
    assertThat(listSegments(replica)).isEqualTo(expectedSegments);
  }

  private Map<String, Long> listSegments(NodeProcess replica) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    try (Stream<Path> files = Files.list(getSegmentDirectory(replica))) {
      for (Path file : files.toList()) {
        sizes.put(file.getFileName().toString(), Files.size(file));
      }
    }
    return sizes;
  }

  private Path getSegmentDirectory(NodeProcess replica) {
    return new SiteDirectory(replica.getDirectory().getDataDirectory()).getSegmentDirectory();
  }

  private HttpResponse<String> postBatch(int replica, String csv, String... headers)
      throws Exception {
    URI address = cluster.local.getProfile().getSiteReplicas(SITE).get(replica);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(address.resolve("/v1/batches"))
            .header("Authorization", "Bearer " + cluster.local.getProfile().readSiteToken(SITE))
            .header("Content-Type", "text/csv")
            .POST(BodyPublishers.ofString(csv));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> sendRequest(
      String site, String method, String path, String body, String... headers) throws Exception {
    URI address = cluster.local.getProfile().getSiteReplicas(site).getFirst();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(address.resolve(path))
            .header("Authorization", "Bearer " + cluster.local.getProfile().readSiteToken(site))
            .timeout(Duration.ofSeconds(60))
            .method(method, BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private JsonNode parseBody(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }
}
