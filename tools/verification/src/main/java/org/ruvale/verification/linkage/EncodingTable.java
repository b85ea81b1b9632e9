package org.ruvale.verification.linkage;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;

/** The encodings of all records, as the linkers hold them together. */
public final class EncodingTable {
  private static final int PAGE_BITS = 16;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final int recordCount;
  private final int slotCount;
  private final long[][] pages;

  public EncodingTable(int recordCount, int slotCount) {
    checkArgument(
        (long) recordCount * slotCount <= Integer.MAX_VALUE,
        "%s records of %s slots do not fit in one process",
        recordCount,
        slotCount);
    this.recordCount = recordCount;
    this.slotCount = slotCount;
    pages = new long[(recordCount >>> PAGE_BITS) + 1][];
    Arrays.parallelSetAll(pages, _ -> new long[(slotCount * ENTRY_WORDS) << PAGE_BITS]);
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Stores an encoding. Different records may be stored concurrently. */
  public void putEncoding(int record, byte[] encoding) {
    for (int slot = Encodings.countEntries(encoding) - 1; slot >= 0; slot--) {
      Encodings.copyEntry(encoding, slot, getPage(record), getOffset(record, slot));
    }
  }

  /** Returns the block token in a slot, or 0 if the slot is empty. */
  public long getToken(int record, int slot) {
    return EncodingLayout.getToken(getPage(record)[getOffset(record, slot)]);
  }

  public byte[] getEncoding(int record) {
    var buffer = ByteBuffer.allocate(slotCount * EncodingLayout.ENTRY_BYTES);
    buffer
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(getPage(record), getOffset(record, 0), slotCount * ENTRY_WORDS);
    return buffer.array();
  }

  public void copyEntry(int record, int slot, long[] words, int offset) {
    System.arraycopy(getPage(record), getOffset(record, slot), words, offset, ENTRY_WORDS);
  }

  private long[] getPage(int record) {
    return pages[record >>> PAGE_BITS];
  }

  private int getOffset(int record, int slot) {
    return ((record & PAGE_MASK) * slotCount + slot) * ENTRY_WORDS;
  }
}
