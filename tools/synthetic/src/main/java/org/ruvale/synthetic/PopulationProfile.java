package org.ruvale.synthetic;

import java.util.random.RandomGenerator;

/** Which records a person has. */
public enum PopulationProfile {
  /** Claims and registries: 2.33 records for each person, and identifiers typed for each. */
  STANDARD(2.33, 1024, 256),
  /** Electronic health records: about 197 for each person, with identifiers from the chart. */
  EHR(197, 65_536, 2),
  /**
   * Observation periods, and treatments and outcomes with known effects; see {@link StudyCourse}.
   */
  STUDIES(2.33, 1024, 256);

  // Geometric weights of 2 to 9 records, calibrated to 42M records for 18M persons.
  private static final WeightedSampler MIDDLE_RECORD_COUNTS =
      new WeightedSampler(1, 0.548, 0.3003, 0.1646, 0.0902, 0.0494, 0.0271, 0.0148);
  private static final int MAX_STANDARD_RECORD_COUNT = 1000;

  /** One EHR person in this many has a long history: 11 among 42M records. */
  private static final int LONG_HISTORY_INTERVAL = 20_000;

  private static final int FIRST_LONG_HISTORY_ID = 999;

  private final double meanRecordCount;
  private final int serialNumbersPerPerson;
  private final int chunkGroupCount;

  PopulationProfile(double meanRecordCount, int serialNumbersPerPerson, int chunkGroupCount) {
    this.meanRecordCount = meanRecordCount;
    this.serialNumbersPerPerson = serialNumbersPerPerson;
    this.chunkGroupCount = chunkGroupCount;
  }

  public double getMeanRecordCount() {
    return meanRecordCount;
  }

  int getSerialNumbersPerPerson() {
    return serialNumbersPerPerson;
  }

  /** Record ids are 40-bit serial numbers. */
  long getMaxPersonCount() {
    return Math.min(1_000_000_000, (1L << 40) / serialNumbersPerPerson);
  }

  /** Returns the persons of a chunk, which has about 30,000 records. */
  int getChunkPersonCount() {
    return chunkGroupCount * HouseholdGroup.SIZE;
  }

  int sampleRecordCount(long personId, RandomGenerator random) {
    return switch (this) {
      case STANDARD -> sampleStandardCount(random);
      case STUDIES ->
          throw new IllegalStateException("StudyCourse determines the records of STUDIES");
      case EHR ->
          personId % LONG_HISTORY_INTERVAL == FIRST_LONG_HISTORY_ID
              ? sampleLogUniform(10_000, 40_000, random)
              : sampleLogUniform(50, 500, random);
    };
  }

  /** Half of all persons have one record, and 2% have ten or more, with a Pareto tail. */
  private static int sampleStandardCount(RandomGenerator random) {
    double value = random.nextDouble();
    if (value < 0.5) {
      return 1;
    }
    if (value < 0.98) {
      return 2 + MIDDLE_RECORD_COUNTS.sampleIndex(random);
    }
    return (int)
        Math.min(MAX_STANDARD_RECORD_COUNT, 10 * Math.pow(1 - random.nextDouble(), -1 / 2.5));
  }

  private static int sampleLogUniform(int min, int max, RandomGenerator random) {
    return (int) Math.round(min * Math.pow((double) max / min, random.nextDouble()));
  }
}
