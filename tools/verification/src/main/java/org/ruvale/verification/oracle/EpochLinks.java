package org.ruvale.verification.oracle;

/**
 * The links of one epoch.
 *
 * @param personIds for each site position and each row below that site's watermark, the row's
 *     person id, or {@link #NO_PERSON}
 */
public record EpochLinks(long epoch, long[][] personIds) {
  /** Marks a replaced row or a withdrawal. */
  public static final long NO_PERSON = Long.MIN_VALUE;
}
