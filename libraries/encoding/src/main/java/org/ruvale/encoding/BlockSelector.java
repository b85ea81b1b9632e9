package org.ruvale.encoding;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.ruvale.linkage.EncodingLayout;

/** Applies a site's name counts and the name table to an identity, without the key. Immutable. */
record BlockSelector(EncodingSettings settings, NameCounts nameCounts) {

  /**
   * Fixed, so that early and late rows take the same passes, and so that a low {@code
   * expectedPeople} does not add the collisions that would rule out the coarse blocks.
   */
  private static final long SMALL_NETWORK_PEOPLE = 50_000;

  NormalizedIdentity parseIdentity(Identity identity) {
    return NormalizedIdentity.parse(identity, nameCounts);
  }

  NormalizedIdentity correctGivenName(NormalizedIdentity identity) {
    return identity.withGiven(settings.nameTable().getCorrector().correctName(identity.given()));
  }

  PartValues computeValues(NormalizedIdentity identity) {
    return new PartValues(identity, settings.nameTable(), nameCounts, settings.expectedPeople());
  }

  LongArrayList selectGeneralBlocks(PartValues values) {
    return BlockingPasses.GENERAL.selectBlocks(
        values, settings.expectedPeople(), EncodingLayout.GENERAL_SLOTS);
  }

  /**
   * Returns the general blocks for the persons of a mid-size class, except {@code generalBlocks}. A
   * record keeps those, so it also meets the records that were encoded for another class.
   */
  LongArrayList selectMidSizeBlocks(NormalizedIdentity identity, LongArrayList generalBlocks) {
    long people = EncodingLayout.estimatePeople(settings.maxRowCount());
    var values = new PartValues(identity, settings.nameTable(), nameCounts, people);
    LongArrayList blocks =
        BlockingPasses.GENERAL.selectBlocks(values, people, EncodingLayout.GENERAL_SLOTS);
    blocks.removeAll(generalBlocks);
    int freeSlotCount =
        EncodingLayout.MID_SIZE_NETWORK_SLOTS + EncodingLayout.GENERAL_SLOTS - generalBlocks.size();
    blocks.size(Math.min(blocks.size(), freeSlotCount));
    return blocks;
  }

  /** Also fills the slots that the general blocks leave, which a record with few fields needs. */
  LongArrayList selectSmallNetworkBlocks(
      NormalizedIdentity identity, BlockingPasses passes, int generalBlockCount) {
    var values = new PartValues(identity, settings.nameTable(), nameCounts, SMALL_NETWORK_PEOPLE);
    return passes.selectBlocks(
        values,
        SMALL_NETWORK_PEOPLE,
        EncodingLayout.SMALL_NETWORK_SLOTS + EncodingLayout.GENERAL_SLOTS - generalBlockCount);
  }
}
