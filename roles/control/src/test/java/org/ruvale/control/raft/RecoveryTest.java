package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
