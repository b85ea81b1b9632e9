package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.IngestOptions;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.Role;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Added columns, snapshots, opt-outs and erasures, as a site's staff and a researcher see them. */
@Tag("cluster")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SiteDataTest {
  private static final String SITE = "north";
  private static final String STANDBY_SITE = "south";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String HEADER =
      "record_id,patient_id,given_name,family_name,birth_date,start_date,procedures,record_type";

  private TestCluster cluster;
  private GatewayClient researcher;
  private SiteClient site;
  private int queryCount;

  @BeforeAll
  void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "site-data",
            TestCluster.createOptions()
                .setSites(List.of(SITE, STANDBY_SITE))
                .setNodeCount(Role.AGGREGATOR, 1)
                .setNodeCount(Role.GATEWAY, 1)
                .setNodeSetting(STANDBY_SITE, "standby_shares", true)
                .setNetworkSetting(Role.CONTROL, "epoch_retention_seconds", 3));
    researcher = cluster.createProject("study");
    site = cluster.createSiteClient(SITE);
    ingestText(SITE, HEADER + formatRows("base", 0, 20, ""));
    ingestText(STANDBY_SITE, HEADER + formatRows("base", 20, 40, ""));
  }

  @AfterEach
  void unpinEpoch() {
    cluster.admin.getProjects().pinEpoch("study", EpochNumber.NONE, 0);
  }

  @AfterAll
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void eventTypesAndAddedColumnsLeaveEarlierResultsAsTheyAre() throws Exception {
    String byType = formatGroupQuery("base", "record_type");
    String storedResult = researcher.runQuery(byType).parseBody().toString();
    assertThat(countByGroup("base", "record_type"))
        .containsEntry("inpatient", 40L)
        .doesNotContainKey("drug");
    assertThat(
            countPersons("record_type = 'drug' OR value > 0 OR has_exact_code(concepts, '1191')"))
        .isZero();

    ingestText(
        SITE,
        HEADER
            + ",concepts,value"
            + formatRows("event", 0, 12, ",1191,-30.5").replace("inpatient", "drug"));
    assertThat(countByGroup("event", "record_type")).containsEntry("drug", 12L);

    addColumns("columns: [{name: stage, kind: category, levels: [I, II]}]");
    ingestText(SITE, HEADER + ",stage" + formatRows("stage", 0, 11, ",II"));
    addColumns("columns: [{name: stage, kind: category, levels: [III]}]");
    ingestText(SITE, HEADER + ",stage" + formatRows("stage", 11, 24, ",III"));
    assertThat(countByGroup("stage", "stage")).containsEntry("II", 11L).containsEntry("III", 13L);
    assertThat(countPersons("has_code(procedures, 'base') AND stage IS NULL")).isEqualTo(40);
    assertThat(researcher.runQuery(byType + "epoch: " + readEpoch(storedResult)).parseBody())
        .hasToString(storedResult);

    // The standby shares have fewer record types than the query, and neither concepts nor value.
    cluster.local.stop(listReplicas(STANDBY_SITE));
    try {
      assertThat(
              countPersons(
                  "record_type = 'drug' AND value < -30 AND has_exact_code(concepts, '1191')"))
          .isEqualTo(12);
      assertThat(countByGroup("base", "record_type")).containsEntry("inpatient", 40L);
    } finally {
      cluster.local.start();
    }
  }

  @Test
  void snapshotWithdrawsTheAbsentRecordsOfItsPrefixAndAsksIfTheyAreMany() throws Exception {
    ingestText(SITE, HEADER + formatRows("snap", 0, 40, ""));
    String command = "ingest --json --site north --snapshot --snapshot-prefix snap ";

    JsonNode receipt = runSuccessfully(command + writeFile(HEADER + formatRows("snap", 2, 40, "")));
    assertThat(List.of("row_count", "unchanged", "withdrawn", "absent", "added"))
        .map(field -> receipt.path(field).asLong())
        .containsExactly(38L, 38L, 2L, 2L, 0L);

    Path truncatedFile = writeFile(HEADER + formatRows("snap", 2, 14, ""));
    CommandResult refused = cluster.runCommand(command + truncatedFile);
    assertThat(refused.exitStatus()).isNotZero();
    assertThat(refused.errorOutput()).contains("lacks 26 of the site's 38", "--max-withdrawals 26");
    assertThat(countPersons("has_code(procedures, 'snap')")).isEqualTo(38);

    runSuccessfully(command + "--max-withdrawals 26 " + truncatedFile);
    assertThat(runSuccessfully(command + truncatedFile).path("replayed").asBoolean()).isTrue();
    assertThat(countPersons("has_code(procedures, 'snap')")).isEqualTo(12);
    assertThat(countPersons("has_code(procedures, 'base')")).isEqualTo(40);
  }

  @Test
  void optOutOutlastsResendsAndARestoreOfBothReplicasFromAnEarlierBackup() throws Exception {
    String table = HEADER + formatRows("opt", 0, 30, "");
    String query = "has_code(procedures, 'opt')";
    Path backup = cluster.directory.resolve("opt-out-backup");
    PathUtils.copyDirectory(getSegmentDirectory(listReplicas(SITE).getFirst()), backup);
    ingestText(SITE, table);
    Path list = writeFile("\ufeffPatient ID\r\n\"opt-p0\"\r\nopt-p1\r\nopt-p30\r\n");
    JsonNode receipt = runSuccessfully("site opt-out --json --site north " + list);
    assertThat(List.of("patient_count", "withdrawn", "unknown_patients"))
        .map(field -> receipt.path(field).asLong())
        .containsExactly(3L, 2L, 1L);
    assertThat(ingestText(SITE, table).path("opted_out").asLong()).isEqualTo(2);
    assertThat(countPersons(query)).isEqualTo(28);

    // Only control knows the opt-outs. The staff send the lost file again; the site remakes the
    // rest.
    site.optOutPatients("opt-p31".getBytes(UTF_8), IngestOptions.DEFAULT);
    restoreReplicas(backup);
    ingestText(SITE, table);
    cluster.local.start();
    JsonNode laterVisits = ingestText(SITE, HEADER + formatRows("opt", 29, 33, ""));
    assertThat(laterVisits.path("opted_out").asLong()).isEqualTo(2);
    assertThat(countPersons(query)).isEqualTo(29);

    runSuccessfully("site opt-out --json --site north --undo " + list);
    assertThat(ingestText(SITE, table).path("added").asLong()).isEqualTo(2);
    assertThat(countPersons(query)).isEqualTo(31);
    assertThatThrownBy(() -> site.optOutPatients("OPT-P2".getBytes(UTF_8), IngestOptions.DEFAULT))
        .hasMessageContaining("letter case");
    assertThat(readOtherFiles()).doesNotContain("opt-p");
  }

  @Test
  void erasureRemovesEveryVersionFromReplicasAndLinkersAndAgainAfterARestore() throws Exception {
    String patient = "\ngone-r1,gone-p1,Ilka,Zzyzxgone,1961-07-03,2024-01-01,era,inpatient";
    String query = "has_code(procedures, 'era')";
    ingestText(SITE, HEADER + formatRows("era", 0, 15, ""));
    String encoding = readNewEncoding(HEADER + patient);
    ingestText(SITE, HEADER + patient.replace("Zzyzx", "Qqyqx") + patient.replace("r1", "r2"));
    cluster
        .admin
        .getProjects()
        .pinEpoch("study", new EpochNumber(cluster.admin.waitUntilPublished(TIMEOUT)), 1);
    Path backup = cluster.directory.resolve("erasure-backup");
    PathUtils.copyDirectory(getSegmentDirectory(listReplicas(SITE).getFirst()), backup);

    JsonNode erasure =
        runSuccessfully("site erase --json --site north " + writeFile("gone-p1")).path("erasure");
    assertThat(erasure.path("row_count").asLong()).isEqualTo(5);
    assertThat(erasure.has("expected_at")).isTrue();
    cluster.admin.waitUntilPublished(TIMEOUT);
    Thread.sleep(Duration.ofSeconds(6));
    assertThat(countPersons(query)).as("the pinned epoch").isEqualTo(16);
    assertThat(readSegments()).contains("Zzyzxgone", "Qqyqxgone");
    assertThat(readShards().values()).anyMatch(shard -> shard.contains(encoding));

    unpinEpoch();
    waitUntilErased(site);
    assertThat(readSegments()).doesNotContain("gone").contains("era-p14");
    assertThat(readOtherFiles()).doesNotContain("gone-", "xgone");
    assertThat(readShards().values()).noneMatch(shard -> shard.contains(encoding));
    assertThat(countPersons(query)).isEqualTo(15);

    // The files with the rows return, beside the rewritten file of their withdrawals.
    cluster.local.stop(listReplicas(SITE));
    for (NodeProcess replica : listReplicas(SITE)) {
      PathUtils.copyDirectory(
          backup, getSegmentDirectory(replica), StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.local.start();
    TestCluster.waitUntil(
        "the rows are erased again", TIMEOUT, () -> !readSegments().contains("gone"));

    // The backup lacks the batch of the withdrawals, whose rows are all erased.
    restoreReplicas(backup);
    cluster.local.start();
    TestCluster.waitUntil(
        "the rows are erased again", TIMEOUT, () -> !readSegments().contains("gone"));

    // A rotation links all rows again, and the shuffler compares the result with the live rows.
    long epoch = cluster.admin.waitUntilPublished(TIMEOUT);
    site.rotateLinkageKey();
    TestCluster.waitUntil(
        "the relink is published",
        TIMEOUT,
        () -> cluster.admin.waitUntilPublished(TIMEOUT) > epoch);
    assertThat(countPersons(query)).isEqualTo(15);
    site.undoOptOuts("gone-p1".getBytes(UTF_8), IngestOptions.DEFAULT);
    ingestText(SITE, HEADER + patient);
    assertThat(countPersons(query)).isEqualTo(16);
  }

  @Test
  void erasureReplacesEveryStandbyShareOfItsSite() throws Exception {
    SiteClient client = cluster.createSiteClient(STANDBY_SITE);
    ingestText(STANDBY_SITE, HEADER + formatRows("kept", 0, 12, ""));
    cluster.admin.waitUntilPublished(TIMEOUT);
    Collection<String> earlierShares = readFiles(Role.AGGREGATOR, "standby").values();

    client.erasePatients("kept-p0".getBytes(UTF_8), IngestOptions.DEFAULT);
    waitUntilErased(client);

    assertThat(readFiles(Role.AGGREGATOR, "standby").values())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(earlierShares);
    assertThat(countPersons("has_code(procedures, 'kept')")).isEqualTo(11);
  }

  private static void waitUntilErased(SiteClient client) throws Exception {
    TestCluster.waitUntil(
        "the erasure is complete",
        TIMEOUT,
        () -> client.fetchErasures().at("/erasures/0/status").asString().equals("erased"));
  }

  /** Returns a line for each of some patients without names, whom nothing links. */
  private static String formatRows(
      String group, int firstIndex, int endIndex, String furtherCells) {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(index ->
            "\n%1$s-r%2$d,%1$s-p%2$d,,,,2024-01-01,%1$s,inpatient%3$s"
                .formatted(group, index, furtherCells))
        .collect(Collectors.joining());
  }

  private JsonNode ingestText(String siteName, String csv) throws Exception {
    return cluster
        .createSiteClient(siteName)
        .ingestBatch(BodyPublishers.ofString(csv), IngestOptions.DEFAULT);
  }

  private void addColumns(String yaml) throws Exception {
    CommandResult.runSuccessfully(
        "network",
        "add-column",
        "--authority",
        cluster.local.getDirectory().resolve("authority"),
        writeFile(yaml));
    // Nodes read the description once a second.
    Thread.sleep(Duration.ofSeconds(3));
  }

  private JsonNode runSuccessfully(String arguments) throws Exception {
    CommandResult result = cluster.runCommand(arguments);
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result.parseOutput();
  }

  private Path writeFile(String text) throws Exception {
    return Files.writeString(Files.createTempFile(cluster.directory, "input", ""), text);
  }

  private long countPersons(String condition) throws Exception {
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

  private String formatGroupQuery(String procedure, String column) {
    return """
    variables: {level: {aggregate: first, value: %s, where: "has_code(procedures, '%s')"}}
    group_by: {level: level}
    measure: {type: count}
    epsilon: %d
    """
        .formatted(column, procedure, 1_000_000 + queryCount++);
  }

  private Map<String, Long> countByGroup(String procedure, String column) throws Exception {
    Map<String, Long> counts = new TreeMap<>();
    for (JsonNode cell :
        researcher.runQuery(formatGroupQuery(procedure, column)).parseBody().path("cells")) {
      counts.put(cell.at("/group/level").asString(""), cell.path("count").asLong(0));
    }
    return counts;
  }

  private static long readEpoch(String result) {
    return JsonMapper.shared().readTree(result).path("epoch").asLong();
  }

  private List<NodeProcess> listReplicas(String siteName) {
    return cluster.local.getNodes(Role.SITE).stream()
        .filter(node -> node.getDescriptor().organization().equals(siteName))
        .toList();
  }

  private static Path getSegmentDirectory(NodeProcess replica) {
    return new SiteDirectory(replica.getDirectory().getDataDirectory()).getSegmentDirectory();
  }

  private void restoreReplicas(Path backup) throws Exception {
    cluster.local.stop(listReplicas(SITE));
    for (NodeProcess replica : listReplicas(SITE)) {
      MoreFiles.deleteDirectoryContents(
          replica.getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    PathUtils.copyDirectory(backup, getSegmentDirectory(listReplicas(SITE).getFirst()));
    for (NodeProcess replica : listReplicas(SITE)) {
      replica.start();
    }
  }

  /** Returns the decompressed ids and names in every segment file of both replicas. */
  private String readSegments() throws Exception {
    List<String> cells = new ArrayList<>();
    for (NodeProcess replica : listReplicas(SITE)) {
      FileStore files = FileStore.openReadOnly(getSegmentDirectory(replica));
      for (String name : SiteDirectory.listSegmentNames(files)) {
        try (MappedFile file = files.map(name, Segment.FORMAT)) {
          // A copy, since the replica may replace its file meanwhile.
          var segment =
              new Segment(
                  Files.write(cluster.directory.resolve("segment"), file.toByteArray()), file);
          for (Segment.Frame frame : segment.getRowGroups()) {
            RowGroup rowGroup = segment.readRowGroup(frame);
            for (String column :
                List.of("record_id", "identifier patient_id", "identifier family_name")) {
              cells.add(new String(rowGroup.readEncodedCells(column), ISO_8859_1));
            }
          }
        }
      }
    }
    return String.join("\n", cells);
  }

  /** Returns the ids and names of the tests' opt-outs in all nodes' logs and files but segments. */
  private String readOtherFiles() throws Exception {
    var text = new StringBuilder();
    Pattern pattern = Pattern.compile("opt-p|gone-|xgone");
    for (Path file :
        MoreFiles.fileTraverser()
            .depthFirstPreOrder(cluster.local.getDirectory().resolve("nodes"))) {
      try {
        if (Files.isRegularFile(file) && !file.toString().matches(".*/segments/[0-9a-f]{64}")) {
          pattern
              .matcher(Files.readString(file, ISO_8859_1))
              .results()
              .forEach(match -> text.append(file).append(match.group()));
        }
      } catch (NoSuchFileException e) {
        text.append("A node has deleted a file meanwhile.");
      }
    }
    return text.toString();
  }

  /**
   * Ingests one record, and returns 32 bytes from the middle of the longest frame that it causes.
   */
  private String readNewEncoding(String csv) throws Exception {
    cluster.admin.waitUntilPublished(TIMEOUT);
    Map<Path, String> earlierShards = readShards();
    ingestText(SITE, csv);
    cluster.admin.waitUntilPublished(TIMEOUT);
    String frame =
        readShards().entrySet().stream()
            .map(shard -> shard.getValue().substring(earlierShards.get(shard.getKey()).length()))
            .max(Comparator.comparingInt(String::length))
            .orElseThrow();
    return frame.substring(frame.length() / 2, frame.length() / 2 + 32);
  }

  private Map<Path, String> readShards() throws Exception {
    return readFiles(Role.LINKER, "shards");
  }

  private Map<Path, String> readFiles(Role role, String directoryName) throws Exception {
    Map<Path, String> files = new TreeMap<>();
    for (NodeProcess node : cluster.local.getNodes(role)) {
      for (Path file :
          MoreFiles.fileTraverser()
              .breadthFirst(node.getDirectory().getDataDirectory().resolve(directoryName))) {
        if (Files.isRegularFile(file)) {
          files.put(file, Files.readString(file, ISO_8859_1));
        }
      }
    }
    return files;
  }
}
