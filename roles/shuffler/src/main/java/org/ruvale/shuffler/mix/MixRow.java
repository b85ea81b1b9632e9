package org.ruvale.shuffler.mix;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.ruvale.protocol.layout.RowIds;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.shuffler.ledger.RecordToken;

/**
 * A site's row on its way to the linkers.
 *
 * @param ciphertext empty for a withdrawal
 */
record MixRow(long rowId, RecordToken token, ByteString ciphertext) {
  /** Appends those rows of a site's {@code blocks} that {@code isIncluded} selects by row id. */
  static void unpackBlocks(
      int siteIndex, List<SiteEncodingBlock> blocks, LongPredicate isIncluded, List<MixRow> rows) {
    for (SiteEncodingBlock block : blocks) {
      BitSet withdrawals = BitSet.valueOf(block.getWithdrawals().asReadOnlyByteBuffer());
      ByteBuffer tokens = block.getRecordTokens().asReadOnlyByteBuffer();
      int size = block.getCiphertextSize();
      for (int index = 0; index < block.getRowCount(); index++) {
        long rowId = RowIds.packRowId(siteIndex, (int) block.getFirstRow() + index);
        RecordToken token = RecordToken.readToken(tokens);
        if (isIncluded.test(rowId)) {
          rows.add(
              new MixRow(
                  rowId,
                  token,
                  withdrawals.get(index)
                      ? ByteString.EMPTY
                      : block.getCiphertexts().substring(index * size, (index + 1) * size)));
        }
      }
    }
  }

  boolean isWithdrawal() {
    return ciphertext.isEmpty();
  }
}
