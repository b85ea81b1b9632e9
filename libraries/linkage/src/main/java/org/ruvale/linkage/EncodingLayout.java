package org.ruvale.linkage;

import java.util.Arrays;

/**
 * The fixed-size encoding of one record: a sequence of slots, each empty or holding one entry.
 *
 * <p>An entry is {@value #ENTRY_WORDS} little-endian 64-bit words: a block token and the {@link
 * SketchField}s, salted for that block. Entries are comparable only when their tokens are equal.
 */
public final class EncodingLayout {
  /** Changes whenever encodings of the previous version can no longer be compared with new ones. */
  public static final int VERSION = 5;

  public static final int ENTRY_WORDS = 3;
  public static final int ENTRY_BYTES = ENTRY_WORDS * Long.BYTES;
  public static final int TOKEN_BITS = 40;

  /** The slots for demographic blocks, beside one for the patient number and each identifier. */
  public static final int GENERAL_SLOTS = 13;

  /** The further slots for {@link BlockKind#SMALL_NETWORK} blocks. */
  public static final int SMALL_NETWORK_SLOTS = 24;

  public static final int MAX_SMALL_NETWORK_ROWS = 150_000;

  /** The further slots for demographic blocks in a mid-size network. */
  public static final int MID_SIZE_NETWORK_SLOTS = 8;

  /** The ascending row limits of the size classes above a small network. */
  private static final long[] MID_SIZE_ROW_LIMITS = {250_000, 1_000_000, 4_000_000};

  /** That of the population for which the passes' collision limits were selected. */
  private static final double ROWS_PER_PERSON = 42.0 / 18;

  /** The most records that linkage joins to one person. Sorting them takes a worker up to 1 GB. */
  public static final int MAX_PERSON_RECORDS = 1 << 17;

  /** The most records of one patient at one site, so that those of 4 sites fit one person. */
  public static final int MAX_SITE_PATIENT_RECORDS = 32_768;

  private EncodingLayout() {}

  /** Returns whether a network with {@code rowCount} rows at all sites counts as small. */
  public static boolean isSmallNetwork(long rowCount) {
    return rowCount <= MAX_SMALL_NETWORK_ROWS;
  }

  /**
   * Returns the row count up to which a network of {@code rowCount} rows keeps its further blocks,
   * or 0 if it has only those for {@code expectedPeople}.
   */
  public static long findMaxRowCount(long expectedPeople, long rowCount) {
    return isSmallNetwork(rowCount)
        ? MAX_SMALL_NETWORK_ROWS
        : Arrays.stream(MID_SIZE_ROW_LIMITS)
            .filter(limit -> rowCount <= limit && estimatePeople(limit) < expectedPeople)
            .findFirst()
            .orElse(0);
  }

  /** Returns the persons for whom a mid-size class of {@code maxRowCount} rows selects blocks. */
  public static long estimatePeople(long maxRowCount) {
    return Math.round(maxRowCount / ROWS_PER_PERSON);
  }

  /** Returns the block token of an entry's first word. It is 0 only for an empty slot. */
  public static long getToken(long firstWord) {
    return firstWord >>> (Long.SIZE - TOKEN_BITS);
  }
}
