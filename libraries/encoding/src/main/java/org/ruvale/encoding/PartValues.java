package org.ruvale.encoding;

import java.util.Arrays;

/** The {@link Part}s of one identity, and how common each is in the network. */
final class PartValues {
  private static final Part[] PARTS = Part.values();

  /** The parts before this ordinal are those of names, the only ones that a name table has. */
  private static final int NAME_PART_COUNT = Part.DATE.ordinal();

  /** A site with few rows so far may still come to serve this share of the network. */
  private static final double MIN_COVERAGE = 0.1;

  private final NameTable nameTable;
  private final NameCounts nameCounts;
  private final double coverage;
  private final long[] values = new long[PARTS.length];

  private final long[] counts;
  private final long[] listedFrequencyBits;

  /** 0 until first used. */
  private final double[] frequencies = new double[PARTS.length];

  private int missingMask;

  PartValues(
      NormalizedIdentity identity,
      NameTable nameTable,
      NameCounts nameCounts,
      long expectedPeople) {
    this.nameTable = nameTable;
    this.nameCounts = nameCounts;
    coverage = Math.max(MIN_COVERAGE, nameCounts.estimateCoverage(expectedPeople));
    long[] keys = new long[PARTS.length];
    for (Part part : PARTS) {
      values[part.ordinal()] = part.getValue(identity);
      missingMask |= values[part.ordinal()] == Fingerprints.MISSING ? part.getMask() : 0;
      Feature feature = part.getFeature();
      keys[part.ordinal()] = feature.isCounted() ? feature.toKey(getValue(part)) : 0;
    }
    counts = nameCounts.getCounts(keys);
    listedFrequencyBits = nameTable.getFrequencyBits(Arrays.copyOf(keys, NAME_PART_COUNT));
  }

  /** Returns the frequency of any name, which need not be one of this identity. */
  double getNameFrequency(long root) {
    return estimateFrequency(
        Feature.NAME,
        nameTable.getFrequency(Feature.NAME.toKey(root)),
        nameCounts.getCount(Feature.NAME, root));
  }

  /** Returns the higher of the name table's frequency and the site's own. */
  private double estimateFrequency(Feature feature, double listedFrequency, int count) {
    double observed =
        feature.isCounted() ? Math.max(listedFrequency, nameCounts.toFrequency(count)) : 0;
    return Math.max(observed, feature.getMinFrequency());
  }

  /**
   * Returns the site's sampled people with the value of {@code part}, or 0 if there is only one.
   */
  int getCount(Part part) {
    return (int) counts[part.ordinal()];
  }

  int getMissingMask() {
    return missingMask;
  }

  long getValue(Part part) {
    return values[part.ordinal()];
  }

  double getFrequency(Part part) {
    if (frequencies[part.ordinal()] == 0) {
      Feature feature = part.getFeature();
      double frequency =
          feature.isLocal()
              ? coverage * nameCounts.toFrequency(getCount(part))
              : estimateFrequency(feature, getListedFrequency(part), getCount(part));
      frequencies[part.ordinal()] = Math.max(frequency, part.getMinFrequency());
    }
    return frequencies[part.ordinal()];
  }

  private double getListedFrequency(Part part) {
    return part.ordinal() < NAME_PART_COUNT
        ? Double.longBitsToDouble(listedFrequencyBits[part.ordinal()])
        : 0;
  }
}
