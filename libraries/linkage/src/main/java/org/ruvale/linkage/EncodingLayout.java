package org.ruvale.linkage;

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

  /** The most records that linkage joins to one person. */
  public static final int MAX_PERSON_RECORDS = 32_768;

  private EncodingLayout() {}

  /** Returns whether a network with {@code rowCount} rows at all sites counts as small. */
  public static boolean isSmallNetwork(long rowCount) {
    return rowCount <= MAX_SMALL_NETWORK_ROWS;
  }

  /** Returns the block token of an entry's first word. It is 0 only for an empty slot. */
  public static long getToken(long firstWord) {
    return firstWord >>> (Long.SIZE - TOKEN_BITS);
  }
}
