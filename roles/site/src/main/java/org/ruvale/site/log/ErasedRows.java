package org.ruvale.site.log;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;

/**
 * The rows that read as blank, whether or not their files have been rewritten. Immutable.
 *
 * @param rowCount only grows, and is equal on two replicas exactly if they blank the same rows
 */
public record ErasedRows(Map<ByteString, BitSet> rowsByBatchDigest, long rowCount) {
  public static final ErasedRows NONE = new ErasedRows(Map.of());

  public ErasedRows(Map<ByteString, BitSet> rowsByBatchDigest) {
    this(
        rowsByBatchDigest,
        rowsByBatchDigest.values().stream().mapToLong(BitSet::cardinality).sum());
  }

  /** Returns indexes within the batch, which the caller must not change. */
  BitSet getRows(StoredBatch batch) {
    return rowsByBatchDigest.getOrDefault(batch.entry().getDigest(), new BitSet(0));
  }

  public int countRows(RowGroupReference rowGroup) {
    int firstRow = (int) rowGroup.frame().firstRow();
    return getRows(rowGroup.batch())
        .get(firstRow, firstRow + rowGroup.frame().rowCount())
        .cardinality();
  }

  /** Returns the row after the last erased one of {@code batches}, or 0. */
  public long findEndRow(Iterable<StoredBatch> batches) {
    long endRow = 0;
    for (StoredBatch batch : batches) {
      BitSet rows = getRows(batch);
      endRow = rows.isEmpty() ? endRow : batch.entry().getFirstRow() + rows.length();
    }
    return endRow;
  }
}
