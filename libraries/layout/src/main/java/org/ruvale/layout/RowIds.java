package org.ruvale.layout;

/** Packs a row's site index and row index into a long whose order is (site, row). */
public final class RowIds {
  /** The row id of a padding slot. */
  public static final long PADDING = -1;

  private RowIds() {}

  public static long packRowId(int siteIndex, int rowIndex) {
    return (long) siteIndex << 32 | Integer.toUnsignedLong(rowIndex);
  }

  /** Returns the site's position in the network configuration, or -1 for padding. */
  public static int getSiteIndex(long rowId) {
    return (int) (rowId >> 32);
  }

  /** Returns the row's index in its site's sequence, or -1 for padding. */
  public static int getRowIndex(long rowId) {
    return (int) rowId;
  }
}
