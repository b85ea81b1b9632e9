package org.ruvale.shuffler.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.protocol.wire.ShufflerLedgerFile;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;

class LedgerFilesTest {
  @Test
  void restoresALedgerWithRolledBackEpochsFromAFewFiles(@TempDir Path directory)
      throws IOException {
    ShufflerFiles files = TestFiles.openFiles(directory);
    Random random = new Random(1);
    RecordLedger ledger = new RecordLedger();
    List<ShufflerLedgerFile> list = List.of();
    for (int epoch = 0; epoch < 60; epoch++) {
      int serialCount = ledger.getSerialCount();
      int removalCount = ledger.getRemovalCount();
      appendRows(ledger, random);
      if (random.nextInt(3) == 0) {
        ledger.truncateTo(serialCount, removalCount);
      }
      list = LedgerFiles.writeLedger(ledger, list, files);
      assertThat(list).hasSizeLessThan(8);
    }

    RecordLedger restored = LedgerFiles.readLedger(list, files);
    assertThat(restored.getSerialCount()).isEqualTo(ledger.getSerialCount());
    assertThat(restored.copyRemovedSerials()).isEqualTo(ledger.copyRemovedSerials());
    Map<RecordToken, Integer> lastSerials = new HashMap<>();
    for (int serial = 0; serial < ledger.getSerialCount(); serial++) {
      int predecessor = lastSerials.getOrDefault(ledger.getToken(serial), RecordLedger.ABSENT);
      lastSerials.put(ledger.getToken(serial), serial);
      assertThat(restored.getRowId(serial)).isEqualTo(ledger.getRowId(serial));
      assertThat(restored.findPredecessor(serial)).isEqualTo(predecessor);
      assertThat(ledger.findPredecessor(serial)).isEqualTo(predecessor);
    }
    assertThat(restored.getSerialCount() - restored.getRemovalCount())
        .isEqualTo(lastSerials.size());
  }

  /** The tokens repeat, and differ in either half alone. */
  private static void appendRows(RecordLedger ledger, Random random) {
    for (int row = random.nextInt(50); row > 0; row--) {
      RecordToken token = new RecordToken(random.nextInt(3), random.nextInt(200));
      ledger.removeRecord(token);
      ledger.appendRecord(token, random.nextLong());
    }
  }
}
