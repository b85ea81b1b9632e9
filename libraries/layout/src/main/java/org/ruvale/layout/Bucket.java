package org.ruvale.layout;

import java.util.Arrays;

/**
 * The persons of a segment who have the same slot count, ordered by their first row. A person's
 * slots hold its rows in the {@linkplain KeyedRowIds order of sites and keys}, and then padding.
 * The arrays are slot-major (element {@code slot * personCount + person}) and must not be modified.
 *
 * @param firstPersonIndex the index in the segment of the bucket's first person
 * @param personIds the stable id of each person
 * @param siteIndexes each slot's site position, or -1 for padding
 * @param rowIndexes each slot's row index in its site, or -1 for padding
 */
public record Bucket(
    int slotCount, int firstPersonIndex, long[] personIds, short[] siteIndexes, int[] rowIndexes) {
  private static final int LARGEST_EXACT_SLOT_COUNT = 8;
  private static final int LARGEST_FINE_SLOT_COUNT = 512;

  /**
   * Returns the slot count for a person with {@code recordCount} records: 1 to 8, 10, 12, 16, 24,
   * 32, 48, 64, 96, 128, 192, 256, 384, and then powers of two. Each distinct slot count costs the
   * circuit its own rounds.
   */
  public static int computeSlotCount(int recordCount) {
    if (recordCount <= LARGEST_EXACT_SLOT_COUNT) {
      return recordCount;
    }
    if (recordCount <= 10) {
      return 10;
    }
    int powerOfTwo = Integer.highestOneBit(recordCount - 1) << 1;
    int threeQuarters = powerOfTwo / 4 * 3;
    return powerOfTwo <= LARGEST_FINE_SLOT_COUNT && recordCount <= threeQuarters
        ? threeQuarters
        : powerOfTwo;
  }

  public int getPersonCount() {
    return personIds.length;
  }

  /** Returns a slot's {@linkplain RowIds row id}, or {@link RowIds#PADDING}. */
  public long getRowId(int slot, int person) {
    int element = slot * personIds.length + person;
    return RowIds.packRowId(siteIndexes[element], rowIndexes[element]);
  }

  /** Returns a person's row ids by slot, without padding. */
  public long[] getRowIds(int person) {
    long[] rowIds = new long[slotCount];
    for (int slot = 0; slot < slotCount; slot++) {
      rowIds[slot] = getRowId(slot, person);
      if (rowIds[slot] == RowIds.PADDING) {
        return Arrays.copyOf(rowIds, slot);
      }
    }
    return rowIds;
  }
}
