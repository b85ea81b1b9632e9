package org.ruvale.encoding;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import org.ruvale.linkage.EncodingLayout;

/**
 * The settings on which all sites of a network must agree for their encodings to match.
 *
 * @param maxRowCount the {@link EncodingLayout#findMaxRowCount limit} of the size class whose
 *     further blocks the encodings have, or 0
 * @param coarseBlocks whether those of a small network are coarse, which only a {@link
 *     CollisionCounter} can allow
 */
public record EncodingSettings(
    long expectedPeople,
    List<IdentifierKind> extraIdentifiers,
    NameTable nameTable,
    long maxRowCount,
    boolean coarseBlocks) {
  public EncodingSettings {
    checkArgument(expectedPeople > 0, "expectedPeople must be positive: %s", expectedPeople);
    extraIdentifiers = List.copyOf(extraIdentifiers);
  }

  /** Creates the settings of a large network. */
  public EncodingSettings(
      long expectedPeople, List<IdentifierKind> extraIdentifiers, NameTable nameTable) {
    this(expectedPeople, extraIdentifiers, nameTable, 0, false);
  }

  /** Returns the settings for an epoch in which all sites together have {@code rowCount} rows. */
  public EncodingSettings withNetworkRowCount(long rowCount) {
    return new EncodingSettings(
        expectedPeople,
        extraIdentifiers,
        nameTable,
        EncodingLayout.findMaxRowCount(expectedPeople, rowCount),
        coarseBlocks);
  }

  public EncodingSettings withCoarseBlocks(boolean isAllowed) {
    return new EncodingSettings(
        expectedPeople, extraIdentifiers, nameTable, maxRowCount, isAllowed);
  }

  /** Returns whether encodings also have the blocks that only a small network can afford. */
  public boolean smallNetwork() {
    return maxRowCount == EncodingLayout.MAX_SMALL_NETWORK_ROWS;
  }

  boolean isMidSizeNetwork() {
    return maxRowCount > EncodingLayout.MAX_SMALL_NETWORK_ROWS;
  }

  /**
   * Returns the encoding version and a digest of these settings. Only encodings with equal ids are
   * comparable. A size class only adds entries, so that is not part of the id.
   *
   * @param identifierColumns the column of each extra identifier
   */
  public String computeEncoderId(List<String> identifierColumns) {
    String text =
        expectedPeople + " " + identifierColumns + extraIdentifiers + nameTable.getDigest();
    return EncodingLayout.VERSION
        + "-"
        + Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 16);
  }

  public int getSlotCount() {
    return 1
        + extraIdentifiers.size()
        + EncodingLayout.GENERAL_SLOTS
        + (smallNetwork() ? EncodingLayout.SMALL_NETWORK_SLOTS : 0)
        + (isMidSizeNetwork() ? EncodingLayout.MID_SIZE_NETWORK_SLOTS : 0);
  }

  public int getEncodingBytes() {
    return getSlotCount() * EncodingLayout.ENTRY_BYTES;
  }
}
