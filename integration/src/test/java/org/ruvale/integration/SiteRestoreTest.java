package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runProgram;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.controlclient.WitnessFile;
import org.ruvale.site.SiteDirectory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A site that has only its backup of {@code segments/}, while control has an older backup. */
@Tag("cluster")
class SiteRestoreTest {
  private static final String SITE = "north";
  private static final String LATE_SITE = "south";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void backupRestoresBatchesAndPolicyAndFailsClosedWithoutItsLogEntries() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE, LATE_SITE))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    try (TestCluster cluster = TestCluster.start("site-restore", options)) {
      List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
      List<NodeProcess> replicas = listReplicas(cluster, SITE);
      SiteClient client = cluster.createSiteClient(SITE);
      ingestText(client, "record_id\nr1\nr2\n");
      cluster.local.stop(
          cluster.local.getNodes().stream()
              .filter(
                  node -> !List.of(Role.CONTROL, Role.SITE).contains(node.getDescriptor().role()))
              .toList());
      Path controlBackup = cluster.directory.resolve("raft-backup");
      cluster.local.stop(members);
      copyDirectory(getDataDirectory(members.getFirst()).resolve("raft"), controlBackup);
      cluster.local.start(members, TIMEOUT, _ -> {});

      // Control's backup has no batch of this site, whose own backup has no log entries.
      ingestText(cluster.createSiteClient(LATE_SITE), "record_id\nr1\n");
      List<NodeProcess> lateReplicas = listReplicas(cluster, LATE_SITE);
      cluster.local.stop(lateReplicas);
      deleteAllButSegments(lateReplicas.getFirst());

      String withdrawal = "record_id,deleted\nr1,true\n";
      JsonNode receipt = ingestText(client, withdrawal);
      ingestText(client, "record_id\nr3\n");
      client.optOutPatients("p1".getBytes(UTF_8), IngestOptions.DEFAULT);
      client.updatePolicy(policy -> policy.withArray("denied_projects").add("study"));
      Path segments = getDataDirectory(replicas.getFirst()).resolve("segments");
      TestCluster.waitUntil(
          "the replica has its marker, three batches, their entries, the opt-out and the policy",
          TIMEOUT,
          () ->
              MoreFiles.listFiles(segments).stream()
                      .filter(file -> !file.toString().endsWith(".tmp"))
                      .count()
                  == 9);
      Path siteBackup = cluster.directory.resolve("segment-backup");
      copyDirectory(segments, siteBackup);

      // A replica with an empty disk accepts control's backup, but its peer stores no new batch.
      NodeProcess emptyReplica = replicas.getLast();
      emptyReplica.kill();
      cluster.local.stop(members);
      deleteDirectory(getDataDirectory(emptyReplica));
      for (NodeProcess node : members) {
        deleteDirectory(getDataDirectory(node).resolve("raft"));
        copyDirectory(controlBackup, getDataDirectory(node).resolve("raft"));
      }
      startWithoutWitnesses(cluster);
      cluster.startNodes(emptyReplica.getDescriptor().name());
      Profile profile = cluster.local.getProfile();
      var emptyReplicaClient =
          new SiteClient(
              HttpsClients.create(profile),
              List.of(profile.getSiteReplicas(SITE).getLast()),
              profile.readSiteToken(SITE));
      assertThatThrownBy(() ->
              emptyReplicaClient.ingestBatch(
                  BodyPublishers.ofString("record_id\nr4\n"),
                  new IngestOptions(null, false, false, Duration.ofSeconds(12), List.of())))
          .isInstanceOf(IOException.class);
      assertThat(NodeState.fetch(emptyReplica).isReady()).isTrue();
      assertThat(String.valueOf(NodeState.fetch(emptyReplica).details()))
          .contains("\"batch_count\":1");

      // Compared with control's backup, this withdrawal changes no record.
      HttpResponse<String> unchanged =
          sendRequest(profile, "POST", "/v1/batches", "record_id,deleted\nr3,true\n");
      assertThat(unchanged.statusCode()).as(unchanged.body()).isEqualTo(503);
      HttpResponse<String> mixDelay =
          sendRequest(profile, "PUT", "/v1/policy", "{\"mix_delay_seconds\": 0}");
      assertThat(mixDelay.statusCode()).as(mixDelay.body()).isEqualTo(200);
      cluster.local.stop(List.of(replicas.getFirst()));
      emptyReplicaClient.updatePolicy(policy -> policy.withArray("denied_projects").add("later"));
      ObjectNode relaxedPolicy = emptyReplicaClient.fetchPolicy().asObject();
      HttpResponse<String> relaxed =
          sendRequest(
              profile, "PUT", "/v1/policy", relaxedPolicy.putNull("denied_projects").toString());
      assertThat(relaxed.statusCode()).as(relaxed.body()).isEqualTo(503);

      lateReplicas.getFirst().start();
      assertRefusesUnlistedSegments(lateReplicas.getFirst());
      lateReplicas.getFirst().kill();
      lateReplicas.getFirst().start();
      assertRefusesUnlistedSegments(lateReplicas.getFirst());

      cluster.local.stop(List.of(emptyReplica, lateReplicas.getFirst()));
      for (NodeProcess node : replicas) {
        deleteDirectory(getDataDirectory(node));
      }

      // A backup of release 0.2.0 has only the batches' files.
      Files.createDirectories(segments);
      List<Path> otherFiles = new ArrayList<>();
      for (Path file : MoreFiles.listFiles(siteBackup)) {
        if (file.getFileName().toString().matches("[0-9a-f]{64}")) {
          Files.copy(file, segments.resolve(file.getFileName()));
        } else {
          otherFiles.add(file);
        }
      }
      replicas.getFirst().start();
      assertRefusesUnlistedSegments(replicas.getFirst());

      replicas.getFirst().kill();
      for (Path file : otherFiles) {
        Files.copy(file, segments.resolve(file.getFileName()));
      }
      // The last log entry is damaged, and the others are intact.
      Path lastEntry = segments.resolve("log-entry-0000000000000002");
      byte[] entryBytes = Files.readAllBytes(lastEntry);
      Files.write(lastEntry, Arrays.copyOf(entryBytes, entryBytes.length - 1));
      replicas.getFirst().start();
      assertRefusesUnlistedSegments(replicas.getFirst());
      replicas.getFirst().kill();
      Files.write(lastEntry, entryBytes);
      assertThat(cluster.runCommand("restore begin").exitStatus()).isZero();
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      assertThat(cluster.admin.getControl().readState().getHead(SITE).getBatchCount()).isEqualTo(3);
      JsonNode retry = ingestText(client, withdrawal);
      assertThat(retry.path("replayed").asBoolean()).isTrue();
      assertThat(retry.path("batch_id")).isEqualTo(receipt.path("batch_id"));
      assertThat(client.fetchPolicy().path("denied_projects"))
          .map(JsonNode::asString)
          .containsExactlyInAnyOrder("study", "later");
      // Nothing is committed while the restore collects its reports.
      JsonNode preview =
          client.ingestBatch(
              BodyPublishers.ofString("record_id,patient_id\nr5,p1\n"),
              new IngestOptions(null, true, false, TIMEOUT, List.of()));
      assertThat(preview.path("opted_out").asInt()).isEqualTo(1);
      assertThat(client.fetchPolicy().path("mix_delay_seconds").asInt(-1)).isZero();

      client.updatePolicy(policy -> policy.putNull("denied_projects"));
      cluster.local.stop(replicas);
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      assertThat(client.fetchPolicy().path("denied_projects")).isEmpty();
    }
  }

  @Test
  void twoEmptyReplicasConfirmNoWriteUntilTheirBackupIsRestored() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE, LATE_SITE))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    try (TestCluster cluster = TestCluster.start("site-restore-empty", options)) {
      List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
      List<NodeProcess> replicas = listReplicas(cluster, SITE);
      List<NodeProcess> unusedReplicas = listReplicas(cluster, LATE_SITE);
      Profile profile = cluster.local.getProfile();
      cluster.local.stop(
          cluster.local.getNodes().stream()
              .filter(node ->
                  node.getDescriptor().role() != Role.CONTROL
                      && !node.getDescriptor().organization().equals(SITE))
              .toList());
      Path controlBackup = cluster.directory.resolve("raft-backup");
      cluster.local.stop(members);
      copyDirectory(getDataDirectory(members.getFirst()).resolve("raft"), controlBackup);
      cluster.local.start(members, TIMEOUT, _ -> {});
      SiteClient client = cluster.createSiteClient(SITE);
      ingestText(client, "record_id\nr1\nr2\n");
      client.updatePolicy(policy -> policy.withArray("denied_projects").add("study"));
      List<Path> segments =
          replicas.stream().map(node -> getDataDirectory(node).resolve("segments")).toList();
      TestCluster.waitUntil(
          "the backup has the batch and the policy",
          TIMEOUT,
          () ->
              MoreFiles.listFiles(segments.getFirst()).stream()
                      .filter(file -> file.toString().matches(".*/(policy|log-entry)-\\d+"))
                      .count()
                  == 2);
      cluster.local.stop(replicas);
      Path siteBackup = cluster.directory.resolve("segment-backup");
      copyDirectory(segments.getFirst(), siteBackup);

      cluster.local.stop(members);
      for (NodeProcess node : members) {
        deleteDirectory(getDataDirectory(node).resolve("raft"));
        copyDirectory(controlBackup, getDataDirectory(node).resolve("raft"));
      }
      for (NodeProcess node : Iterables.concat(replicas, unusedReplicas)) {
        deleteDirectory(getDataDirectory(node));
      }
      startWithoutWitnesses(cluster);
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      String withdrawal = "record_id,deleted\nr1,true\n";
      for (String csv : List.of(withdrawal, "record_id\nr3\n")) {
        assertThat(sendRequest(profile, "POST", "/v1/batches", csv).body())
            .contains("site_history_lost");
      }
      client.updatePolicy(policy -> policy.withArray("denied_projects").add("later"));
      assertThat(cluster.runCommand("restore begin").exitStatus()).isZero();
      ControlClient control = cluster.admin.getControl();
      String replicaName = replicas.getFirst().getDescriptor().name();
      Predicate<NetworkState> hasReported =
          state -> !Restores.awaitsReport(Restores.getRestore(state), replicaName);
      assertThat(Restores.getRestore(control.readState()).getBeginIndex()).isPositive();

      // The files count only after a restart, at which the replica reads them.
      copyDirectory(siteBackup, segments.getFirst());
      Thread.sleep(Duration.ofSeconds(3));
      assertThat(hasReported.test(control.readState())).isFalse();
      cluster.local.stop(List.of(replicas.getFirst()));
      cluster.startNodes(replicaName);
      TestCluster.waitUntil(
          "the replica reports", TIMEOUT, () -> hasReported.test(control.readState()));
      assertThat(control.readState().getHead(SITE).getRowCount()).isEqualTo(2);
      assertThat(client.fetchPolicy().path("denied_projects"))
          .map(JsonNode::asString)
          .containsExactlyInAnyOrder("study", "later");
      // The restore still collects the reports of the other nodes.
      TestCluster.waitUntil(
          "the replica refuses an upload because of the restore",
          TIMEOUT,
          () -> {
            HttpResponse<String> response = sendRequest(profile, "POST", "/v1/batches", withdrawal);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
            return response.body().contains("Control is being restored");
          });

      // A site without a backup states that it starts without records.
      Path unusedSegments = getDataDirectory(unusedReplicas.getFirst()).resolve("segments");
      Files.createFile(Files.createDirectories(unusedSegments).resolve("site-initialized"));
      cluster.local.start(unusedReplicas, TIMEOUT, _ -> {});
      String unusedName = unusedReplicas.getLast().getDescriptor().name();
      TestCluster.waitUntil(
          "its other replica reports too",
          TIMEOUT,
          () -> !Restores.awaitsReport(Restores.getRestore(control.readState()), unusedName));

      // The segment of a failed first upload is no lost batch.
      NodeProcess unused = unusedReplicas.getLast();
      cluster.local.stop(unusedReplicas);
      var directory = new SiteDirectory(getDataDirectory(unused));
      directory.createBatchOrder();
      Files.createFile(directory.getSegmentDirectory().resolve("a".repeat(64)));
      cluster.startNodes(unusedName);
    }
  }

  @Test
  void emptyReplicasCommitNoBatchOnAControlFromBeforeTheirFirstStart() throws Exception {
    try (TestCluster cluster = startAndLoseSiteAndControl("site-restore-early")) {
      // The shufflers have empty disks too, and so accept control's backup.
      List<NodeProcess> nodes = new ArrayList<>(cluster.local.getNodes(Role.SHUFFLER));
      for (NodeProcess shuffler : nodes) {
        deleteDirectory(getDataDirectory(shuffler));
      }
      nodes.addAll(listReplicas(cluster, SITE));
      cluster.local.start(nodes, TIMEOUT, _ -> {});

      for (String csv : List.of("record_id\nr2\n", "record_id,deleted\nr1,true\n")) {
        HttpResponse<String> response =
            sendRequest(cluster.local.getProfile(), "POST", "/v1/batches", csv);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(409);
        assertThat(response.body()).contains("site_history_lost");
      }
      for (NodeProcess replica : listReplicas(cluster, SITE)) {
        assertThat(getDataDirectory(replica).resolve("segments/site-initialized")).doesNotExist();
      }
    }
  }

  /** Returns a cluster in which only control runs, after it and the site have lost a batch. */
  private static TestCluster startAndLoseSiteAndControl(String clusterName) throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    TestCluster cluster = TestCluster.start(clusterName, options);
    try {
      // An old copy of a new site's directory would also lack the records to withdraw.
      assertThatThrownBy(
              () -> ingestText(cluster.createSiteClient(SITE), "record_id,deleted\nr1,true\n"))
          .hasMessageContaining("the site has no record");
      ingestText(cluster.createSiteClient(SITE), "record_id\nr1\n");
      cluster.local.stop(cluster.local.getNodes());
      List<NodeProcess> nodes = new ArrayList<>(cluster.local.getNodes(Role.CONTROL));
      nodes.addAll(listReplicas(cluster, SITE));
      for (NodeProcess node : nodes) {
        deleteDirectory(getDataDirectory(node));
      }
      startWithoutWitnesses(cluster);
      return cluster;
    } catch (Exception e) {
      cluster.close();
      throw e;
    }
  }

  /** Starts control as on new machines, so that only the site can notice the loss. */
  private static void startWithoutWitnesses(TestCluster cluster) throws Exception {
    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    for (NodeProcess member : members) {
      Files.deleteIfExists(member.getDirectory().path().resolve(WitnessFile.DEFAULT_NAME));
    }
    cluster.local.start(members, TIMEOUT, _ -> {});
  }

  private static List<NodeProcess> listReplicas(TestCluster cluster, String site) {
    return cluster.local.getNodes(Role.SITE).stream()
        .filter(node -> node.getDescriptor().organization().equals(site))
        .toList();
  }

  private static void assertRefusesUnlistedSegments(NodeProcess replica) throws Exception {
    TestCluster.waitUntil(
        "the replica names the files that are in no log",
        TIMEOUT,
        () ->
            String.valueOf(NodeState.fetch(replica).details())
                .contains("no log entry names these files"));
    assertThat(NodeState.fetch(replica).isReady()).isFalse();
  }

  /** Leaves what a backup of release 0.2.0 has. */
  private static void deleteAllButSegments(NodeProcess replica) throws IOException {
    try (Stream<Path> files = Files.walk(getDataDirectory(replica))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.getParent().endsWith("segments")
            || !file.getFileName().toString().matches("[0-9a-f]{64}")) {
          Files.delete(file);
        }
      }
    }
  }

  /** Sends one request, without a retry, to the last replica of {@link #SITE}. */
  private static HttpResponse<String> sendRequest(
      Profile profile, String method, String path, String body) throws Exception {
    return HttpsClients.create(profile)
        .send(
            HttpRequest.newBuilder(profile.getSiteReplicas(SITE).getLast().resolve(path))
                .header("Authorization", "Bearer " + profile.readSiteToken(SITE))
                .timeout(TIMEOUT)
                .method(method, BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode ingestText(SiteClient client, String csv) throws Exception {
    return client.ingestBatch(
        BodyPublishers.ofString(csv), new IngestOptions(null, false, false, TIMEOUT, List.of()));
  }

  private static Path getDataDirectory(NodeProcess node) {
    return node.getDirectory().getDataDirectory();
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    runProgram(new ProcessBuilder("cp", "-aT", source.toString(), target.toString()));
  }

  private static void deleteDirectory(Path directory) throws Exception {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
