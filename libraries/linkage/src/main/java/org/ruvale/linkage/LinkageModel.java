package org.ruvale.linkage;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.linkage.Weights.BIT;
import static org.ruvale.linkage.Weights.addRatios;
import static org.ruvale.linkage.Weights.toWeight;

import java.nio.ByteBuffer;

/**
 * A Fellegi-Sunter model in integers. A score is the log odds, in sixteenths of a bit, that two
 * clusters are one person rather than unrelated persons, co-residents, relatives, a parent and a
 * child of the same name, or twins. Clusters merge when it is positive. Immutable.
 */
public final class LinkageModel {
  /**
   * Version 2 has no {@code surnameSkew}, and no {@link NetworkSize#growth} whatever its persons.
   */
  private static final int FORMAT_VERSION = 3;

  private static final int PREVIOUS_FORMAT_VERSION = 2;

  // Probabilities of each level for a non-match; index 0 is "missing". A name level also has the
  // probability that an unrelated person has the same name.
  private static final double[] GIVEN_U = {1, .95, .03, .004, .002, .013, .0003, 0};
  private static final double[] FAMILY_U = {1, .97, .06, .0014, .00035, .0002, .00015, 0};
  private static final double[] DATE_U = {1, .98, .011, .004, .002, .012, .002, 2e-5, 4e-5};
  static final double EQUAL_DATE_PROBABILITY = DATE_U[Evidence.DATE_EQUAL];

  /** By the number of further shared blocks: agreement in several is no hash collision. */
  private static final int[] BLOCK_WEIGHTS = {-BIT / 2, 0, BIT / 2, 2 * BIT};

  private static final double SAME_CITY_RATIO = 2.7;
  private static final int MIN_CERTAIN_SCORE = 8 * BIT;
  private static final int ORDINAL_CONFLICT_WEIGHT = -14 * BIT;

  /** How much less often relatives share a patient number than the records of one person do. */
  private static final int SHARED_PATIENT_ID_WEIGHT = -4 * BIT;

  /** How much more often "Jr" on one record and another decade mean a child than an error. */
  private static final int SINGLE_SUFFIX_WEIGHT = 15 * BIT;

  private final NetworkSize networkSize;

  /** See {@link SurnameSkew#estimateRatio}. */
  private final double surnameSkew;

  private final int skewedMoveWeight;

  private final ModelParameters parameters;
  private final int[] givenWeights;
  private final int[] familyWeights;
  private final int[] dateWeights = new int[DATE_U.length];
  private final int[] addressWeights = new int[16];
  private final ClusterSizeWeights sizeWeights;
  private final int sexConflict;
  private final int furtherBlockWeight;

  // The expected number of people of each kind, against the person's own further records.
  private final int nonMatches;
  private final int coResidents;
  private final int institutionResidents;
  private final int relatives;
  private final int namesakes;
  private final int twins;

  private LinkageModel(NetworkSize networkSize, ModelParameters parameters, double surnameSkew) {
    this.surnameSkew = surnameSkew;
    skewedMoveWeight = -toWeight(surnameSkew);
    this.networkSize = networkSize;
    this.parameters = parameters;
    givenWeights =
        computeNameWeights(
            NameFrequency.GIVEN, parameters.givenConcentration(), parameters.given(), GIVEN_U);
    familyWeights =
        computeNameWeights(
            NameFrequency.FAMILY,
            // Where most people have a frequent surname, the most frequent ones are far above the
            // bound.
            Math.max(surnameSkew, StrictMath.pow(parameters.familyConcentration(), 1.6)),
            parameters.family(),
            FAMILY_U);
    // In a larger population, more of the candidates that share only a part of a surname are
    // strangers. A record with a further block has names that are rare for their class.
    for (int frequencyClass = 0; frequencyClass < NameFrequency.CLASS_COUNT; frequencyClass++) {
      familyWeights[Evidence.NAME_VARIANT * NameFrequency.CLASS_COUNT + frequencyClass] -=
          toWeight(networkSize.growth());
    }
    furtherBlockWeight = toWeight(StrictMath.sqrt(networkSize.growth()));
    for (int level = 1; level < dateWeights.length; level++) {
      dateWeights[level] = toWeight(parameters.date()[level] / DATE_U[level]);
    }
    double moved = parameters.movedRate();
    addressWeights[Evidence.DIFFERENT] = toWeight(moved);
    for (int level = 2; level < addressWeights.length; level++) {
      double ratio =
          level == Evidence.ADDRESS_SAME_CITY ? SAME_CITY_RATIO : (double) (1L << (2 * level - 2));
      addressWeights[level] = toWeight(moved + (1 - moved) * ratio);
    }
    sexConflict = toWeight(2 * parameters.sexErrorRate());
    sizeWeights = new ClusterSizeWeights(networkSize, parameters.largeClusterShare());
    double scale = 1 / parameters.matchPrior();
    double households = scale * parameters.householdDensity();
    nonMatches = toWeight(scale * parameters.personCount());
    coResidents = toWeight(0.1 * scale + 1.5 * households);
    institutionResidents = toWeight(300 * scale);
    relatives = toWeight(2 * households);
    namesakes = toWeight(0.05 * households);
    twins = toWeight(0.042 * households);
  }

