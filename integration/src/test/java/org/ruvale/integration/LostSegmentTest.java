package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runProgram;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.QueryOptions;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.config.Role;
import org.ruvale.site.SiteDirectory;
import tools.jackson.databind.JsonNode;

/** A site that has lost a segment, its backup and its file, in a network with an epoch schedule. */
@Tag("cluster")
class LostSegmentTest {
  private static final String SITE = "north";
  private static final String OTHER_SITE = "south";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private TestCluster cluster;
  private GatewayClient project;
  private int queryCount;

  @Test
  void siteReplacesItsRecordsAndResultsNameTheLossUntilItIsMadeUp() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE, OTHER_SITE))
            .enableStandbyShares(SITE)
            .setEpochInterval(Duration.ofSeconds(2))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    try (TestCluster started = TestCluster.start("lost-segment", options)) {
      cluster = started;
      project = cluster.createProject("study");
      List<NodeProcess> replicas =
          cluster.local.getNodes(Role.SITE).stream()
              .filter(node -> node.getDescriptor().organization().equals(SITE))
              .toList();
      setMixDelay(SITE, 0);
      setMixDelay(OTHER_SITE, 0);
      ingestFile(OTHER_SITE, writeRecords("other", 0, 20));
      // The first chunk is full, so that the workers cache it.
      Path firstFile = writeRecords("first", 0, 66_000);
      ingestFile(SITE, firstFile);
      Path controlBackup = cluster.directory.resolve("raft-backup");
      NodeProcess member = cluster.local.getNode("control-1");
      cluster.local.stop(List.of(member));
      copyDirectory(getRaftDirectory(member), controlBackup);
      cluster.startNodes("control-1");
      Set<Path> earlierFiles = listSegments(replicas.getFirst());
      String lostId =
          ingestFile(SITE, writeRecords("lost", 66_000, 66_030)).path("batch_id").asString();
      Set<Path> lostFiles =
          Set.copyOf(Sets.difference(listSegments(replicas.getFirst()), earlierFiles));
      Path lastFile = writeRecords("last", 66_030, 66_040);
      ingestFile(SITE, lastFile, "--idempotency-key", "last");
      JsonNode before = runQuery(QueryOptions.DEFAULT);
      assertThat(before.at("/cells/0/count").asInt()).isEqualTo(66_060);
      Path table = writeRecords("table", 65_990, 66_015);
      assertThat(runIngest(SITE, table, "--replace-lost-batch", lostId).errorOutput())
          .contains("is not lost");

      // One replica keeps running with the columns of the lost batch.
      replicas.getFirst().kill();
      for (NodeProcess replica : replicas) {
        for (Path file : lostFiles) {
          Files.delete(getSegmentDirectory(replica).resolve(file));
        }
      }
      replicas.getFirst().start();
      TestCluster.waitUntil(
          "the replica names the lost batch",
          TIMEOUT,
          () -> String.valueOf(NodeState.fetch(replicas.getFirst()).details()).contains(lostId));
      setMixDelay(SITE, null);
      Set<Path> discardedFiles = listSegments(replicas.getFirst());
      assertThat(ingestFile(SITE, table, "--replace-lost-batch", lostId).path("added").asInt())
          .isEqualTo(25);

      JsonNode after = runQuery(QueryOptions.DEFAULT);
      assertThat(after.at("/cells/0/count").asInt()).isEqualTo(45);
      assertThat(after.at("/incomplete/warning").asString()).contains("lost records of north");
      assertThatThrownBy(
              () -> runQuery(QueryOptions.DEFAULT.withEpoch(before.path("epoch").asLong())))
          .hasMessageContaining("site_without_data");
      assertThat(
              ingestFile(SITE, table, "--replace-lost-batch", lostId).path("replayed").asBoolean())
          .isTrue();
      assertThat(runIngest(SITE, firstFile).errorOutput()).contains("idempotency_key_required");
      assertThat(runIngest(SITE, lastFile, "--idempotency-key", "last").errorOutput())
          .contains("was discarded");
      assertThatThrownBy(() -> cluster.createSiteClient(SITE).fetchBatch(lostId))
          .hasMessageContaining("was discarded");

      // The replacement's own segment is recreated by the same command.
      Path replacementFile =
          Iterables.getOnlyElement(
              Sets.difference(listSegments(replicas.getFirst()), discardedFiles));
      cluster.local.stop(replicas);
      for (NodeProcess replica : replicas) {
        Files.delete(getSegmentDirectory(replica).resolve(replacementFile));
      }
      for (NodeProcess replica : replicas) {
        replica.start();
      }
      assertThat(
              ingestFile(SITE, table, "--replace-lost-batch", lostId).path("replayed").asBoolean())
          .isTrue();
      cluster.local.start();

      // An empty replica needs no discarded segment, and the standby shares are the new ones.
      replicas.getLast().kill();
      MoreFiles.deleteDirectoryContents(
          replicas.getLast().getDirectory().getDataDirectory(),
          RecursiveDeleteOption.ALLOW_INSECURE);
      cluster.local.start();
      setMixDelay(SITE, 0);
      assertThat(ingestFile(SITE, writeRecords("all", 0, 66_040)).path("unchanged").asInt())
          .isEqualTo(25);
      cluster.local.stop(replicas);
      JsonNode complete = runQuery(QueryOptions.DEFAULT);
      assertThat(complete.at("/cells/0/count").asInt()).isEqualTo(66_060);
      assertThat(complete.has("incomplete")).isFalse();

      // Without a mix delay, only the restore's relink publishes a lone site's recovered batches.
      cluster.local.start();
      ingestFile(SITE, writeRecords("late", 70_000, 70_015));
      setMixDelay(SITE, null);
      restoreControl(controlBackup);
      assertThat(runQuery(QueryOptions.DEFAULT).at("/cells/0/count").asInt()).isEqualTo(66_075);
    }
  }

  @Test
  void fileAndItsCopiesOfEarlierRowsAreDeferredAndRecreatedAsOneBatch() throws Exception {
    var options =
        TestCluster.createOptions()
            .setSites(List.of(SITE, OTHER_SITE))
            .setEpochInterval(Duration.ofSeconds(2))
            .setNodeCount(Role.AGGREGATOR, 1)
            .setNodeCount(Role.GATEWAY, 1)
            .setNodeCount(Role.CONTROL, 3);
    try (TestCluster started = TestCluster.start("lost-copies", options)) {
      cluster = started;
      project = cluster.createProject("study");
      List<NodeProcess> replicas =
          List.of(cluster.local.getNode(SITE + "-1"), cluster.local.getNode(SITE + "-2"));
      assertThat(runIngest(OTHER_SITE, writeRecords("other", 0, 2500)).exitStatus()).isZero();
      ingestFile(SITE, writeUnidentifiedPatients(0, 2500));
      Set<Path> earlierFiles = listSegments(replicas.getFirst());

      // With 40 patient numbers the name is a default, and the site copies 2,500 rows.
      Path file = writeUnidentifiedPatients(2500, 2520);
      CommandResult result = cluster.runCommand("ingest --json --site " + SITE + " " + file);
      assertThat(result.exitStatus()).as(result.errorOutput()).isEqualTo(3);
      JsonNode receipt = result.parseOutput();
      assertThat(receipt.path("deferred").asBoolean()).isTrue();
      assertThat(receipt.at("/quality/notes").toString()).contains("no longer link");
      // Without the file and its copies, the 20 earlier patients are one person.
      assertThat(runQuery(QueryOptions.DEFAULT).at("/cells/0/count").asInt()).isEqualTo(2501);

      Set<Path> lostFiles =
          Set.copyOf(Sets.difference(listSegments(replicas.getFirst()), earlierFiles));
      assertThat(lostFiles).hasSize(1);
      cluster.local.stop(replicas);
      for (NodeProcess replica : replicas) {
        for (Path lostFile : lostFiles) {
          Files.delete(getSegmentDirectory(replica).resolve(lostFile));
        }
      }
      for (NodeProcess replica : replicas) {
        replica.start();
      }
      CommandResult retry = runIngest(SITE, file);
      assertThat(retry.exitStatus()).as(retry.errorOutput()).isZero();
      assertThat(retry.parseOutput().path("batch_id")).isEqualTo(receipt.path("batch_id"));
      cluster.local.start();
      setMixDelay(SITE, 0);
      cluster.admin.waitUntilPublished(TIMEOUT);
      JsonNode complete = runQuery(QueryOptions.DEFAULT);
      assertThat(complete.at("/cells/0/count").asInt()).isEqualTo(2540);
      assertThat(complete.has("incomplete")).isFalse();
    }
  }

  /** Writes 20 patients with one name, whose numbers start at {@code 7000 + firstId}. */
  private Path writeUnidentifiedPatients(int firstId, int endId) throws Exception {
    String header = "record_id,patient_id,given_name,family_name,birth_date,bmi\n";
    return Files.writeString(
        cluster.directory.resolve("unidentified-" + firstId + ".csv"),
        IntStream.range(firstId, endId)
            .mapToObj(
                id -> "r%d,p%d,Rosa,Tiber,1970-07-09,25\n".formatted(id, 7000 + firstId + id % 20))
            .collect(Collectors.joining("", header, "")));
  }

  private void restoreControl(Path backup) throws Exception {
    List<NodeProcess> members = cluster.local.getNodes(Role.CONTROL);
    List<NodeProcess> others =
        cluster.local.getNodes().stream()
            .filter(node -> node.getDescriptor().role() != Role.CONTROL)
            .toList();
    cluster.local.stop(members);
    for (NodeProcess member : members) {
      MoreFiles.deleteRecursively(getRaftDirectory(member), RecursiveDeleteOption.ALLOW_INSECURE);
      copyDirectory(backup, getRaftDirectory(member));
    }
    cluster.local.stop(others);
    cluster.local.start(members, TIMEOUT, _ -> {});
    assertThat(cluster.runCommand("restore begin").exitStatus()).isZero();
    runSuccessfully(
        Stream.concat(
                Stream.of("restore", "reset"),
                others.stream().map(node -> node.getDirectory().path()))
            .toArray());
    cluster.local.start(others, TIMEOUT, _ -> {});
    CommandResult result = cluster.runCommand("restore finish");
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
  }

  private static Path getRaftDirectory(NodeProcess member) {
    return member.getDirectory().getDataDirectory().resolve("raft");
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    runProgram(new ProcessBuilder("cp", "-aT", source.toString(), target.toString()));
  }

  private void setMixDelay(String site, Integer seconds) throws Exception {
    cluster.createSiteClient(site).updatePolicy(policy -> policy.put("mix_delay_seconds", seconds));
  }

  /** Writes records without identifiers, so that each is one person. */
  private Path writeRecords(String name, int firstId, int endId) throws Exception {
    return Files.writeString(
        cluster.directory.resolve(name + ".csv"),
        IntStream.range(firstId, endId)
            .mapToObj(id -> "r" + id + ",25\n")
            .collect(Collectors.joining("", "record_id,bmi\n", "")));
  }

  private JsonNode ingestFile(String site, Path file, String... options) throws Exception {
    CommandResult result = runIngest(site, file, options);
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    cluster.admin.waitUntilPublished(TIMEOUT);
    return result.parseOutput();
  }

  private CommandResult runIngest(String site, Path file, String... options) throws Exception {
    return cluster.runCommand(
        "ingest --json --no-wait --timeout 120 --site %s %s %s"
            .formatted(site, file, String.join(" ", options))
            .strip());
  }

  /** Each query is a new one, of the same column. */
  private JsonNode runQuery(QueryOptions options) throws Exception {
    String query =
        "variables: {found: {aggregate: exists, where: bmi = 25}}\ncohort: found\nmeasure: {type: count}\nepsilon: "
            + (1000 + queryCount++);
    return project.runQuery(query, options, _ -> {}).parseBody();
  }

  private static Set<Path> listSegments(NodeProcess replica) throws Exception {
    return MoreFiles.listFiles(getSegmentDirectory(replica)).stream()
        .map(Path::getFileName)
        .filter(name -> name.toString().matches("[0-9a-f]{64}"))
        .collect(Collectors.toSet());
  }

  private static Path getSegmentDirectory(NodeProcess replica) {
    return new SiteDirectory(replica.getDirectory().getDataDirectory()).getSegmentDirectory();
  }
}
