package org.ruvale.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PopulationTest {
  private static final Population POPULATION = new Population(300_000, 7, Population.DEFAULT_SITES);
  private static final List<SyntheticRecord> RECORDS =
      POPULATION.streamRecords().parallel().toList();
  private static final Collection<List<SyntheticRecord>> PERSONS =
      RECORDS.stream().collect(groupingBy(record -> record.truth().personId())).values();

  @ParameterizedTest
  @CsvSource({
    "GIVEN_NAME_TYPO, 0.08",
    "FAMILY_NAME_TYPO, 0.08",
    "STREET_TYPO, 0.08",
    "NAMES_SWAPPED, 0.01",
    "DAY_MONTH_SWAPPED, 0.03",
    "WRONG_DATE_DIGIT, 0.02",
    "PLACEHOLDER_DATE, 0.01",
    "PLACEHOLDER_IDENTITY, 0.001",
    "MISSING_GIVEN_NAME, 0.01",
    "MISSING_FAMILY_NAME, 0.005",
    "MISSING_BIRTH_DATE, 0.01",
    "MISSING_SEX, 0.02",
    "MISSING_STREET, 0.025",
    "MISSING_CITY, 0.025",
    "MISSING_POSTAL_CODE, 0.025",
    "MIDDLE_NAME_ADDED, 0.0435",
    "SECOND_SURNAME, 0.0148",
    "ALIAS, 0.0003",
    "SITE_DEFAULT_DATE, 0.001"
  })
  void recordErrorsHaveTheFixedRates(ErrorKind kind, double expectedRate) {
    assertShare(RECORDS, record -> record.truth().errors().contains(kind), expectedRate);
  }

  @Test
  void laterRecordsHaveTheFixedRates() {
    List<SyntheticRecord> later =
        PERSONS.stream().flatMap(person -> person.stream().skip(1)).toList();
    assertShare(later, record -> record.truth().errors().contains(ErrorKind.MOVED), 0.25);
    assertShare(
        later.stream().filter(record -> record.truth().identifiers().sex().equals("male")).toList(),
        record -> record.truth().errors().contains(ErrorKind.FAMILY_NAME_CHANGED),
        0.004);
    assertShare(
        RECORDS.stream()
            .filter(record -> record.truth().identifiers().givenName().equals("James"))
            .toList(),
        record -> record.truth().errors().contains(ErrorKind.NICKNAME),
        0.07);
  }

  @Test
  void personsHaveTheStandardShape() {
    assertThat(PERSONS).hasSize(300_000);
    assertThat(RECORDS.size() / 300_000.0).isCloseTo(42.0 / 18, within(0.03));
    assertShare(PERSONS, person -> person.size() == 1, 0.5);
    assertShare(PERSONS, person -> person.size() >= 10, 0.02);
    assertShare(PERSONS, person -> person.getFirst().truth().twin(), 0.02);
    assertThat(Collections.max(NameFrequencies.getFamilyNames().values()))
        .isCloseTo(0.01, within(1e-9));
    Collection<Long> siteSizes =
        RECORDS.stream().collect(groupingBy(SyntheticRecord::siteIndex, counting())).values();
    assertThat(siteSizes).hasSize(17);
    assertThat((double) Collections.max(siteSizes) / Collections.min(siteSizes))
        .isBetween(9.0, 11.0);
    assertThat(RECORDS.stream().map(SyntheticRecord::recordId).distinct().count())
        .isEqualTo(RECORDS.size());
  }

  @Test
  void everyKindOfErrorOccurs() {
    assertThat(RECORDS.stream().flatMap(record -> record.truth().errors().stream()).distinct())
        .containsExactlyInAnyOrder(ErrorKind.values());
  }

  @Test
  void treatmentHasItsHazardRatioOnlyWithinStages() {
    // By stage, and then the comparator or the treatment.
    double[][] deathCounts = new double[3][2];
    double[][] personDays = new double[3][2];
    for (List<SyntheticRecord> person : PERSONS) {
      Encounter first = person.getFirst().encounter();
      if (first.diagnoses().startsWith(CancerCourse.DIAGNOSIS)) {
        int stage = CancerCourse.STAGE_CODES.indexOf(first.diagnoses().substring(3));
        int treated =
            List.of(CancerCourse.COMPARATOR, CancerCourse.TREATMENT).indexOf(first.medications());
        Encounter last = person.getLast().encounter();
        boolean died = last.recordType().equals("death");
        deathCounts[stage][treated] += died ? 1 : 0;
        personDays[stage][treated] +=
            (double) DAYS.between(first.startDate(), died ? last.startDate() : Population.LAST_DAY);
      }
    }
    assertThat(estimateRateRatio(deathCounts, personDays)).isCloseTo(0.7, within(0.15));
    assertThat(estimateRateRatio(poolStrata(deathCounts), poolStrata(personDays)))
        .isGreaterThan(1.5);
  }

  /** The Mantel-Haenszel estimator. */
  private static double estimateRateRatio(double[][] deathCounts, double[][] personDays) {
    double numerator = 0;
    double denominator = 0;
    for (int stratum = 0; stratum < deathCounts.length; stratum++) {
      double[] days = personDays[stratum];
      numerator += deathCounts[stratum][1] * days[0] / (days[0] + days[1]);
      denominator += deathCounts[stratum][0] * days[1] / (days[0] + days[1]);
    }
    return numerator / denominator;
  }

  private static double[][] poolStrata(double[][] values) {
    return new double[][] {
      {
        Arrays.stream(values).mapToDouble(row -> row[0]).sum(),
        Arrays.stream(values).mapToDouble(row -> row[1]).sum()
      }
    };
  }

  @Test
  void oneFifthOfReadmissionsAreAtAnotherHospital() {
    List<Boolean> atOtherHospital = new ArrayList<>();
    for (List<SyntheticRecord> person : PERSONS) {
      List<SyntheticRecord> stays =
          person.stream()
              .filter(record -> record.encounter().recordType().equals("inpatient"))
              .toList();
      for (int index = 1; index < stays.size(); index++) {
        SyntheticRecord discharge = stays.get(index - 1);
        long gap =
            DAYS.between(
                discharge.encounter().getLastDay(), stays.get(index).encounter().startDate());
        if (gap >= 1 && gap <= 30) {
          atOtherHospital.add(discharge.siteIndex() != stays.get(index).siteIndex());
        }
      }
    }
    assertShare(atOtherHospital, other -> other, 0.2);
  }

  @Test
  void dailyBatchAddsCorrectsReassignsAndWithdrawsRecords() {
    Map<String, SyntheticRecord> initial =
        RECORDS.stream().collect(toMap(SyntheticRecord::recordId, record -> record));
    List<SyntheticRecord> batch = POPULATION.generateDailyBatch(3, 5000);
    assertThat(batch).hasSize(5000).isEqualTo(POPULATION.generateDailyBatch(3, 5000));
    assertThat(batch).extracting(SyntheticRecord::recordId).doesNotHaveDuplicates();
    assertShare(batch, record -> !initial.containsKey(record.recordId()), 0.82);
    assertShare(batch, SyntheticRecord::deleted, 0.04);
    assertThat(batch.stream().filter(record -> initial.containsKey(record.recordId())))
        .allMatch(record -> record.siteIndex() == initial.get(record.recordId()).siteIndex())
        .anyMatch(record ->
            record.truth().personId() != initial.get(record.recordId()).truth().personId());
    assertThat(POPULATION.generateSiteBatch(4, 100, 13))
        .hasSize(100)
        .allMatch(record -> record.siteIndex() == 13);
  }

  @Test
  void filesHoldExactlyTheStreamedRecords(@TempDir Path directory) throws IOException {
    Population population = new Population(20_000, 1, List.of("a", "b"));
    PopulationWriter plain = new PopulationWriter(directory.resolve("plain"), false, true);
    PopulationWriter compressed = new PopulationWriter(directory.resolve("gzip"), true, false);
    long rowCount = plain.writePopulation(population);
    compressed.writePopulation(population);

    String text = Files.readString(plain.getSiteFile("b"));
    assertThat(text).startsWith(SyntheticRecord.CSV_HEADER);
    assertThat(text.lines().skip(1).map(line -> line + "\n").sorted().toList())
        .isEqualTo(
            population
                .streamRecords()
                .filter(record -> record.siteIndex() == 1)
                .map(SyntheticRecord::formatCsvLine)
                .sorted()
                .toList());
    try (var input = new GZIPInputStream(Files.newInputStream(compressed.getSiteFile("b")))) {
      assertThat(new String(input.readAllBytes(), UTF_8)).isEqualTo(text);
    }
    assertThat(Files.readAllLines(directory.resolve("plain/truth.csv")))
        .hasSize((int) rowCount + 1);
    assertThat(directory.resolve("gzip").toFile().list())
        .containsOnly("a.csv.gz", "b.csv.gz", "truth.csv");
  }

  @Test
  void rejectsInvalidParameters() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Population(0, 1, List.of("a")));
    assertThatIllegalArgumentException().isThrownBy(() -> new Population(1, 1, List.of("a", "a")));
    assertThatIllegalArgumentException().isThrownBy(() -> new Population(1, 1, List.of("../a")));
  }

  /** Asserts a share within five standard errors. */
  private static <T> void assertShare(
      Collection<T> items, Predicate<T> predicate, double expected) {
    double share = (double) items.stream().filter(predicate).count() / items.size();
    assertThat(share)
        .isCloseTo(expected, within(5 * Math.sqrt(expected * (1 - expected) / items.size())));
  }
}
