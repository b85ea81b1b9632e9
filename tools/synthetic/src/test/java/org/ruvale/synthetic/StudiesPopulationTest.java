package org.ruvale.synthetic;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class StudiesPopulationTest {
  private static final Population POPULATION =
      new Population(300_000, 3, Population.DEFAULT_SITES, PopulationProfile.STUDIES);
  private static final Collection<List<SyntheticRecord>> PERSONS =
      POPULATION.streamRecords().collect(groupingBy(x -> x.truth().personId())).values();

  @Test
  void eachPersonHasOneObservationPeriodThatContainsTheirCare() {
    assertThat(PERSONS).hasSize(300_000);
    for (List<SyntheticRecord> records : PERSONS) {
      Encounter period = records.getFirst().encounter();
      assertThat(period.recordType()).isEqualTo("observation_period");
      assertThat(records.subList(1, records.size()))
          .map(SyntheticRecord::encounter)
          .allMatch(x ->
              x.recordType().matches("death|registry")
                  || (!x.recordType().equals(period.recordType())
                      && !x.startDate().isAfter(period.getLastDay())));
    }
    assertThat(PERSONS.stream().mapToInt(List::size).average().orElseThrow())
        .isCloseTo(PopulationProfile.STUDIES.getMeanRecordCount(), within(0.05));
  }

  @Test
  void onlyAComparisonOfSimilarPersonsFindsTheEffectOfTheTargetDrug() {
    Predicate<List<SyntheticRecord>> isSimilar =
        records ->
            findEncounter(records, x -> x.diagnoses().matches(".*(E11|N18).*")).isEmpty()
                && records.getFirst().truth().identifiers().birthDate().startsWith("196");

    assertThat(computeRateRatio(_ -> true, "I21.9")).isGreaterThan(1.05);
    assertThat(computeRateRatio(isSimilar, "I21.9"))
        .isCloseTo(StudyCourse.TARGET_HAZARD_RATIO, within(0.12));
    assertThat(computeRateRatio(_ -> true, StudyCourse.NEGATIVE_CONTROLS.getFirst()))
        .isGreaterThan(1.1);
  }

  @Test
  void aDailyBatchHasTheRequestedRows() {
    assertThat(POPULATION.generateDailyBatch(1, 500)).hasSize(500);
  }

  private static double computeRateRatio(
      Predicate<List<SyntheticRecord>> isIncluded, String outcome) {
    double[] eventCounts = new double[2];
    double[] days = new double[2];
    for (List<SyntheticRecord> records : PERSONS) {
      Optional<Encounter> drug =
          findEncounter(
              records,
              x ->
                  x.medications().startsWith("C0")
                      && !x.startDate().isBefore(Population.FIRST_DAY));
      if (drug.isPresent() && isIncluded.test(records)) {
        int arm = drug.get().medications().equals(StudyCourse.TARGET_DRUG) ? 1 : 0;
        Optional<LocalDate> event =
            findEncounter(records, x -> x.diagnoses().equals(outcome)).map(Encounter::startDate);
        eventCounts[arm] += event.isPresent() ? 1 : 0;
        days[arm] +=
            (double)
                DAYS.between(
                    drug.get().startDate(),
                    event.orElse(records.getFirst().encounter().getLastDay()));
      }
    }
    return eventCounts[1] / days[1] / (eventCounts[0] / days[0]);
  }

  private static Optional<Encounter> findEncounter(
      List<SyntheticRecord> records, Predicate<Encounter> condition) {
    return records.stream().map(SyntheticRecord::encounter).filter(condition).findFirst();
  }
}
