package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * A site's rows, partitioned by birth date. The rows of one identity are in one partition, and so
 * are those of one date. Only the selected partitions are copied. Not thread-safe.
 */
final class DatePartitions {
  /** About one for each distinct date, so that a batch of 1,000 rows changes 4% of them. */
  static final int COUNT = 1 << 15;

  private final IdentitySummary.Rows rows;
  private final long[] digests = new long[COUNT];
  private final int[] rowCounts = new int[COUNT];

  /** The two words of each selected row, and the offset after each partition's. */
  private long[] words = {};

  private final int[] ends = new int[COUNT];

  /** Scans {@code rows} for the digests. */
  DatePartitions(IdentitySummary.Rows rows) {
    this.rows = rows;
    rows.forEachRow((nameAndDate, details) -> {
      int partition = getPartition(nameAndDate);
      digests[partition] += HashCommon.murmurHash3(HashCommon.mix(nameAndDate) + details);
      rowCounts[partition]++;
    });
  }

  /** Returns a digest of the partition's rows, whatever their order. */
  long getDigest(int partition) {
    return digests[partition];
  }

  int getRowCount(int partition) {
    return rowCounts[partition];
  }

  /** Scans the rows again, to copy those of {@code partitions}. */
  void copyRows(BitSet partitions) {
    int size = 0;
    for (int partition = 0; partition < COUNT; partition++) {
      ends[partition] = size;
      size += partitions.get(partition) ? 2 * rowCounts[partition] : 0;
    }
    words = new long[size];
    rows.forEachRow((nameAndDate, details) -> {
      int partition = getPartition(nameAndDate);
      if (partitions.get(partition)) {
        words[ends[partition]++] = nameAndDate;
        words[ends[partition]++] = details;
      }
    });
  }

  /** Returns the rows of a copied partition. */
  IdentitySummary.Rows getRows(int partition) {
    return visitor -> {
      int end = ends[partition];
      for (int offset = end - 2 * rowCounts[partition]; offset < end; offset += 2) {
        visitor.visitRow(words[offset], words[offset + 1]);
      }
    };
  }

  private static int getPartition(long nameAndDate) {
    return HashCommon.mix(IdentitySummary.getIdentityDate(nameAndDate)) & (COUNT - 1);
  }
}
