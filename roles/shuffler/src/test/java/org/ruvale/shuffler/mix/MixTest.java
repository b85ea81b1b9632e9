package org.ruvale.shuffler.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.protocol.layout.RowIds.packRowId;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.protocol.mix.TransportCipher;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.shuffler.ledger.RecordToken;

class MixTest {
  private static final byte[] KEY = {1};

  @Test
  void keepsTheLastRowOfEachRecordWithItsCiphertext() {
    SiteEncodingBlock withdrawsRecord2 =
        createBlock(3, 2, 1).toBuilder()
            .setWithdrawals(ByteString.copyFrom(new byte[] {1}))
            .build();
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackBlocks(0, List.of(createBlock(0, 1, 2, 3), withdrawsRecord2), _ -> true, rows);
    MixRow.unpackBlocks(1, List.of(createBlock(7, 4, 5)), rowId -> rowId != packRowId(1, 8), rows);
    Mix mix = Mix.shuffleRows(rows, KEY);

    assertThat(mix.rowIds())
        .containsExactlyInAnyOrder(packRowId(0, 2), packRowId(0, 4), packRowId(1, 7));
    assertThat(mix.withdrawals()).containsExactly(new RecordToken(0, 2));
    for (int index = 0; index < mix.rowIds().length; index++) {
      assertThat(mix.ciphertexts().byteAt(index)).isEqualTo((byte) mix.rowIds()[index]);
    }
  }

  @Test
  void ordersRowsByTheKeyAlone() {
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackBlocks(
        0, List.of(createBlock(0, IntStream.range(0, 100).toArray())), _ -> true, rows);
    long[] order = Mix.shuffleRows(rows, KEY).rowIds();

    assertThat(Mix.shuffleRows(rows, KEY).rowIds()).isEqualTo(order);
    assertThat(Mix.shuffleRows(rows, new byte[] {2}).rowIds())
        .containsExactlyInAnyOrder(order)
        .isNotEqualTo(order);
  }

  /** Each row's ciphertext is one byte: its row index. */
  private static SiteEncodingBlock createBlock(int firstRow, int... records) {
    ByteBuffer tokens = ByteBuffer.allocate(records.length * TransportCipher.RECORD_TOKEN_BYTES);
    byte[] ciphertexts = new byte[records.length];
    for (int index = 0; index < records.length; index++) {
      new RecordToken(0, records[index]).writeTo(tokens);
      ciphertexts[index] = (byte) (firstRow + index);
    }
    return SiteEncodingBlock.newBuilder()
        .setFirstRow(firstRow)
        .setRowCount(records.length)
        .setRecordTokens(ByteString.copyFrom(tokens.array()))
        .setCiphertextSize(1)
        .setCiphertexts(ByteString.copyFrom(ciphertexts))
        .build();
  }
}
