package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.wire.LinkerPosition;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.shuffler.epoch.PendingRecords.Counts;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.ledger.RecordToken;

class PendingRecordsTest {
  private record Row(RecordToken token, boolean isWithdrawal) {}

  private final List<Row> rows = new ArrayList<>();
  private int pulledRowCount;

  @Test
  void countsTheLastRowOfEachRecordAndPullsEachRowOnce() throws Exception {
    Random random = new Random(1);
    PendingRecords records =
        new PendingRecords((_, firstRow, endRow, _) -> pullTokens(firstRow, endRow));
    RecordLedger ledger = new RecordLedger();
    for (int epoch = 0; epoch < 10; epoch++) {
      Generation published =
          new Generation(
              ShufflerGeneration.newBuilder()
                  .addRowCounts(rows.size())
                  .setPosition(LinkerPosition.newBuilder().setSerialCount(ledger.getSerialCount()))
                  .build(),
              ledger);
      Map<RecordToken, Boolean> isWithdrawnByToken = new HashMap<>();
      for (int batch = 0; batch < 3; batch++) {
        for (int index = 0; index < 50; index++) {
          Row row = new Row(new RecordToken(0, random.nextInt(300)), random.nextInt(4) == 0);
          rows.add(row);
          isWithdrawnByToken.put(row.token(), row.isWithdrawal());
        }
        // A failed epoch leaves unpublished serials in the ledger.
        ledger.appendRecord(rows.getLast().token(), 0);
        assertThat(records.countRecords(published, 0, rows.size()))
            .isEqualTo(
                new Counts(
                    countTokens(isWithdrawnByToken, ledger, false, false),
                    countTokens(isWithdrawnByToken, ledger, false, true),
                    countTokens(isWithdrawnByToken, ledger, true, true)));
        assertThat(ledger.getSerialCount()).isEqualTo(published.getPosition().getSerialCount());
      }
      isWithdrawnByToken.values().removeIf(isWithdrawn -> isWithdrawn);
      isWithdrawnByToken.keySet().forEach(token -> ledger.appendRecord(token, 0));
    }
    assertThat(pulledRowCount).isEqualTo(rows.size());
  }

  private static long countTokens(
      Map<RecordToken, Boolean> isWithdrawnByToken,
      RecordLedger ledger,
      boolean isWithdrawn,
      boolean isKnown) {
    return isWithdrawnByToken.entrySet().stream()
        .filter(entry ->
            entry.getValue() == isWithdrawn && ledger.containsToken(entry.getKey()) == isKnown)
        .count();
  }

  private List<SiteEncodingBlock> pullTokens(int firstRow, int endRow) {
    ByteBuffer tokens = ByteBuffer.allocate((endRow - firstRow) * 16);
    BitSet withdrawals = new BitSet();
    for (int index = firstRow; index < endRow; index++) {
      rows.get(index).token().writeTo(tokens);
      withdrawals.set(index - firstRow, rows.get(index).isWithdrawal());
    }
    pulledRowCount += endRow - firstRow;
    return List.of(
        SiteEncodingBlock.newBuilder()
            .setRowCount(endRow - firstRow)
            .setRecordTokens(ByteString.copyFrom(tokens.array()))
            .setWithdrawals(ByteString.copyFrom(withdrawals.toByteArray()))
            .build());
  }
}
