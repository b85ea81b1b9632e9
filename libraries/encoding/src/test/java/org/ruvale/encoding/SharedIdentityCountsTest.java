package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large site's most common names are not default identities. */
class SharedIdentityCountsTest {
  private static final int PATIENT_COUNT = 300_000;

  /** The first of each list has one Soundex code, so one identity has both sexes. */
  private static final List<String> MALE_NAMES = List.of("Michael", "James", "Robert", "David");

  private static final List<String> FEMALE_NAMES = List.of("Michelle", "Linda", "Susan", "Karen");
  private static final List<String> FAMILY_NAMES = List.of("Smith", "Nguyen", "Brown", "Garcia");

  private final SplittableRandom random = new SplittableRandom(1);
  private final DefaultIdentifiers defaults = new DefaultIdentifiers();
  private final List<IdentitySummary> rows = new ArrayList<>();

  /**
   * The commonest given and family names have 4% each, so 480 patients have both. With 15% of the
   * dates missing, 72 of them have one identity, as with 1% at a site of 4.5 million patients.
   */
  @ParameterizedTest
  @CsvSource({
    "0.15,'',true",
    "0.15,'',false",
    "0.15,1900-01-01,true",
    "0.15,1960,false",
    "1,'',false"
  })
  void findsOnlyTheDefaultIdentityAmongCommonNames(
      double unknownDateShare, String unknownDate, boolean hasAddresses) {
    for (int index = 0; index < PATIENT_COUNT; index++) {
      boolean isMale = random.nextBoolean();
      addPatient(
          sampleName(isMale ? MALE_NAMES : FEMALE_NAMES),
          sampleName(FAMILY_NAMES),
          random.nextDouble() < unknownDateShare
              ? unknownDate
              : LocalDate.ofEpochDay(random.nextInt(-15_000, 18_000)).toString(),
          isMale,
          hasAddresses);
    }
    assertThat(findSharedIdentities()).isEmpty();

    long defaultKey = 0;
    for (int index = 0; index < 40; index++) {
      defaultKey = addPatient("Notfall", "Aufnahme", unknownDate, index % 2 == 0, hasAddresses);
    }
    assertThat(findSharedIdentities()).containsExactly(defaultKey);

    // A site can also use a common name as its default.
    long commonKey = 0;
    for (int index = 0; index < 5 * 480 * unknownDateShare; index++) {
      commonKey = addPatient("Michael", "Smith", unknownDate, true, false);
    }
    assertThat(findSharedIdentities()).containsExactlyInAnyOrder(defaultKey, commonKey);
  }

  /** Gives the name of rank r a frequency of 0.04 / r, and the other patients a random name. */
  private String sampleName(List<String> commonNames) {
    double remainder = random.nextDouble();
    for (int rank = 1; rank <= commonNames.size(); rank++) {
      remainder -= 0.04 / rank;
      if (remainder < 0) {
        return commonNames.get(rank - 1);
      }
    }
    return new String(random.ints(6, 'a', 'y').toArray(), 0, 6);
  }

  /** Returns the patient's identity key. */
  private long addPatient(
      String givenName, String familyName, String birthDate, boolean isMale, boolean hasAddress) {
    var identity =
        new Identity(
            "r" + rows.size(),
            "p" + rows.size(),
            givenName,
            familyName,
            birthDate,
            isMale ? "male" : "female",
            hasAddress ? random.nextInt(1, 200) + " Elm Road" : "",
            "",
            hasAddress ? "LS" + random.nextInt(1_000) : "",
            List.of());
    rows.add(IdentitySummary.summarizeIdentity(identity));
    return NormalizedIdentity.parse(identity, NameCounts.EMPTY).hashPerson();
  }

  private Set<Long> findSharedIdentities() {
    Set<Long> keys =
        SharedIdentityCounts.findSharedIdentities(IdentitySummary.toRows(rows), rows.size());
    assertThat(defaults.findDefaults(IdentitySummary.toRows(rows)).sharedIdentities())
        .as("the result of the changed partitions")
        .isEqualTo(keys);
    return keys;
  }
}
