package org.ruvale.encoding;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.ruvale.linkage.EncodingLayout;

/** Applies a site's name counts and the name table to an identity, without the key. Immutable. */
record BlockSelector(EncodingSettings settings, NameCounts nameCounts) {
  /** A complete date that more of a site's people have is a default value of that site. */
  private static final double MAX_BIRTH_DATE_FREQUENCY = 0.01;

  /**
   * Fixed, so that early and late rows take the same passes, and so that a low {@code
   * expectedPeople} does not add the strangers that would rule out the coarse blocks.
   */
  private static final long SMALL_NETWORK_PEOPLE = 50_000;

  /** Normalizes an identity, and drops a birth date that is a default value of the site. */
  NormalizedIdentity parseIdentity(Identity identity) {
    NormalizedIdentity normalized = NormalizedIdentity.parse(identity);
    boolean isDefaultDate =
        normalized.birthDate().isComplete()
            && nameCounts.getFrequency(Feature.BIRTH_DATE, Part.DATE.getValue(normalized))
                > MAX_BIRTH_DATE_FREQUENCY;
    return isDefaultDate ? normalized.dropBirthDate() : normalized;
  }

  NormalizedIdentity correctGivenName(NormalizedIdentity identity) {
    return identity.withGiven(settings.nameTable().getCorrector().correctName(identity.given()));
  }

  LongArrayList selectSmallNetworkBlocks(NormalizedIdentity identity, BlockingPasses passes) {
    var values = new PartValues(identity, settings.nameTable(), nameCounts, SMALL_NETWORK_PEOPLE);
    return passes.selectBlocks(values, SMALL_NETWORK_PEOPLE, EncodingLayout.SMALL_NETWORK_SLOTS);
  }
}
