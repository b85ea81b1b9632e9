package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlUpdate;

class LedgerJournalTest {
  private static final long BACKUP_INDEX = 20;
  private static final long BEGIN_INDEX = 25;

  @TempDir Path directory;
  private LedgerJournal journal;
  private Map<String, String> workers = Map.of();
  private ControlPosition position = createPosition(1, 1);

  @BeforeEach
  void openJournal() {
    journal = createJournal(0);
    journal.appendChanges(NetworkState.EMPTY);
  }

  @AfterEach
  void closeJournal() {
    journal.close();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2, false", "3, false"})
  void corruptLineMakesTheJournalIncompleteUnlessTheBackupHasItsEntry(
      int corruptLine, boolean complete) throws IOException {
    List.of(10, 20, 30, 40).forEach(index -> appendDebit(createPosition(1, index)));
    appendDebit(createPosition(2, BEGIN_INDEX));
    Path file =
        listFiles().stream()
            .filter(path -> path.toString().endsWith(".v1"))
            .findFirst()
            .orElseThrow();
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    lines.set(corruptLine, "x" + lines.get(corruptLine));
    Files.write(file, lines);

    var report =
        journal.sendLostEntries(
            seen -> seen.getProposer() == 1 && seen.getIndex() > BACKUP_INDEX,
            BEGIN_INDEX,
            entry -> entry);

    assertThat(report.hasJournalOrigin()).isEqualTo(complete);
  }

  @Test
  void reportsTheWorkersOfTheBackupsTimeAndAllLaterOnes() throws IOException {
    int index = 0;
    for (String worker : List.of("removed-before", "removed-after", "temporary", "current")) {
      workers = Map.of(worker, "operator");
      appendDebit(createPosition(1, index += 10));
    }

    var report =
        journal.sendLostEntries(
            seen -> seen.getIndex() > BACKUP_INDEX, BEGIN_INDEX, entry -> entry);

    assertThat(report.getOperatorsByWorkerMap())
        .containsOnlyKeys("removed-after", "temporary", "current");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "29, 50", "30, 1"})
  void journalStartsAgainIfItsDiskIsOlderThanItsLastDebit(long startIndex, long expectedOrigin)
      throws IOException {
    journal.close();
    journal = createJournal(startIndex);
    position = createPosition(1, 50);
    var update = ControlUpdate.newBuilder();
    update
        .addRegistersBuilder()
        .setKey("aggregator/operator/journal/worker")
        .setValue(createPosition(0, 30).toByteString());

    journal.appendChanges(NetworkState.EMPTY.applyUpdate(update.build()));

    assertThat(LedgerJournal.readOrigin(directory)).contains(createPosition(1, expectedOrigin));
  }

  @Test
  void originIsNoOlderThanTheLastEntry() throws IOException {
    Path origin = listFiles().getFirst();
    Files.setLastModifiedTime(origin, FileTime.fromMillis(0));

    appendDebit(createPosition(1, 30));

    assertThat(Files.getLastModifiedTime(origin).toMillis()).isPositive();
    assertThat(LedgerJournal.readOrigin(directory)).contains(createPosition(1, 1));
  }

  private LedgerJournal createJournal(long startIndex) {
    return new LedgerJournal(
        directory,
        () -> position,
        () -> workers,
        new JournalMarker("operator", "worker", startIndex),
        InstantSource.system());
  }

  private List<Path> listFiles() throws IOException {
    return MoreFiles.listFiles(directory.resolve(LedgerJournal.DIRECTORY_NAME)).stream()
        .sorted()
        .toList();
  }

  private void appendDebit(ControlPosition seen) {
    position = seen;
    journal.appendQuery(ControlQuery.newBuilder().setId("query").build(), ByteString.EMPTY);
    journal.awaitDurable();
  }

  private static ControlPosition createPosition(long proposer, long index) {
    return ControlPosition.newBuilder().setProposer(proposer).setIndex(index).build();
  }
}
