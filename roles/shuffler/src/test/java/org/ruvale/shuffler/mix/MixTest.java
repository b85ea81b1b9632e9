package org.ruvale.shuffler.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.layout.RowIds.packRowId;

import com.google.common.hash.HashCode;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.mix.TransportCipher;
import org.ruvale.security.SecretKeys;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.wire.SiteCiphertextRun;

class MixTest {
  private static final SecretBytes KEY = SecretKeys.createKey(HashCode.fromBytes(new byte[] {1}));

  @Test
  void keepsTheLastRowOfEachRecordWithItsCiphertext() {
    SiteCiphertextRun withdrawsRecord2 =
        createRun(3, 2, 1).toBuilder().setWithdrawals(ByteString.copyFrom(new byte[] {1})).build();
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackRuns(0, List.of(createRun(0, 1, 2, 3), withdrawsRecord2), rows);
    MixRow.unpackRuns(1, List.of(createRun(7, 4)), rows);
    Mix mix = Mix.shuffleRows(rows, false, KEY);

    assertThat(mix.rowIds())
        .containsExactlyInAnyOrder(packRowId(0, 2), packRowId(0, 4), packRowId(1, 7));
    assertThat(mix.replacements().getTokenLowsList()).containsExactly(4L, 1L, 2L, 3L);
    assertThat(mix.replacements().getSerialsList()).containsExactlyInAnyOrder(-1, 0, 1, 2);
    assertThat(mix.replacements().getSerials(2)).isEqualTo(RecordLedger.ABSENT);
    for (int index = 0; index < mix.rowIds().length; index++) {
      assertThat(mix.ciphertexts().byteAt(index)).isEqualTo((byte) mix.rowIds()[index]);
    }
  }

  @Test
  void looksUpAnAddedRecordOnlyIfTheMixAlsoWithdrawsIt() {
    SiteCiphertextRun withdrawal =
        createRun(0, 1).toBuilder().setWithdrawals(ByteString.copyFrom(new byte[] {1})).build();
    SiteCiphertextRun additions = createRun(1, 1, 2).toBuilder().setAdditionsOnly(true).build();
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackRuns(0, List.of(withdrawal, additions), rows);

    Mix mix = Mix.shuffleRows(rows, false, KEY);

    assertThat(mix.replacements().getTokenLowsList()).containsExactly(1L);
    assertThat(mix.rowIds()[mix.replacements().getSerials(0)]).isEqualTo(packRowId(0, 1));
  }

  @Test
  void ordersRowsByTheKeyAlone() {
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackRuns(0, List.of(createRun(0, IntStream.range(0, 100).toArray())), rows);
    long[] order = Mix.shuffleRows(rows, false, KEY).rowIds();

    assertThat(Mix.shuffleRows(rows, false, KEY).rowIds()).isEqualTo(order);
    assertThat(
            Mix.shuffleRows(rows, false, SecretKeys.createKey(HashCode.fromBytes(new byte[] {2})))
                .rowIds())
        .containsExactlyInAnyOrder(order)
        .isNotEqualTo(order);
  }

  /** Each row's ciphertext is one byte: its row index. */
  private static SiteCiphertextRun createRun(int firstRow, int... records) {
    ByteBuffer tokens = ByteBuffer.allocate(records.length * TransportCipher.RECORD_TOKEN_BYTES);
    byte[] ciphertexts = new byte[records.length];
    for (int index = 0; index < records.length; index++) {
      new RecordToken(0, records[index]).writeTo(tokens);
      ciphertexts[index] = (byte) (firstRow + index);
    }
    return SiteCiphertextRun.newBuilder()
        .setFirstRow(firstRow)
        .setRowCount(records.length)
        .setRecordTokens(ByteString.copyFrom(tokens.array()))
        .setCiphertextSize(1)
        .setCiphertexts(ByteString.copyFrom(ciphertexts))
        .build();
  }
}