  /** Returns the model for a general population, before any data is seen. */
  public static LinkageModel createDefault(NetworkSize size) {
    return new LinkageModel(size, ModelParameters.createDefault(size), 1);
  }

  /** Returns the default model of a network that has reached {@code expectedPeople}. */
  public static LinkageModel createDefault(long expectedPeople) {
    return createDefault(NetworkSize.estimateSize(expectedPeople, 2 * expectedPeople));
  }

  /**
   * Returns the model that fits the statistics, whatever the parameters of this one.
   *
   * @param recordCount the live records, of which the statistics may describe a sample
   */
  public LinkageModel fit(LinkageStatistics statistics, long recordCount) {
    var model =
        new LinkageModel(networkSize, ModelParameters.fit(networkSize, statistics, recordCount), 1);
    // The frequency classes of a small network come from too few names.
    return networkSize.small() ? model : model.fitSurnameSkew(statistics, recordCount);
  }

  /**
   * Returns this model with the frequency of common surnames that the statistics show. Unlike the
   * other parameters, that of a large network holds while the network grows.
   */
  public LinkageModel fitSurnameSkew(LinkageStatistics statistics, long recordCount) {
    return new LinkageModel(
        networkSize, parameters, SurnameSkew.estimateRatio(statistics, recordCount));
  }

  public byte[] toBytes() {
    // Equal models have equal bytes, so that a relink does not count as a new model.
    int version =
        networkSize.growth() > 1 || surnameSkew > 1 ? FORMAT_VERSION : PREVIOUS_FORMAT_VERSION;
    var buffer =
        ByteBuffer.allocate(
            Integer.BYTES
                + Long.BYTES
                + 1
                + ModelParameters.BYTES
                + (version == FORMAT_VERSION ? Double.BYTES : 0));
    parameters.writeTo(
        buffer
            .putInt(version)
            .putLong(networkSize.people())
            .put((byte) (networkSize.small() ? 1 : 0)));
    if (version == FORMAT_VERSION) {
      buffer.putDouble(surnameSkew);
    }
    return buffer.array();
  }

  public static LinkageModel fromBytes(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    int version = buffer.getInt();
    checkArgument(
        version == FORMAT_VERSION || version == PREVIOUS_FORMAT_VERSION,
        "unsupported linkage model version %s",
        version);
    long people = buffer.getLong();
    boolean small = buffer.get() == 1;
    return new LinkageModel(
        version == FORMAT_VERSION
            ? new NetworkSize(people, small)
            : new NetworkSize(people, small, 1),
        ModelParameters.readFrom(buffer),
        version == FORMAT_VERSION ? buffer.getDouble() : 1);
  }

  @Override
  public String toString() {
    return parameters + ", surname skew " + Math.round(surnameSkew);
  }

  NetworkSize getNetworkSize() {
    return networkSize;
  }

