package org.ruvale.site.log;

import org.ruvale.site.segment.Segment;

/** A row group of a committed batch, not yet read. */
public record RowGroupReference(StoredBatch batch, Segment.Frame frame) {
  /** Returns the site's row index of the row group's first row. */
  public long getFirstRow() {
    return batch.entry().getFirstRow() + frame.firstRow();
  }

  public long getEndRow() {
    return getFirstRow() + frame.rowCount();
  }
}
