package org.ruvale.site.log;

import org.ruvale.site.segment.Segment;

/** A block of a committed batch, not yet read. */
public record BlockReference(StoredBatch batch, Segment.Frame frame) {
  /** Returns the site's row index of the block's first row. */
  public long getFirstRow() {
    return batch.entry().getFirstRow() + frame.firstRow();
  }

  public long getEndRow() {
    return getFirstRow() + frame.rowCount();
  }
}
