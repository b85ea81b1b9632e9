package org.ruvale.verification.privacy;

import org.ruvale.verification.linkage.BlockIndex;

/** What a linker stores, and what it can compute from that without the key. */
interface LinkerView {
  /** The bits of a comparison that state which fields are equal. The higher bits are distances. */
  int EQUALITY_BITS = 8;

  int COMPARISON_BITS = 18;
  int RECORD_LABEL_BITS = 8;

  int getRecordCount();

  BlockIndex getBlocks();

  /** Returns the stored bits of a field, as a bit set that is empty for a missing value. */
  long[] getFieldBits(int record, Field field);

  /** Returns the frequency class that is stored in the clear, from 0 for the most frequent. */
  int getFrequencyClass(int record, Field field);

  /** Returns {@link #RECORD_LABEL_BITS} bits that are the same under every key. */
  int getRecordLabel(int record);

  /** Returns the traits of a record that could differ between sites. */
  int getSiteTraits(int record);

  /**
   * Returns a code that is equal for equal values within one block, or 0 for a missing value.
   *
   * @param words holds the record's entry in that block at {@code offset}
   */
  long getFieldCode(int record, long[] words, int offset, Field field);

  /** Returns {@link #COMPARISON_BITS} bits about two entries of one block, under any key. */
  int compareEntries(int left, int right, long[] words, int leftOffset, int rightOffset);
}
