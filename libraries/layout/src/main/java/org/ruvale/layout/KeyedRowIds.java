package org.ruvale.layout;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;

/**
 * A {@linkplain RowIds row id} whose unused high bits hold the row's order key. A person's slots
 * are ordered by site, order key and row, and that order decides among records of one day. All rows
 * of a record have one key, so a correction keeps its position. Rows of release 0.3.0 have the key
 * 0.
 */
public final class KeyedRowIds {
  /** 10 bits for 1,024 sites, and 32 for the row. */
  private static final int ROW_ID_BITS = 42;

  /** The other bits, without the sign. Two records have equal keys once in 2 million pairs. */
  private static final int KEY_BITS = Long.SIZE - 1 - ROW_ID_BITS;

  private KeyedRowIds() {}

  public static long addOrderKey(long rowId, int orderKey) {
    checkArgument(orderKey >>> KEY_BITS == 0, "an order key has over %s bits", KEY_BITS);
    return (long) orderKey << ROW_ID_BITS | rowId;
  }

  public static long removeOrderKey(long keyedRowId) {
    return keyedRowId & ((1L << ROW_ID_BITS) - 1);
  }

  /** Returns the plain row ids of one person's {@code keyedRowIds}, in the order of its slots. */
  public static long[] sortSlots(long[] keyedRowIds) {
    long[] slots = new long[keyedRowIds.length];
    Arrays.setAll(slots, index -> getSortKey(keyedRowIds[index]));
    Arrays.sort(slots);
    Arrays.setAll(
        slots,
        index ->
            RowIds.packRowId(
                (int) (slots[index] >> (KEY_BITS + Integer.SIZE)), (int) slots[index]));
    return slots;
  }

  private static long getSortKey(long keyedRowId) {
    long siteIndex = RowIds.getSiteIndex(removeOrderKey(keyedRowId));
    return (siteIndex << KEY_BITS | keyedRowId >> ROW_ID_BITS) << Integer.SIZE
        | Integer.toUnsignedLong(RowIds.getRowIndex(keyedRowId));
  }
}
