package org.ruvale.site.log;

import org.ruvale.site.segment.Segment;
import org.ruvale.wire.ControlBatch;

/** A committed batch whose segment this replica holds. */
public record StoredBatch(ControlBatch entry, Segment segment) {
  /** Returns the site's row count after this batch. */
  public long getEndRow() {
    return entry.getFirstRow() + entry.getRowCount();
  }
}
