package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.RandomAccessFile;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.Profile;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.cluster.provision.CertificateAuthority;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.Role;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.version.Versions;
import org.ruvale.wire.AdmissionClaims;
import org.ruvale.wire.AdmissionTicket;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.SiteColumnRequest;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.SiteShareRequest;
import org.ruvale.wire.StandbyStoreRequest;
import org.ruvale.wire.StandbyStoreServiceGrpc;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What operators and a site's staff rely on: the audit log, and refusals of a wrong description.
 */
@Tag("cluster")
class OperationsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String QUERY =
      """
      variables: {admitted: {aggregate: exists, where: record_type = 'inpatient'}}
      cohort: admitted
      measure: {type: count}
      epsilon: 1
      """;

  private static TestCluster cluster;
  private static GatewayClient researcher;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "operations",
            TestCluster.createOptions()
                .setSites(List.of("north", "south"))
                .enableStandbyShares("south")
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeCount(Role.CONTROL, 3));
    cluster.loadPopulation(2000, 1);
    researcher = cluster.createProject("study");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void siteServesOnlyTheColumnsOfAnAdmittedQueryAndLogsEachDecision() throws Exception {
    String queryId = researcher.runQuery(QUERY).parseBody().path("query_id").asString();
    String northId =
        researcher.runQuery(QUERY + "sites: [north]").parseBody().path("query_id").asString();
    for (NodeProcess replica : cluster.local.getNodes(Role.SITE)) {
      assertThat(NodeMonitor.fetchMetrics(replica.getDescriptor()))
          .contains("ruvale_site_ledger_reads_total 0.0");
    }
    CompiledQuery compiled = compileQuery();
    String column = compiled.plan().columns().getFirst().text();
    AdmissionTicket ticket =
        TestTickets.issueTicket(
            cluster,
            ControlQuery.newBuilder().setId(queryId).setProject("study").build(),
            compiled);
    ByteString alteredClaims =
        AdmissionClaims.parseFrom(ticket.getClaims()).toBuilder()
            .setProject("absent")
            .build()
            .toByteString();

    assertThat(pullShares(createRequest("study", queryId, column))).isEqualTo(Status.Code.OK);
    assertThat(
            List.of(
                createRequest("absent", "", column),
                createRequest("study", "unknown", column),
                createRequest("study", northId, column),
                createRequest("study", queryId, "sex = 'F'").setTicket(ticket),
                createRequest("absent", queryId, column).setTicket(ticket),
                createRequest("absent", queryId, column)
                    .setTicket(ticket.toBuilder().setClaims(alteredClaims))))
        .map(OperationsTest::pullShares)
        .containsOnly(Status.Code.PERMISSION_DENIED);

    List<JsonNode> entries =
        runSuccessfully(
                "site", "audit", "--site", "south", "--cluster", cluster.local.getDirectory())
            .output()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertThat(filterEntries(entries, "query"))
        .map(entry -> entry.path("query_id").asString())
        .contains(queryId)
        .doesNotContain(northId);
    assertThat(filterEntries(entries, "shares_refused"))
        .hasSize(6)
        .first()
        .satisfies(entry -> {
          assertThat(entry.path("project").asString()).isEqualTo("absent");
          assertThat(entry.path("worker").asString()).isEqualTo("aggregator-a-1");
        });
    assertThat(filterEntries(entries, "shares_served"))
        .anySatisfy(entry -> {
          assertThat(entry.path("query_id").asString()).isEqualTo(queryId);
          assertThat(entry.path("member").asString()).isEqualTo("admin");
          assertThat(entry.at("/columns/0").asString()).isEqualTo(column);
        });
    assertThat(filterEntries(entries, "standby_shares_served")).isNotEmpty();
  }

  @Test
  void replicaThatMissedTheEndOfADenialServesTheQuery(@TempDir Path directory) throws Exception {
    SiteShareRequest.Builder request = runQueryOfProject("readmitted");
    SiteClient site = cluster.createSiteClient("north");
    site.updatePolicy(policy -> policy.putArray("denied_projects").add("readmitted"));

    try (var replica =
        new LaggingReplica(
            cluster.local.getNode("north-1").getDirectory().getConfigFile(), directory)) {
      assertThatThrownBy(() -> replica.authorizeRequest(request))
          .hasMessageStartingWith("PERMISSION_DENIED");
      site.updatePolicy(policy -> policy.putArray("denied_projects"));

      assertThatNoException().isThrownBy(() -> replica.authorizeRequest(request));
    }
  }

  @Test
  void replicaWithAnotherDescriptionIsUnavailableAndDeclinesNothing(@TempDir Path directory)
      throws Exception {
    SiteShareRequest.Builder request = runQueryOfProject("adopted");
    ObjectNode network = ConfigFiles.convertToTree(cluster.local.getNetwork()).asObject();
    network.withObject("privacy").put("max_query_epsilon", 0.5);
    Path networkFile = directory.resolve("network.yaml");
    ConfigFiles.write(networkFile, network);

    try (var replica = new LaggingReplica(writeConfig("north-1", networkFile), directory)) {
      assertThatThrownBy(() -> replica.authorizeRequest(request))
          .hasMessageStartingWith("UNAVAILABLE")
          .hasMessageContaining("another plan");
    }
  }

  /** Returns a request without a ticket for the shares of a new project's query. */
  private static SiteShareRequest.Builder runQueryOfProject(String project) throws Exception {
    JsonNode result = cluster.createProject(project).runQuery(QUERY).parseBody();
    return createRequest(
        project,
        result.path("query_id").asString(),
        compileQuery().plan().columns().getFirst().text());
  }

  private static CompiledQuery compileQuery() {
    return new QueryCompiler(AdmittedPlans.getQuerySettings(cluster.local.getNetwork()))
        .compile(QUERY);
  }

  /** Writes a copy of a node's configuration that names {@code networkFile}. */
  private static Path writeConfig(String name, Path networkFile) throws Exception {
    Path configFile = cluster.local.getNode(name).getDirectory().getConfigFile();
    ObjectNode config = ConfigFiles.parseTree(Files.readString(configFile)).asObject();
    Path editedFile = configFile.resolveSibling("edited.yaml");
    ConfigFiles.write(editedFile, config.put("network", networkFile.toString()));
    return editedFile;
  }

  @Test
  void policyWithARepeatedFieldIsRefused() throws Exception {
    Profile profile = cluster.local.getProfile();
    HttpRequest request =
        HttpRequest.newBuilder(profile.getSiteReplicas("north").getFirst().resolve("/v1/policy"))
            .header("Authorization", "Bearer " + profile.readSiteToken("north"))
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    "{\"denied_projects\": [\"study\"], \"denied_projects\": []}"))
            .build();
    HttpResponse<String> response =
        HttpsClients.create(profile).send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("Duplicate", "denied_projects");
  }

  @ParameterizedTest
  @CsvSource({"sites, aggregator-a-1", "aggregator_operators, north-1"})
  void nodeWithAnotherOrderStops(String field, String name) throws Exception {
    NodeProcess node = cluster.local.getNode(name);
    ObjectNode network = ConfigFiles.convertToTree(cluster.local.getNetwork()).asObject();
    ArrayNode names = network.withArray(field);
    names.add(names.remove(0));
    Path networkFile = cluster.directory.resolve(field + ".yaml");
    ConfigFiles.write(networkFile, network);
    assertThat(CommandResult.runCommand("network", "check", networkFile).errorOutput())
        .contains("order_checksum");

    // A description of release 0.1.0 has no checksum, so only control can show the error.
    ConfigFiles.write(networkFile, network.put("format_version", 1).without("order_checksum"));
    Path editedFile = writeConfig(name, networkFile);
    node.kill();
    CommandResult result = CommandResult.runCommand("node", "--config", editedFile);
    cluster.startNodes(name);

    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput())
        .contains("has the " + field, "the stored data needs the order");
  }

  @Test
  void expiredCertificateShowsInHealthLogAndMetrics() throws Exception {
    NodeProcess node = cluster.local.getNode("linker-3");
    NodeDirectory files = node.getDirectory();
    var authority = new CertificateAuthority(cluster.local.getDirectory().resolve("authority"));
    MembershipRequest request = files.requestRenewal();
    Path certificate = cluster.directory.resolve("certificate.pem");
    files.installCertificate(
        Files.writeString(certificate, authority.issueCertificate(request, Duration.ofHours(-1))));
    node.kill();
    node.start();
    try {
      TestCluster.waitUntil(
          "the node reports the expiry",
          TIMEOUT,
          () ->
              NodeState.fetch(node).state().equals("certificate_expired")
                  && Files.readString(node.getLogFile()).contains("certificate_expired fails"));
      assertThat(NodeMonitor.fetchMetrics(node.getDescriptor()))
          .contains(
              "ruvale_ready 0.0",
              "ruvale_health_error{code=\"certificate_expired\"} 1.0",
              "ruvale_certificate_expiry_seconds -3",
              "version=\"" + Versions.RELEASE + "\"");
    } finally {
      files.installCertificate(
          Files.writeString(
              certificate,
              authority.issueCertificate(request, CertificateAuthority.DEFAULT_VALIDITY)));
      node.kill();
      cluster.startNodes("linker-3");
    }
  }

  @Test
  void nodeOfEveryRoleReportsADiskThatHangs() throws Exception {
    List<NodeProcess> nodes =
        Stream.of("control-1", "gateway-1", "shuffler-1", "linker-1", "aggregator-a-1", "south-1")
            .map(cluster.local::getNode)
            .toList();
    // A write to a named pipe blocks until the pipe has a reader.
    Path pipe = cluster.directory.resolve("pipe");
    CommandResult.runProgram(new ProcessBuilder("mkfifo", pipe.toString()));
    for (NodeProcess node : nodes) {
      Path link =
          Files.createSymbolicLink(cluster.directory.resolve("link"), pipe.toAbsolutePath());
      Files.move(link, getProbeFile(node), StandardCopyOption.ATOMIC_MOVE);
    }

    try {
      waitForState(nodes, "disk_stalled");
      assertThat(
              callNode(
                  "south-2",
                  "aggregator-a-1",
                  channel ->
                      StandbyStoreServiceGrpc.newBlockingStub(channel)
                          .withDeadlineAfter(TIMEOUT)
                          .storeRows(StandbyStoreRequest.getDefaultInstance())))
          .isEqualTo(Status.Code.UNAVAILABLE);
    } finally {
      for (NodeProcess node : nodes) {
        Files.delete(getProbeFile(node));
      }
      try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        waitForState(nodes, "ready");
      }
    }
  }

  private static Path getProbeFile(NodeProcess node) {
    return node.getDirectory().getDataDirectory().resolve("probe");
  }

  private static void waitForState(List<NodeProcess> nodes, String state) throws Exception {
    for (NodeProcess node : nodes) {
      TestCluster.waitUntil(
          node.getDescriptor().name() + " is " + state,
          TIMEOUT,
          () -> NodeState.fetch(node).state().equals(state));
    }
  }

  @Test
  void everyLogLineIsJson() throws Exception {
    NodeProcess node = cluster.local.getNode("linker-2");
    node.kill();
    node.start(List.of(), List.of("-XX:+NoSuch\"Option"));
    TestCluster.waitUntil(
        "the JVM refuses the option",
        TIMEOUT,
        () ->
            Files.readString(node.getLogFile()).contains("NoSuch") && node.findProcess().isEmpty());
    cluster.startNodes("linker-2");

    for (NodeProcess logging : cluster.local.getNodes()) {
      assertThat(Files.readAllLines(logging.getLogFile()))
          .isNotEmpty()
          .allSatisfy(
              line -> assertThat(JsonMapper.shared().readTree(line).has("message")).isTrue());
    }
  }

  private static List<JsonNode> filterEntries(List<JsonNode> entries, String event) {
    return entries.stream().filter(entry -> entry.path("event").asString().equals(event)).toList();
  }

  private static SiteShareRequest.Builder createRequest(
      String project, String queryId, String column) {
    return SiteShareRequest.newBuilder()
        .setProject(project)
        .setQueryId(queryId)
        .addAllCommittee(cluster.admin.getNetwork().aggregatorOperators())
        .setWatermark(cluster.admin.getControl().readState().getHead("south").getRowCount())
        .addColumns(SiteColumnRequest.newBuilder().setColumn(column));
  }

  /** Sends {@code request} to a replica of the site "south", with a worker's certificate. */
  private static Status.Code pullShares(SiteShareRequest.Builder request) {
    return callNode(
        "aggregator-a-1",
        "south-1",
        channel ->
            SiteServiceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .pullColumnShares(request.build())
                .forEachRemaining(_ -> {}));
  }

  private static Status.Code callNode(String caller, String server, Consumer<Channel> call) {
    NodeDirectory directory = cluster.local.getNode(caller).getDirectory();
    var identity =
        new TlsIdentity(
            directory.getCertificateFile(),
            directory.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
            cluster.local::getNetwork);
    try (RpcChannels channels = new RpcChannels(identity)) {
      call.accept(channels.getChannel(cluster.local.getNetwork().getNode(server)));
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }
}
