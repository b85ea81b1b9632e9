package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runProgram;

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
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.Profile;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.protocol.config.Role;
import tools.jackson.databind.JsonNode;

/** A site that has only its backup of {@code segments/}, while control has an older backup. */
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
      client.updatePolicy(policy -> policy.withArray("denied_projects").add("study"));
      Path segments = getDataDirectory(replicas.getFirst()).resolve("segments");
      TestCluster.waitUntil(
          "the replica has three batches, their entries and the policy",
          TIMEOUT,
          () ->
              MoreFiles.listFiles(segments).stream()
                      .filter(file -> !file.toString().endsWith(".tmp"))
                      .count()
                  == 7);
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
      cluster.local.start(members, TIMEOUT, _ -> {});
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
      HttpResponse<String> relaxed =
          sendRequest(profile, "PUT", "/v1/policy", "{\"mix_delay_seconds\": 0}");
      assertThat(relaxed.statusCode()).as(relaxed.body()).isEqualTo(503);
      cluster.local.stop(List.of(replicas.getFirst()));
      emptyReplicaClient.updatePolicy(policy -> policy.withArray("denied_projects").add("later"));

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
      assertThat(cluster.runCommand("restore begin").exitStatus()).isZero();
      for (Path file : otherFiles) {
        Files.copy(file, segments.resolve(file.getFileName()));
      }
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      assertThat(cluster.admin.getControl().readState().getHead(SITE).getBatchCount()).isEqualTo(3);
      JsonNode retry = ingestText(client, withdrawal);
      assertThat(retry.path("replayed").asBoolean()).isTrue();
      assertThat(retry.path("batch_id")).isEqualTo(receipt.path("batch_id"));
      assertThat(client.fetchPolicy().path("denied_projects"))
          .map(JsonNode::asString)
          .containsExactlyInAnyOrder("study", "later");

      client.updatePolicy(policy -> policy.putNull("denied_projects"));
      cluster.local.stop(replicas);
      cluster.local.start(replicas, TIMEOUT, _ -> {});
      assertThat(client.fetchPolicy().path("denied_projects")).isEmpty();
    }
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
