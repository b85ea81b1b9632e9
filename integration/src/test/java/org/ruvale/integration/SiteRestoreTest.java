package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runProgram;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void backupRestoresBatchesAndPolicyAndFailsClosedWithoutItsLogEntries() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    try (TestCluster cluster = TestCluster.start("site-restore", options)) {
      List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
      List<NodeProcess> replicas = cluster.local.getNodes(Role.SITE);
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

      cluster.local.stop(replicas);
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
      TestCluster.waitUntil(
          "the replica names the files that are in no log",
          TIMEOUT,
          () ->
              String.valueOf(NodeState.fetch(replicas.getFirst()).details())
                  .contains("no log entry names these files"));
      assertThat(NodeState.fetch(replicas.getFirst()).isReady()).isFalse();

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
      assertThat(client.fetchPolicy().at("/denied_projects/0").asString()).isEqualTo("study");
    }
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
