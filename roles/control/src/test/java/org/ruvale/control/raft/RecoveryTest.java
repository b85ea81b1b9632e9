package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogWorkerBlocker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.control.ControlSettings;
import org.ruvale.control.state.Directories;
import org.ruvale.controlclient.Budget;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlSetBudget;

@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  private static final String[] ALL = {"a", "b", "c", "d", "e"};

  private RaftTestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new RaftTestGroup(directory);
    group.addPeers(ALL);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @Test
  void ratisAloneLosesAcknowledgedEntryAfterRollback() throws Exception {
    acknowledgeOnMajorityAndRollBackOne();
    group.trustsDisks = true;
    group.startMembers("a", "d", "e");
    assertThat(group.readKeysAfter("later", "a")).containsExactly("first", "later");
  }

  @Test
  void rolledBackMemberFormsNoMajorityWithLaggingPeers() throws Exception {
    acknowledgeOnMajorityAndRollBackOne();
    group.startMembers("a", "d", "e");
    group.assertNoProgress();
    group.startMembers("b");
    assertThat(group.readKeysAfter("later", "a")).contains("acknowledged");
  }

  @Test
  void twoRolledBackMembersWaitForTheOnlyRemainingCopy() throws Exception {
    group.settings = new ControlSettings(200, 60_000, 10_000, 1 << 20, 60, 10, 90);
    acknowledgeOnMajorityAndRollBackOne();
    group.copyDisk("backup", "b");
    group.startMembers("a", "b", "d", "e");
    group.assertNoProgress();
    group.startMembers("c");
    assertThat(group.readKeysAfter("later", "b")).contains("acknowledged");
  }

  @Test
  void emptyMembersDoNotCountEvenAfterACrashDuringRecovery() throws Exception {
    acknowledgeOnMajorityAndRollBackOne();
    Directories.deleteRecursively(group.getDisk("a"));
    Directories.deleteRecursively(group.getDisk("b"));
    group.startMembers("a", "b", "d", "e");
    group.assertNoProgress();
    group.stopMembers("a", "b");
    group.startMembers("a", "b");
    group.assertNoProgress();
    group.startMembers("c");
    assertThat(group.readKeysAfter("later", "a")).contains("acknowledged");
  }

  @Test
  void firstStartWaitsForAllMembers() throws Exception {
    group.startMembers("a", "b", "c", "d");
    group.assertNoProgress();
    group.startMembers("e");
    assertThat(group.readKeysAfter("first", "e")).containsExactly("first");
  }

  @Test
  void majorityOfEmptyDisksStartsOnlyAfterRestore() throws Exception {
    startWithFirstKey();
    group.stopMembers(ALL);
    for (String name : List.of("a", "b", "c")) {
      Directories.deleteRecursively(group.getDisk(name));
    }
    group.startMembers(ALL);
    group.assertNoProgress();
    group.stopMembers(ALL);
    for (String name : List.of("a", "b", "c")) {
      group.copyDisk("e", name);
    }
    group.startMembers(ALL);
    assertThat(group.readKeysAfter("later", "a")).containsExactly("first", "later");
  }

  @Test
  void olderFollowerCatchesUpWithoutLeaderChange() throws Exception {
    startWithFirstKey();
    String leader = group.findLeader().orElseThrow();
    String follower = leader.equals("a") ? "b" : "a";
    group.stopMembers(follower);
    group.copyDisk(follower, "backup");
    group.startMembers(follower);
    commitKeys(5);
    group.readKeysAfter("second", follower);
    group.stopMembers(follower);
    group.copyDisk("backup", follower);
    group.startMembers(follower);
    group.waitUntilReady();
    assertThat(group.readKeysAfter("later", follower)).hasSize(8);
  }

  @Test
  void memberThatCrashedAfterADownloadDiscardsItsOlderLog() throws Exception {
    group.settings = new ControlSettings(200, 300, 20, 2048, 60, 10, 90);
    startWithFirstKey();
    group.stopMembers("a");
    commitKeys(60);
    group.stopMembers("b");
    Path snapshot = findFiles("b", "snapshot-").getFirst();
    group.copyDisk(
        group.getDisk("").relativize(snapshot).toString(),
        "a/" + group.getDisk("b").relativize(snapshot));
    group.startMembers("a", "b");
    group.waitUntilReady();

    assertThat(group.readKeysAfter("last", "a")).hasSize(62);
    assertThat(new RaftDirectory(group.getDisk("a")).hasQuarantine()).isFalse();
  }

  @Test
  void memberCatchesUpFromASnapshotThatEndsJustBeforeTheLeadersLog() throws Exception {
    group.settings = new ControlSettings(200, 300, 20, 1 << 20, 60, 10, 90);
    startWithFirstKey();
    commitKeys(30);
    group.readKeysAfter("second", "a");
    group.stopMembers(ALL);
    // Every member is now in the state after a download.
    for (Path segment : findFiles("a", "log_")) {
      Files.delete(segment);
    }
    for (String name : List.of("b", "c", "d", "e", "backup")) {
      group.copyDisk("a", name);
    }
    group.startMembers(ALL);
    group.waitUntilReady();
    group.stopMembers("a");
    IntStream.range(0, 50).forEach(index -> group.commitKey("later-" + index));
    group.copyDisk("backup", "a");

    group.startMembers("a");

    assertThat(group.readKeysAfter("last", "a")).contains("first", "later-49");
  }

  @Test
  void emptyAndCorruptMembersInstallSnapshotOfCompactedLog() throws Exception {
    group.settings = new ControlSettings(200, 300, 20, 2048, 60, 10, 90);
    startWithFirstKey();
    commitKeys(100);
    group.readKeysAfter("second", "a");
    assertThat(findFiles("a", "log_0-")).isEmpty();

    group.stopMembers("a");
    Directories.deleteRecursively(group.getDisk("a"));
    group.startMembers("a");
    assertThat(group.readKeysAfter("after-wipe", "a")).hasSize(103);
    group.waitUntilReady();

    group.stopMembers("b", "c");
    corruptFiles(findFiles("b", ".sst"));
    corruptFiles(findFiles("c", "log_"));
    group.startMembers("b", "c");
    group.waitUntilReady();
    assertThat(group.readKeysAfter("after-b", "b")).hasSize(104);
    assertThat(group.readKeysAfter("after-c", "c")).hasSize(105);
    assertThat(new RaftDirectory(group.getDisk("b")).hasQuarantine()).isTrue();
    assertThat(new RaftDirectory(group.getDisk("c")).hasQuarantine()).isTrue();

    group.stopMembers(ALL);
    for (Path snapshot : findFiles("d", "snapshot-")) {
      Directories.deleteRecursively(snapshot);
    }
    group.startMembers(ALL);
    assertThat(group.readKeysAfter("after-restart", "d")).hasSize(106);
    assertThat(group.readKeysAfter("after-restart", "a")).hasSize(106);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_", "raft-meta", ".sst", "MANIFEST"})
  void membersWithTruncatedFilesRecoverEveryAcknowledgedEntry(String namePart) throws Exception {
    group.settings = new ControlSettings(200, 300, 20, 2048, 60, 10, 90);
    startWithFirstKey();
    commitKeys(30);
    group.readKeysAfter("second", "a");
    group.readKeysAfter("second", "b");
    group.stopMembers(ALL);
    truncateFiles(findFiles("a", namePart), 0);
    truncateFiles(findFiles("b", namePart), 0.5);

    group.startMembers(ALL);

    group.waitUntilReady();
    assertThat(group.readKeysAfter("later", "a")).hasSize(33);
    assertThat(group.readKeysAfter("later", "b")).hasSize(33);
  }

  @Test
  void lostMemberIsReplacedUnderNewName() {
    startWithFirstKey();
    group.stopMembers("e");
    group.peers.removeLast();
    group.addPeers("f");
    group.startMembers("f");
    group.waitUntilReady();
    RaftTestGroup.waitUntil(
        "f has replaced e",
        () ->
            List.of("a", "b", "c", "d", "f")
                .equals(group.getMember("f").getStatusDetails().get("members")));
    group.commitKey("second");
    group.stopMembers("a", "b");
    assertThat(group.readKeysAfter("later", "f")).containsExactly("first", "later", "second");
  }

  @Test
  void leaderConfirmsEachReadWithAMajority() {
    startWithFirstKey();
    RaftMember leader = group.getMember(group.findLeader().orElseThrow());
    assertThat(leader.awaitReadBarrier()).succeedsWithin(Duration.ofSeconds(10));
    group.dropsPeerPolls = true;
    assertThat(leader.awaitReadBarrier())
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableOfType(ExecutionException.class);
  }

  @Test
  void allMembersKeepTheirLogsAfterAVoteOnFullDisks() throws Exception {
    startWithFirstKey();
    long term = (long) group.getMember("a").getStatusDetails().get("term");
    group.stopMembers(ALL);
    for (String name : ALL) {
      truncateFiles(findFiles(name, "raft-meta"), 0);
    }

    group.startMembers(ALL);

    assertThat(group.readKeysAfter("later", "a")).containsExactly("first", "later");
    assertThat((long) group.getMember("a").getStatusDetails().get("term"))
        .isGreaterThan(term + 1000);
    assertThat(listQuarantiningMembers()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allMembersKeepTheirLogsAfterAPowerLossDuringAFlush(boolean hasFirstSector) throws Exception {
    startWithFirstKey();
    group.stopMembers(ALL);
    for (String name : ALL) {
      Path segment = findFiles(name, "log_inprogress").getFirst();
      byte[] content = Files.readAllBytes(segment);
      // A record of 2,000 bytes, whose first or second sector has not reached the disk.
      byte[] torn = Arrays.copyOf(content, content.length + 8192);
      Arrays.fill(torn, content.length, content.length + 2000, (byte) 0x0f);
      torn[content.length] = (byte) 0xca;
      int boundary = (content.length + (hasFirstSector ? 2 : 0)) / 512 * 512 + 512;
      Arrays.fill(
          torn,
          hasFirstSector ? boundary : content.length,
          hasFirstSector ? boundary + 512 : boundary,
          (byte) 0);
      Files.write(segment, torn);
    }

    group.startMembers(ALL);

    assertThat(group.readKeysAfter("later", "a")).containsExactly("first", "later");
    assertThat(listQuarantiningMembers()).isEmpty();
  }

  @Test
  void memberDiscardsALongerLogThatContradictsItsDownloadedSnapshot() throws Exception {
    startWithFirstKey();
    String deposed = group.findLeader().orElseThrow();
    String[] others =
        Arrays.stream(ALL).filter(name -> !name.equals(deposed)).toArray(String[]::new);
    group.stopMembers(ALL);
    // A history in which the deposed leader has appended entries that the others never got.
    for (String name : others) {
      group.copyDisk(name, "backup-" + name);
    }
    group.startMembers(ALL);
    commitKeys(30);
    group.readKeysAfter("uncommitted", deposed);
    group.stopMembers(ALL);
    for (Path snapshot : findFiles(deposed, "snapshot-")) {
      Directories.deleteRecursively(snapshot);
    }
    for (String name : others) {
      group.copyDisk("backup-" + name, name);
    }
    group.startMembers(others);
    group.readKeysAfter("second", others[0]);
    group.stopMembers(others[0]);
    Path snapshot =
        findFiles(others[0], "snapshot-").stream()
            .max(
                Comparator.comparingLong(
                    path -> Long.parseLong(path.toString().replaceAll(".*-", ""))))
            .orElseThrow();
    group.copyDisk(
        group.getDisk("").relativize(snapshot).toString(),
        deposed + "/" + group.getDisk(others[0]).relativize(snapshot));

    group.startMembers(deposed, others[0]);

    assertThat(group.readKeysAfter("later", deposed)).containsExactly("first", "later", "second");
    for (Path segment : findFiles(deposed, "log_")) {
      assertThat(Files.readString(segment, StandardCharsets.ISO_8859_1)).doesNotContain("key-0");
    }
  }

  @Test
  void startWithoutAllMembersFencesACandidateThatIsManyTermsAhead() {
    startWithFirstKey();
    long candidateTerm = (long) group.getMember("e").getStatusDetails().get("term") + 100;
    group.stopMembers(ALL);

    group.startMembers("a", "b", "c", "d");
    group.waitUntilReady();

    assertThat((long) group.getMember("a").getStatusDetails().get("term"))
        .isGreaterThan(candidateTerm);
  }

  @Test
  void leaderWhoseDiskHangsIsReplacedAndRejoins() {
    // Ratis's injection is global, so no other test may use these names.
    String[] names = {"hanging-1", "hanging-2", "hanging-3"};
    group.peers.clear();
    group.addPeers(names);
    var blocker = new LogWorkerBlocker();
    group.startMembers(names);
    group.commitKey("first");
    group.waitUntilReady();
    String leader = group.findLeader().orElseThrow();
    blocker.blockWrites(leader);
    try {
      group.commitKey("second");
    } finally {
      blocker.releaseWrites();
    }

    assertThat(group.readKeysAfter("later", leader)).containsExactly("first", "later", "second");
  }

  @Test
  void followerWithAHigherTermRejoinsALiveLeader() throws Exception {
    startWithFirstKey();
    String follower = group.findLeader().orElseThrow().equals("a") ? "b" : "a";
    group.stopMembers(follower);
    for (Path file : findFiles(follower, "current")) {
      Files.writeString(file.resolve("raft-meta"), "term=100\nvotedFor=\n");
    }
    group.commitKey("second");

    group.startMembers(follower);

    assertThat(group.readKeysAfter("later", follower)).containsExactly("first", "later", "second");
  }

  /** See journal/bugs/control/election-races-with-a-vote.md. */
  @Test
  void membersWhoseTermFileIsOlderThanTheirLogReuseNoTerm() throws Exception {
    startWithFirstKey();
    long term = (long) group.getMember("a").getStatusDetails().get("term");
    group.stopMembers(ALL);
    for (String name : List.of("a", "b")) {
      for (Path directory : findFiles(name, "current")) {
        Files.writeString(directory.resolve("raft-meta"), "term=0\nvotedFor=\n");
      }
    }

    group.startMembers(ALL);

    for (String name : List.of("a", "b")) {
      assertThat(group.readKeysAfter("later", name)).containsExactly("first", "later");
      assertThat((long) group.getMember(name).getStatusDetails().get("term")).isGreaterThan(term);
    }
    assertThat(listQuarantiningMembers()).isEmpty();
  }

  @Test
  void logsThatWereQuarantinedForAnEmptyTermFileReturn() throws Exception {
    startWithFirstKey();
    group.stopMembers(ALL);
    for (String name : List.of("a", "b", "c", "d")) {
      truncateFiles(findFiles(name, "raft-meta"), 0);
      new RaftDirectory(group.getDisk(name)).quarantineStorage();
    }

    group.startMembers(ALL);

    assertThat(group.readKeysAfter("later", "a")).containsExactly("first", "later");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void backupStartsOnMembersWithNewNames(int newCount) throws Exception {
    startWithFirstKey();
    group.stopMembers(ALL);
    group.copyDisk("a", "backup");
    group.peers.subList(ALL.length - newCount, ALL.length).clear();
    IntStream.range(0, newCount).forEach(index -> group.addPeers("new-" + index));
    String[] names =
        group.peers.stream().map(peer -> peer.getId().toString()).toArray(String[]::new);
    for (String name : names) {
      group.copyDisk("backup", name);
    }

    group.startMembers(names);
    group.readKeysAfter("second", "new-0");
    group.waitUntilReady();
    group.stopMembers(names);
    group.startMembers(names);

    assertThat(group.readKeysAfter("later", "new-1")).containsExactly("first", "later", "second");
    assertThat(group.getMember("new-1").getStatusDetails())
        .containsEntry("members", List.of(names));
    assertThat(listQuarantiningMembers()).isEmpty();
  }

  @Test
  void minorityOfStoredMembersDoesNotStartWithEmptyReplacements() throws Exception {
    startWithFirstKey();
    group.stopMembers(ALL);
    group.peers.subList(2, ALL.length).clear();
    group.addPeers("f", "g", "h");

    group.startMembers("a", "b", "f", "g", "h");

    group.assertNoProgress();
  }

  @Test
  void removedLeaderLosesItsMajorityBeforeItsSuccessorStarts() {
    startWithFirstKey();
    String removed = group.findLeader().orElseThrow();

    group.peers.removeIf(peer -> peer.getId().toString().equals(removed));
    group.addPeers("f");

    RaftTestGroup.waitUntil(
        "another member leads",
        () -> group.findLeader().filter(leader -> !leader.equals(removed)).isPresent());
    group.startMembers("f");
    assertThat(group.readKeysAfter("later", "f")).containsExactly("first", "later");
  }

  @Test
  void memberReturnsUnderItsNameAtAnotherAddress() {
    startWithFirstKey();
    group.stopMembers("e");
    group.commitKey("second");

    group.addPeers("e");
    group.peers.remove(ALL.length - 1);
    group.startMembers("e");

    assertThat(group.readKeysAfter("later", "e")).containsExactly("first", "later", "second");
  }

  @Test
  void removedMemberReturnsAtAnotherAddressAfterTheOthersHaveRestarted() {
    startWithFirstKey();
    group.stopMembers(ALL);
    group.peers.remove(ALL.length - 1);
    // The stored configuration still has the previous address of "e".
    group.startMembers("a", "b", "c", "d");
    group.commitKey("second");
    RaftTestGroup.waitUntil(
        "e is removed",
        () ->
            List.of("a", "b", "c", "d")
                .equals(group.getMember("a").getStatusDetails().get("members")));

    group.addPeers("e");
    group.startMembers("e");

    assertThat(group.readKeysAfter("later", "e")).containsExactly("first", "later", "second");
  }

  @Test
  void leaderWithACorruptSnapshotRepairsItselfAndItsFollowerKeepsItsDisk() throws Exception {
    group.settings = new ControlSettings(200, 300, 20, 2048, 60, 10, 90);
    startWithFirstKey();
    group.stopMembers("a");
    commitKeys(70);
    String leader = group.findLeader().orElseThrow();
    flipBits(findFiles(leader, ".sst"));

    group.startMembers("a");

    RaftTestGroup.waitUntil("a has caught up", group.getMember("a")::isReady);
    assertThat(group.readKeysAfter("later", "a")).hasSize(72);
    assertThat(listQuarantiningMembers()).isSubsetOf(leader);
  }

  @Test
  void leaderWithACorruptLogSegmentRepairsItselfForALaggingFollower() throws Exception {
    group.settings = new ControlSettings(200, 300, 10_000, 2048, 60, 10, 90);
    startWithFirstKey();
    group.stopMembers("a");
    commitKeys(70);
    // A restart leaves only the newest segments in Ratis's cache.
    group.stopMembers("b", "c", "d", "e");
    group.startMembers("b", "c", "d", "e");
    group.commitKey("second");
    group.waitUntilReady();
    String leader = group.findLeader().orElseThrow();
    flipBits(
        findFiles(leader, "log_").stream()
            .filter(file -> !file.toString().contains("inprogress"))
            .toList());

    group.startMembers("a");

    assertThat(group.readKeysAfter("later", "a")).hasSize(73);
    assertThat(listQuarantiningMembers()).isSubsetOf(leader);
  }

  @Test
  void memberRepairsItselfAfterAReadOfACorruptTable() throws Exception {
    group.settings = new ControlSettings(200, 300, 50, 2048, 60, 10, 90);
    startWithFirstKey();
    // Unlike registers, projects are not read into RocksDB's cache at the start.
    String prefix = "p".repeat(120);
    for (int index = 0; index < 60; index++) {
      var project =
          ControlSetBudget.newBuilder()
              .setProject(prefix + index)
              .setTotal(Budget.ZERO.toMessage());
      group.commitRequest(
          "project-" + index, ControlRequest.newBuilder().setCreateProject(project));
    }
    group.readKeysAfter("second", "a");
    group.stopMembers("a");
    group.startMembers("a");
    group.waitUntilReady();
    for (Path table : findFiles("a", ".sst")) {
      try (var file = new RandomAccessFile(table.toFile(), "rw")) {
        file.write(new byte[(int) file.length()]);
      }
    }
    var read = ControlRequest.newBuilder().setGetProject(prefix + 30).build();
    assertThatThrownBy(() -> group.getState("a").executeRead(read))
        .isInstanceOf(UncheckedIOException.class);

    RaftTestGroup.waitUntil("a discards its files", () -> listQuarantiningMembers().contains("a"));

    group.waitUntilReady();
    group.readKeysAfter("later", "a");
    assertThat(group.getState("a").executeRead(read).getProjectsList()).hasSize(1);
  }

  private List<String> listQuarantiningMembers() {
    return group.peers.stream()
        .map(peer -> peer.getId().toString())
        .filter(name -> {
          try {
            return new RaftDirectory(group.getDisk(name)).hasQuarantine();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .toList();
  }

  /** Changes each file in place, and once, although snapshots share files through hard links. */
  private static void flipBits(List<Path> files) throws IOException {
    assertThat(files).isNotEmpty();
    Set<Path> names = new HashSet<>();
    for (Path path : files) {
      if (names.add(path.getFileName())) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(40);
          int value = file.read();
          file.seek(40);
          file.write(value ^ 1);
        }
      }
    }
  }

  private void startWithFirstKey() {
    group.startMembers(ALL);
    for (String name : ALL) {
      group.readKeysAfter("first", name);
    }
    group.waitUntilReady();
  }

  private void commitKeys(int count) {
    IntStream.range(0, count).forEach(index -> group.commitKey("key-" + index));
  }

  /** Stops all members, with "acknowledged" on b and c only: a had it too, on a newer disk. */
  private void acknowledgeOnMajorityAndRollBackOne() throws IOException {
    startWithFirstKey();
    group.stopMembers("a");
    group.copyDisk("a", "backup");
    group.startMembers("a");
    group.waitUntilReady();
    group.stopMembers("d", "e");
    group.commitKey("acknowledged");
    group.stopMembers("a", "b", "c");
    group.copyDisk("backup", "a");
  }

  private List<Path> findFiles(String member, String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(group.getDisk(member).resolve("raft"))) {
      return files.filter(file -> file.getFileName().toString().contains(namePart)).toList();
    }
  }

  private static void truncateFiles(List<Path> files, double keptShare) throws IOException {
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(content, (int) (keptShare * content.length)));
    }
  }

  private static void corruptFiles(List<Path> files) throws IOException {
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      content[Math.min(40, content.length - 1)] ^= 0x55;
      Files.write(file, content);
    }
  }
}
