package org.ruvale.shuffler.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.layout.RowIds;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerPreparedMix;

class LedgerFilesTest {
  @Test
  void restoresALedgerWithRolledBackEpochsFromAFewFiles(@TempDir Path directory) throws Exception {
    ShufflerFiles files = TestFiles.openFiles(directory);
    LedgerTasks.registerHandlers(files);
    Random random = new Random(1);
    Generation generation = Generation.createEmpty(1, 1);
    RecordLedger ledger = generation.ledger();
    List<RecordToken> tokens = new ArrayList<>();
    for (int epoch = 0; epoch < 60; epoch++) {
      List<RecordToken> nextTokens = new ArrayList<>(tokens);
      var state = ShufflerGeneration.newBuilder();
      try (LedgerWriter writer = new LedgerWriter(files.getPool(), generation)) {
        for (int mixCount = random.nextInt(4); mixCount > 0; mixCount--) {
          writer.appendMix(writeMix(files, nextTokens, random));
        }
        state.addAllLedgerFiles(writer.finishLedger()).setRemovalCount(ledger.getRemovalCount());
      }
      assertThat(state.getLedgerFilesCount()).isLessThan(8);
      if (random.nextInt(3) > 0) {
        generation = new Generation(state.build(), ledger);
        tokens = nextTokens;
      }
    }
    generation.rollBackLedger();

    LedgerFiles stored = new LedgerFiles(files.getPool(), generation.state().getLedgerFilesList());

    BitSet removedSerials = stored.readLedger().copyRemovedSerials();
    long[] rowIds = stored.readRowIds(tokens.size(), serial -> serial);
    assertThat(removedSerials).isEqualTo(ledger.copyRemovedSerials());
    Map<RecordToken, Integer> laterSerials = new HashMap<>();
    for (int serial = tokens.size() - 1; serial >= 0; serial--) {
      int successor = laterSerials.getOrDefault(tokens.get(serial), RecordLedger.ABSENT);
      laterSerials.put(tokens.get(serial), serial);
      assertThat(rowIds[serial]).isEqualTo(getRowId(serial));
      assertThat(ledger.findSuccessor(serial)).isEqualTo(successor);
      assertThat(removedSerials.get(serial)).isEqualTo(successor != RecordLedger.ABSENT);
    }
  }

  /** Appends to {@code allTokens}. Tokens repeat across mixes, and differ in either half alone. */
  private static ShufflerPreparedMix writeMix(
      ShufflerFiles files, List<RecordToken> allTokens, Random random) throws Exception {
    List<RecordToken> tokens =
        Stream.generate(() -> new RecordToken(random.nextInt(3), random.nextInt(200)))
            .distinct()
            .limit(random.nextInt(35))
            .toList();
    var mix = ShufflerPreparedMix.newBuilder().setRowCount(tokens.size());
    ByteBuffer tokenBytes = ByteBuffer.allocate(tokens.size() * TransportCipher.RECORD_TOKEN_BYTES);
    long[] rowIds = new long[tokens.size()];
    for (int index = 0; index < rowIds.length; index++) {
      RecordToken token = tokens.get(index);
      token.writeTo(tokenBytes);
      rowIds[index] = getRowId(allTokens.size() + index);
      mix.getReplacementsBuilder()
          .addTokenHighs(token.high())
          .addTokenLows(token.low())
          .addSerials(index);
    }
    allTokens.addAll(tokens);
    return mix.setLedgerDigest(
            files.writeFile(
                LedgerFile.encodeSerials(ByteString.copyFrom(tokenBytes.array()), rowIds)))
        .build();
  }

  private static long getRowId(int serial) {
    return RowIds.packRowId(serial % 5, 3 * serial);
  }
}