  /** The more people have a name of the first class, the more frequent its typical name is. */
  private int[] computeNameWeights(
      NameFrequency name, double concentration, double[] m, double[] u) {
    int[] weights = new int[m.length * NameFrequency.CLASS_COUNT];
    // In a small population, sites cannot tell how rare a name is that they have seen once.
    double minFrequency = 0.5 / (parameters.personCount() + 1000);
    for (int value = NameFrequency.CLASS_COUNT; value < weights.length; value++) {
      int level = value / NameFrequency.CLASS_COUNT;
      int frequencyClass = value % NameFrequency.CLASS_COUNT;
      double frequency =
          minFrequency
              + name.getTypicalFrequency(frequencyClass)
                  * (frequencyClass == 0 ? Math.max(1, concentration) : 1);
      weights[value] = toWeight(m[level] / (u[level] + frequency * m[level]));
    }
    return weights;
  }

  /** Returns whether two records are one person, whatever other records say. */
  boolean isCertain(int evidence) {
    return Evidence.GIVEN_NAME.getLevel(evidence) == Evidence.NAME_EQUAL
        && Evidence.BIRTH_DATE.getLevel(evidence) == Evidence.DATE_EQUAL
        && Evidence.PERSONAL_IDENTIFIER.getLevel(evidence) != Evidence.DIFFERENT
        && scoreClusters(evidence, 1, 1) >= MIN_CERTAIN_SCORE;
  }

  /** Scores the best agreement between two clusters of the given record counts. */
  public int scoreClusters(int bestEvidence, int leftSize, int rightSize) {
    int evidence = applyCompoundConflict(bestEvidence);
    int givenLevel = Evidence.GIVEN_NAME.getLevel(evidence);
    int dateLevel = Evidence.BIRTH_DATE.getLevel(evidence);
    int given = givenWeights[Evidence.GIVEN_NAME.getValue(evidence)];
    int family = familyWeights[Evidence.FAMILY_NAME.getValue(evidence)];
    int date = dateWeights[dateLevel];
    int sex = weighSex(Evidence.SEX.getLevel(evidence), givenLevel);
    int smallerSize = Math.min(Math.min(leftSize, rightSize), ClusterSizeWeights.MAX_SIZE);
    int largerSize = Math.min(Math.max(leftSize, rightSize), ClusterSizeWeights.MAX_SIZE);
    int address = weighAddress(Evidence.ADDRESS.getLevel(evidence), smallerSize, largerSize);
    if (Evidence.HOUSEHOLD_IDENTIFIER_BLOCK.getValue(evidence) == 1) {
      address = Math.max(address, nonMatches);
    }
    int ordinal = Evidence.ORDINAL_CONFLICT.getValue(evidence) * ORDINAL_CONFLICT_WEIGHT;
    int patientId = Evidence.PATIENT_ID_BLOCK.getValue(evidence) * (nonMatches + 10 * BIT);
    int samePerson =
        given
            + family
            + date
            + sex
            + address
            + ordinal
            + weighSkewedMove(evidence)
            + weighIdentifiers(evidence, patientId);

    int residents =
        Evidence.PRIVATE_ADDRESS.getValue(evidence) == 1 ? coResidents : institutionResidents;
    int distinctGiven = givenLevel == Evidence.NAME_EQUAL ? -4 * BIT : 0;
    int furtherBlockCount = Evidence.FURTHER_BLOCKS.getValue(evidence);
    int confirmation =
        BLOCK_WEIGHTS[furtherBlockCount] + (furtherBlockCount > 0 ? furtherBlockWeight : 0);
    int others = addRatios(nonMatches - confirmation, residents + address);
    int sharedPatientId = Math.max(0, patientId + SHARED_PATIENT_ID_WEIGHT);
    others = addRatios(others, relatives + family + address + distinctGiven + sharedPatientId);
    others =
        addRatios(others, namesakes + given + family + sex + address + weighNamesakes(evidence));
    // Under one patient number, another given name of the same sex is far more often an error.
    int twinPatientId = Evidence.SEX.getLevel(evidence) == Evidence.DIFFERENT ? sharedPatientId : 0;
    others =
        addRatios(
            others,
            twins
                + family
                + date
                + address
                + twinPatientId
                + weighTwins(evidence, given, distinctGiven));
    return samePerson - others + sizeWeights.weighSizes(evidence, smallerSize, largerSize);
  }

