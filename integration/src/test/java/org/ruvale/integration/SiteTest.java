package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.ruvale.integration.CommandResult.runCommand;
import static org.ruvale.integration.CommandResult.runProgram;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.protocol.config.NodeDescriptor;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.security.OrganizationKeys;
import org.ruvale.protocol.wire.SiteKeyRing;
import org.ruvale.protocol.wire.SiteKeyVersion;
import org.ruvale.site.SiteDirectory;
import org.ruvale.verification.NodeConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A site as its staff use it, on real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SiteTest {
  private static final String SITE = "hospital-01";
  private static final String OTHER_SITE = "registry-death";
  private static final int PERSON_COUNT = 2000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static TestCluster cluster;
  private static GatewayClient researcher;
  private static HttpClient http;
  private static int queryCount;

  @BeforeAll
  static void loadCluster() throws Exception {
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
  static void stopCluster() throws Exception {
    cluster.close();
  }

  /** Runs first, because a key rotation briefly leaves two generations in the linkers' files. */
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

  @Test
  void wrongTokenIsRefused() throws Exception {
    var profile = cluster.local.getProfile();
    var client =
        new SiteClient(http, profile.getSiteReplicas(SITE), profile.readSiteToken(OTHER_SITE));
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(client::fetchPolicy)
        .satisfies(refusal -> assertThat(refusal.getHttpStatus()).isEqualTo(401));
  }

  @Test
  void rotationKeepsAnswersAndWrapsTheKeyForSitesOnly() throws Exception {
    long personCount = countPersons("record_type IS NOT NULL");
    JsonNode rotation =
        runSuccessfully(
                "site",
                "rotate-key",
                "--cluster",
                cluster.local.getDirectory(),
                "--site",
                OTHER_SITE,
                "--json")
            .parseOutput();
    assertThat(rotation.get("key_version").asInt()).isEqualTo(2);
    ingestText("record_id\nduring-rotation\n");
    TestCluster.waitUntil(
        "an epoch under key version 2",
        TIMEOUT,
        () -> {
          boolean rotated = isPublishedWithKeyVersion(2);
          // Ties break by record token, which no rotation changes; sketch collisions do change.
          assertThat(countPersons("record_type IS NOT NULL"))
              .isBetween(personCount - 5, personCount + 5);
          return rotated;
        });

    SiteKeyRing ring = SiteKeyRing.parseFrom(readKeyRing());
    SiteKeyVersion version = ring.getVersions(1);
    assertThat(version.getWrappedLinkageKeysMap()).containsOnlyKeys(SITE, OTHER_SITE);
    assertThat(unwrapLinkageKey(ring, 2, SITE, SITE))
        .isEqualTo(unwrapLinkageKey(ring, 2, OTHER_SITE, OTHER_SITE))
        .isNotEqualTo(unwrapLinkageKey(ring, 1, SITE, SITE));
    String linker = cluster.local.getNodes(Role.LINKER).getFirst().getDescriptor().organization();
    assertThatThrownBy(() -> unwrapLinkageKey(ring, 2, SITE, linker))
        .hasRootCauseInstanceOf(GeneralSecurityException.class);

    assertRepeatedRotationAddsOnlyVersion(3);
  }

  /** Sends one request to each replica, as a client does that fails over. */
  private static void assertRepeatedRotationAddsOnlyVersion(int version) throws Exception {
    Profile profile = cluster.local.getProfile();
    for (URI replica : profile.getSiteReplicas(OTHER_SITE)) {
      HttpRequest request =
          HttpRequest.newBuilder(replica.resolve("/v1/keys/rotate"))
              .header("Authorization", "Bearer " + profile.readSiteToken(OTHER_SITE))
              .header("Idempotency-Key", "repeated")
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo("{\"key_version\":" + version + "}");
    }
    assertThat(SiteKeyRing.parseFrom(readKeyRing()).getVersionsCount()).isEqualTo(version);
    TestCluster.waitUntil(
        "an epoch under key version " + version, TIMEOUT, () -> isPublishedWithKeyVersion(version));
  }

  @Test
  void replacedTokenIsRefusedAndItsSuccessorAccepted() throws Exception {
    SiteClient formerClient = cluster.createSiteClient(OTHER_SITE);
    for (NodeDescriptor node : cluster.local.getNetwork().getNodes(Role.SITE, OTHER_SITE)) {
      NodeProcess replica = cluster.local.getNode(node.name());
      replaceText(
          replica.getDirectory().getConfigFile(),
          "\nsettings:\n",
          "\nsettings:\n  ingest_token_version: 2\n");
      replica.kill();
      cluster.startNodes(node.name());
    }
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(formerClient::fetchPolicy)
        .satisfies(refusal -> assertThat(refusal.getHttpStatus()).isEqualTo(401));

    Path keyFile = cluster.local.getOrganizationKeyFile(OTHER_SITE);
    String token =
        runSuccessfully("organization", "ingest-token", keyFile, "--token-version", 2).output();
    CommandResult.runWithInput(
        token, "profile", "token", "--profile", cluster.local.getDirectory(), "--site", OTHER_SITE);

    assertThat(runIngest(OTHER_SITE, writeFile("token.csv", "record_id\ntoken\n", UTF_8)).output())
        .contains("published");
  }

  @Test
  @Order(Order.DEFAULT + 1) // It adds a key version.
  void changedEncoderEncodesNothingUntilAKeyRotationReplacesAllEncodings() throws Exception {
    ingestText(formatTwelvePersons("EA"));
    replaceText(
        cluster.local.getDirectory().resolve("network.yaml"),
        "expected_people: 100000",
        "expected_people: 5000");
    cluster.local.stop(cluster.local.getNodes(Role.SITE));
    cluster.local.start();

    assertThat(
            runIngest(SITE, writeFile("encoder.csv", formatTwelvePersons("EB"), UTF_8), "--no-wait")
                .output())
        .contains("committed");
    NodeProcess shuffler =
        NodeMonitor.findLeader(cluster.local.getNodes(Role.SHUFFLER)).orElseThrow();
    TestCluster.waitUntil(
        "the site refuses the shuffler",
        TIMEOUT,
        () -> Files.readString(shuffler.getLogFile()).contains("has the encoder"));
    assertThat(NodeState.fetch(getReplica(0)).details().get("failures").toString())
        .contains("linkage settings", "rotate-key");
    assertThat(countPersons("has_code(procedures, 'EB')")).isZero();

    runSuccessfully(
        "site", "rotate-key", "--cluster", cluster.local.getDirectory(), "--site", SITE);

    cluster.admin.waitUntilPublished(TIMEOUT);
    assertThat(countPersons("has_code(procedures, 'EB')")).isEqualTo(12);
    assertThat(countPersons("has_code(procedures, 'EA', 'EB')")).isEqualTo(12);
  }

  private static String formatTwelvePersons(String procedure) {
    StringBuilder csv =
        new StringBuilder("record_id,given_name,family_name,birth_date,procedures\n");
    for (int day = 1; day <= 12; day++) {
      csv.append(
          "%1$s%2$d,Ilka%3$s,Varga%3$s,19%4$d-07-%2$02d,%1$s\n"
              .formatted(procedure, day, "bdfghjklmprt".substring(day - 1), 41 + 3 * day));
    }
    return csv.toString();
  }

  private static void replaceText(Path file, String expected, String replacement)
      throws IOException {
    assertThat(file).content().contains(expected);
    Files.writeString(file, Files.readString(file).replace(expected, replacement));
  }

  private static ByteString readKeyRing() {
    try (var connection = new NodeConnection(cluster.local, Role.SITE)) {
      return connection.getControl().readRegister("sites/keys").getValue();
    }
  }

  private static byte[] unwrapLinkageKey(
      SiteKeyRing ring, int version, String recipient, String organization) {
    return OrganizationKeys.read(cluster.local.getOrganizationKeyFile(organization))
        .unwrapKey(
            ring.getVersions(version - 1).getWrappedLinkageKeysOrThrow(recipient).toByteArray(),
            "linkage key " + version)
        .toByteArray(InsecureSecretKeyAccess.get());
  }

  private static boolean isPublishedWithKeyVersion(int version) throws InterruptedException {
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      JsonNode details = NodeState.fetch(shuffler).details();
      if (details != null && details.path("key_version").asInt(0) == version) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 for a suppressed cell. Each call is a new query, and so uses the newest epoch. */
  private static long countPersons(String condition) throws Exception {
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

  private static long countBatches() {
    return cluster.admin.getControl().readState().getHead(SITE).getBatchCount();
  }

  private static void restartReplica(NodeProcess replica, Map<String, Long> expectedSegments)
      throws Exception {
    cluster.startNodes(replica.getDescriptor().name());
    assertThat(listSegments(replica)).isEqualTo(expectedSegments);
  }

  private static Map<String, Long> listSegments(NodeProcess replica) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    try (Stream<Path> files = Files.list(getSegmentDirectory(replica))) {
      for (Path file : files.toList()) {
        sizes.put(file.getFileName().toString(), Files.size(file));
      }
    }
    return sizes;
  }

  private static Path getSegmentDirectory(NodeProcess replica) {
    return new SiteDirectory(replica.getDirectory().getDataDirectory()).getSegmentDirectory();
  }

  private static NodeProcess getReplica(int index) {
    return cluster.local.getNode(
        cluster.local.getNetwork().getNodes(Role.SITE, SITE).get(index).name());
  }

  private static void ingestText(String csv) throws Exception {
    cluster.createSiteClient(SITE).ingestBatch(BodyPublishers.ofString(csv), IngestOptions.DEFAULT);
  }

  private static CommandResult runIngest(String site, Object... arguments) throws Exception {
    return runCommand(
        Stream.concat(
                Stream.of("ingest", "--cluster", cluster.local.getDirectory(), "--site", site),
                Stream.of(arguments))
            .toArray());
  }

  private static HttpResponse<String> postBatch(int replica, String csv, String... headers)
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

  private static JsonNode parseBody(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  private static Path writeFile(String name, CharSequence text, Charset charset)
      throws IOException {
    return Files.writeString(cluster.directory.resolve(name), text, charset);
  }
}
