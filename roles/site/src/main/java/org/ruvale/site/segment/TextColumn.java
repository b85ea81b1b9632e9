package org.ruvale.site.segment;

/** A decompressed text column, whose cells become strings only when they are read. Immutable. */
public final class TextColumn {
  private final byte[] cells;
  private final int[] offsets;

  TextColumn(byte[] cells, int rowCount) {
    this.cells = cells;
    offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = CellBuffer.skipCell(cells, offsets[row], true);
    }
  }

  public String getText(int row) {
    return CellBuffer.decodeText(cells, offsets[row], offsets[row + 1]);
  }
}
