package org.ruvale.shuffler.mix;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.ruvale.layout.KeyedRowIds;
import org.ruvale.layout.RowIds;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.wire.SiteCiphertextRun;

/**
 * A site's row on its way to the linkers.
 *
 * @param ciphertext empty for a withdrawal
 * @param isAddition whether the record is known to have no earlier serial
 */
record MixRow(long keyedRowId, RecordToken token, ByteString ciphertext, boolean isAddition) {
  /** Appends the rows of a site's {@code runs}. */
  static void unpackRuns(int siteIndex, List<SiteCiphertextRun> runs, List<MixRow> rows) {
    for (SiteCiphertextRun run : runs) {
      BitSet withdrawals = BitSet.valueOf(run.getWithdrawals().asReadOnlyByteBuffer());
      ByteBuffer tokens = run.getRecordTokens().asReadOnlyByteBuffer();
      int size = run.getCiphertextSize();
      for (int index = 0; index < run.getRowCount(); index++) {
        long rowId = RowIds.packRowId(siteIndex, (int) run.getFirstRow() + index);
        RecordToken token = RecordToken.readToken(tokens);
        rows.add(
            new MixRow(
                KeyedRowIds.addOrderKey(
                    rowId, run.getOrderKeysCount() == 0 ? 0 : run.getOrderKeys(index)),
                token,
                withdrawals.get(index)
                    ? ByteString.EMPTY
                    : run.getCiphertexts().substring(index * size, (index + 1) * size),
                run.getAdditionsOnly()));
      }
    }
  }

  long rowId() {
    return KeyedRowIds.removeOrderKey(keyedRowId);
  }

  boolean isWithdrawal() {
    return ciphertext.isEmpty();
  }
}
