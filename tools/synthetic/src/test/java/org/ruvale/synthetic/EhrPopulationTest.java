package org.ruvale.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EhrPopulationTest {
  private static final Population POPULATION =
      new Population(1100, 7, Population.DEFAULT_SITES, PopulationProfile.EHR);
  private static final List<SyntheticRecord> RECORDS =
      POPULATION.streamRecords().parallel().toList();
  private static final Map<Long, List<SyntheticRecord>> PERSONS =
      RECORDS.stream().collect(groupingBy(record -> record.truth().personId()));

  @Test
  void personsHave50To500RecordsAndOneHasALongHistory() {
    List<Integer> counts = PERSONS.values().stream().map(List::size).sorted().toList();

    assertThat(counts).hasSize(1100);
    assertThat(counts.getLast()).isBetween(10_000, 40_000);
    assertThat(counts.subList(0, 1099)).allMatch(count -> count >= 50 && count <= 500);
    assertThat((RECORDS.size() - counts.getLast()) / 1099.0).isCloseTo(195, withinPercentage(6));
    assertThat(RECORDS.stream().map(SyntheticRecord::recordId).distinct().count())
        .isEqualTo(RECORDS.size());
  }

  @Test
  void longHistoryCoversTheWholePeriod() {
    Map<Integer, Long> years =
        PERSONS.get(999L).stream()
            .collect(groupingBy(x -> x.encounter().startDate().getYear(), counting()));

    assertThat(years.values()).hasSize(3).allMatch(recordCount -> recordCount > 2000);
  }

  @Test
  void chartsKeepTheirErrorsAndLifeEventsAreRare() {
    double typoCount =
        RECORDS.stream()
            .filter(record -> record.truth().errors().contains(ErrorKind.FAMILY_NAME_TYPO))
            .count();

    assertThat(typoCount / RECORDS.size()).isCloseTo(0.08, withinPercentage(10));
    assertThat(countMeanValues(SyntheticRecord::identifiers)).isBetween(8.0, 20.0);
    assertThat(countMeanValues(record -> record.truth().identifiers())).isBetween(1.5, 3.0);
    assertThat(countMeanValues(SyntheticRecord::siteIndex)).isBetween(2.0, 4.0);
  }

  @Test
  void siteBatchCorrectsRecordsOfTheInitialLoad() {
    int siteIndex = POPULATION.listBatchSites().getLast();
    Map<String, Integer> sites =
        RECORDS.stream().collect(toMap(SyntheticRecord::recordId, SyntheticRecord::siteIndex));

    List<SyntheticRecord> rows = POPULATION.generateSiteBatch(1, 100, siteIndex);

    assertThat(rows).hasSize(100).allMatch(row -> row.siteIndex() == siteIndex);
    assertThat(rows.stream().map(SyntheticRecord::recordId).filter(id -> id.startsWith("r")))
        .isNotEmpty()
        .allMatch(id -> sites.get(id) == siteIndex);
  }

  /** Figures of different commits are comparable only while this digest of 0.3.0 holds. */
  @Test
  void standardPopulationKeepsItsBytes() {
    Population standard = new Population(5000, 1, Population.DEFAULT_SITES);
    String text =
        Stream.concat(standard.streamRecords(), standard.generateDailyBatch(1, 500).stream())
            .map(record -> record.siteIndex() + "," + record.formatCsvLine())
            .collect(joining());

    assertThat(Hashing.sha256().hashString(text, UTF_8).toString()).startsWith("51daaf58e69bbb4c");
  }

  /** Returns how many different values a person's records have, on average. */
  private static double countMeanValues(Function<SyntheticRecord, Object> getValue) {
    return PERSONS.values().stream()
        .mapToLong(records -> records.stream().map(getValue).distinct().count())
        .average()
        .orElseThrow();
  }
}
