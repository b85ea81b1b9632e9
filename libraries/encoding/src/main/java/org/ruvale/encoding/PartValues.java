package org.ruvale.encoding;

/** The {@link Part}s of one identity, and how common each is in the network. */
final class PartValues {
  private static final Part[] PARTS = Part.values();

  /** A site with few rows so far may still come to serve this share of the network. */
  private static final double MIN_COVERAGE = 0.1;

  private final NameTable nameTable;
  private final NameCounts nameCounts;
  private final double coverage;
  private final long[] values = new long[PARTS.length];

  /** 0 until first used, since each costs cache misses and most records need only some. */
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
    for (Part part : PARTS) {
      values[part.ordinal()] = part.getValue(identity);
      missingMask |= values[part.ordinal()] == Fingerprints.MISSING ? part.getMask() : 0;
    }
  }

  /** Returns the higher of the name table's frequency and the site's own. */
  static double estimateFrequency(
      Feature feature, long value, NameTable nameTable, NameCounts nameCounts) {
    double observed =
        feature.isCounted()
            ? Math.max(
                nameTable.getFrequency(feature, value), nameCounts.getFrequency(feature, value))
            : 0;
    return Math.max(observed, feature.getMinFrequency());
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
      long value = getValue(part);
      double frequency =
          feature.isLocal()
              ? coverage * nameCounts.getFrequency(feature, value)
              : estimateFrequency(feature, value, nameTable, nameCounts);
      frequencies[part.ordinal()] = Math.max(frequency, part.getMinFrequency());
    }
    return frequencies[part.ordinal()];
  }
}