  /**
   * "Maria" resembles both "Maria Jose" and "Maria Luisa", so only an equal name outweighs them.
   */
  private static int applyCompoundConflict(int evidence) {
    return Evidence.COMPOUND_CONFLICT.getValue(evidence) == 1
            && Evidence.GIVEN_NAME.getLevel(evidence) < Evidence.NAME_EQUAL
        ? Evidence.GIVEN_NAME.withValue(evidence, Evidence.DIFFERENT * NameFrequency.CLASS_COUNT)
        : evidence;
  }

  /** A parent and a child have different birth years, and often only the child has a suffix. */
  private static int weighNamesakes(int evidence) {
    int dateLevel = Evidence.BIRTH_DATE.getLevel(evidence);
    boolean hasSuffixAndOtherDate =
        Evidence.SINGLE_ORDINAL.getValue(evidence) == 1
            && Evidence.GIVEN_NAME.getLevel(evidence) >= Evidence.NAME_VARIANT
            && dateLevel <= Evidence.DATE_TYPO;
    return (dateLevel >= Evidence.DATE_TYPO ? -3 * BIT : 0)
        + (hasSuffixAndOtherDate ? SINGLE_SUFFIX_WEIGHT : 0);
  }

  /**
   * A brother and a sister may have two forms of one name, and numbered twins one name. Twins
   * rarely have two surnames.
   */
  private static int weighTwins(int evidence, int given, int distinctGiven) {
    if ((Evidence.SEX.getLevel(evidence) == Evidence.DIFFERENT && distinctGiven == 0)
        || Evidence.ORDINAL_CONFLICT.getValue(evidence) == 1) {
      return Math.max(0, given + 2 * BIT);
    }
    return distinctGiven
        + (Evidence.FAMILY_NAME.getLevel(evidence) == Evidence.DIFFERENT ? -BIT : BIT);
  }

  /**
   * Counts the skew of a surname twice where the addresses conflict. That trades merges for splits,
   * until 1% of a surname of 30% of the persons join a stranger.
   */
  private int weighSkewedMove(int evidence) {
    int address = Evidence.ADDRESS.getLevel(evidence);
    return skewedMoveWeight != 0
            && (address == Evidence.DIFFERENT || address == Evidence.ADDRESS_SAME_CITY)
            && Evidence.FAMILY_NAME.getLevel(evidence) > Evidence.DIFFERENT
            && Evidence.FAMILY_NAME.getValue(evidence) % NameFrequency.CLASS_COUNT == 0
            && Evidence.PATIENT_ID_BLOCK.getValue(evidence) == 0
            && Evidence.PERSONAL_IDENTIFIER_BLOCK.getValue(evidence) == 0
            && Evidence.HOUSEHOLD_IDENTIFIER_BLOCK.getValue(evidence) == 0
        ? skewedMoveWeight
        : 0;
  }

  private int weighAddress(int level, int smallerSize, int largerSize) {
    int discounted =
        addressWeights[level] - sizeWeights.getAddressDiscount(smallerSize, largerSize);
    return Math.max(discounted, addressWeights[Math.min(level, Evidence.ADDRESS_SAME_CITY)]);
  }

  private int weighSex(int level, int givenLevel) {
    if (level == Evidence.DIFFERENT) {
      return sexConflict;
    }
    // An agreeing given name already implies the sex.
    return level == Evidence.EQUAL && givenLevel < Evidence.NAME_VARIANT ? BIT : 0;
  }

  private int weighIdentifiers(int evidence, int patientId) {
    if (Evidence.PERSONAL_IDENTIFIER_BLOCK.getValue(evidence) == 1) {
      return nonMatches + 12 * BIT;
    }
    boolean conflict = Evidence.PERSONAL_IDENTIFIER.getLevel(evidence) == Evidence.DIFFERENT;
    return patientId - (conflict ? 10 * BIT : 0);
  }
}
