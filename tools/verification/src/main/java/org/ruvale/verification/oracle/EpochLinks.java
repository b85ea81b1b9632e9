package org.ruvale.verification.oracle;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;

/**
 * The links of one epoch.
 *
 * @param personIds for each site position and each row below that site's watermark, the row's
 *     person id, or {@link #NO_PERSON}
 * @param deferredRowKeys the rows below the watermarks that the epoch lacks: the site's position
 *     times 2^32, plus the row's index
 */
public record EpochLinks(long epoch, long[][] personIds, RangeSet<Long> deferredRowKeys) {
  /** Marks a replaced or deferred row, or a withdrawal. */
  public static final long NO_PERSON = Long.MIN_VALUE;

  public EpochLinks(long epoch, long[][] personIds) {
    this(epoch, personIds, ImmutableRangeSet.of());
  }

  /** Returns these links, of an epoch that also lacks a site's rows before {@code endRow}. */
  public EpochLinks withDeferredRows(int site, long firstRow, long endRow) {
    RangeSet<Long> keys = TreeRangeSet.create(deferredRowKeys);
    keys.add(Range.closedOpen(((long) site << 32) + firstRow, ((long) site << 32) + endRow));
    return new EpochLinks(epoch, personIds, keys);
  }
}
