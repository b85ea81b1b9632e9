package org.ruvale.site.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.site.segment.RowGroup.NULL;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.encoding.Identity;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.site.segment.RowGroup;

/** A default birth date that only the counts show gives no age. */
class DefaultBirthDatesTest {
  private static final String DEFAULT_DATE = "1955-05-05";
  private static final int PERSON_COUNT = 2_000;
  private static final int DEFAULT_COUNT = 100;
  private static final List<Identity> PERSONS =
      IntStream.range(0, PERSON_COUNT).mapToObj(DefaultBirthDatesTest::createPerson).toList();

  private TestSite site;

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    site = new TestSite(directory, "site");
  }

  @Test
  void learnsTheDateFromTheFile() throws Exception {
    assertThat(ingestPersons(PERSONS).quality().notes())
        .singleElement()
        .asString()
        .contains("without an age", DEFAULT_COUNT + ", the first on line 2")
        .doesNotContain(DEFAULT_DATE);
    assertThat(site.readValues("age")).filteredOn(age -> age == NULL).hasSize(DEFAULT_COUNT);
    assertThat(ingestPersons(PERSONS).changes().unchanged()).isEqualTo(PERSON_COUNT);
    assertThat(ingestPersons(PERSONS.subList(0, 2)).changes().unchanged()).isEqualTo(2);
  }

  @Test
  void learnsTheDateFromTheStoredRecordsAndCorrectsAnEarlierAge() throws Exception {
    ingestPersons(PERSONS.subList(0, 1));
    assertThat(site.readValues("age")).containsExactly(70L);

    ingestPersons(PERSONS.subList(DEFAULT_COUNT, PERSON_COUNT));
    ingestPersons(PERSONS.subList(2, DEFAULT_COUNT));
    assertThat(site.readValues("age")).startsWith(70L, NULL);
    assertThat(readLiveAges(site).values())
        .filteredOn(age -> age == NULL)
        .hasSize(DEFAULT_COUNT - 1);

    assertThat(ingestPersons(PERSONS.subList(0, 2)).changes())
        .isEqualTo(new RowChanges(1, 0, 0, 1, 0, 0));
    assertThat(site.readValues("age")).startsWith(70L, NULL, NULL);
  }

  @Test
  void agesDoNotDependOnTheDivisionIntoFiles() throws Exception {
    ingestPersons(PERSONS.subList(DEFAULT_COUNT - 8, PERSON_COUNT));
    BatchSummary summary = ingestPersons(PERSONS.subList(0, DEFAULT_COUNT - 8));
    assertThat(readLiveAges(site).values()).filteredOn(age -> age == NULL).hasSize(DEFAULT_COUNT);
    assertThat(summary.rowCount()).isEqualTo(DEFAULT_COUNT - 8);
    assertThat(summary.quality().notes()).anyMatch(note -> note.endsWith("birth dates: 8"));
    assertThat(site.index.listRowGroups(0, site.log.getRowCount()))
        .allSatisfy(group -> assertThat(group.keys()).isSorted());
    assertThat(ingestPersons(PERSONS).changes().unchanged()).isEqualTo(PERSON_COUNT);
  }

  /** Dates near the threshold, in random files that add, correct and withdraw records. */
  @Test
  void agesAreThoseOfOneFileWithTheLiveRecords(@TempDir Path directory) throws Exception {
    var random = new Random(1);
    Map<String, Identity> records = new TreeMap<>();
    int correctingBatchCount = 0;
    for (int step = 0; step < 60; step++) {
      List<Identity> persons = new ArrayList<>();
      for (int row = random.nextInt(15); row >= 0; row--) {
        Identity person = PERSONS.get(DEFAULT_COUNT + random.nextInt(80));
        String date = random.nextInt(7) < 3 * (step / 12 % 2) ? DEFAULT_DATE : person.birthDate();
        persons.add(replaceBirthDates(Collections.nCopies(15, person), date).getFirst());
      }
      String withdrawnId = "r" + (DEFAULT_COUNT + random.nextInt(80));
      site.ingestText("record_id,deleted\n" + withdrawnId + ",true");
      records.remove(withdrawnId);
      persons.forEach(person -> records.put(person.recordId(), person));
      if (ingestPersons(persons).quality().notes().toString().contains("earlier records")) {
        correctingBatchCount++;
      }

      var reference = new TestSite(directory, "reference-" + step);
      reference.ingestText(formatPersons(records.values()));
      assertThat(readLiveAges(site)).as("step %d", step).isEqualTo(readLiveAges(reference));
    }
    assertThat(correctingBatchCount).isGreaterThan(1);
  }

  private static Map<String, Long> readLiveAges(TestSite site) {
    Map<String, Long> ages = new TreeMap<>();
    for (RowGroup rowGroup : site.readRowGroups()) {
      String[] recordIds = rowGroup.readTexts("record_id");
      long[] values = rowGroup.readValues("age");
      long[] deleted = rowGroup.readValues(RowGroup.DELETED);
      for (int row = 0; row < values.length; row++) {
        ages.put(recordIds[row], values[row]);
        if (deleted[row] == 1) {
          ages.remove(recordIds[row]);
        }
      }
    }
    return ages;
  }

  @ParameterizedTest
  @CsvSource({
    "'P%d,Unknown,Unknown,1980-01-01'",
    "'P%d,John,Doe,1955-05-05'",
    "'P%d,Rosa,Tiber,1955-05-05'",
    "'P%d,,,1955-05-05'",
    "',Unknown,Unknown,1955-05-05'"
  })
  void removesTheAgesOfPatientsWithoutAUsableName(String cells) throws Exception {
    ingestPersons(PERSONS.subList(DEFAULT_COUNT, PERSON_COUNT));
    for (int first = 0; first < 40; first += 5) {
      ingestCells(IntStream.range(first, first + 5), index -> cells.formatted(7351 + index));
    }
    assertThat(readLiveAges(site).values()).filteredOn(age -> age == NULL).hasSize(40);
  }

  @Test
  void keepsTheAgesOfANamelessFrequentPatientAndOfBareYears() throws Exception {
    ingestPersons(PERSONS.subList(DEFAULT_COUNT, PERSON_COUNT));
    ingestCells(IntStream.range(0, 40), _ -> "P7351,,,1955-05-05");
    ingestCells(IntStream.range(40, 80), _ -> ",,,1956-05-05");
    ingestCells(
        IntStream.range(80, 140),
        index -> "P%d,,,%d-01-01".formatted(7351 + index, 1940 + index % 3));
    assertThat(site.readValues("age")).doesNotContain(NULL);
  }

  private void ingestCells(IntStream indexes, IntFunction<String> formatIdentity) throws Exception {
    site.ingestText(
        indexes
            .mapToObj(index -> "u" + index + "," + formatIdentity.apply(index) + ",2025-06-01")
            .collect(
                joining(
                    "\n",
                    "record_id,patient_id,given_name,family_name,birth_date,start_date\n",
                    "")));
  }

  @Test
  void correctsTheAgesOfADeferredBatchInABatchThatRequiresIt() throws Exception {
    ingestPersons(PERSONS.subList(DEFAULT_COUNT - 8, PERSON_COUNT));
    site.deferredSequences = List.of(0L);
    ingestPersons(PERSONS.subList(0, DEFAULT_COUNT - 8));

    assertThat(site.listEntries().getLast().getRowCount()).isEqualTo(DEFAULT_COUNT);
    assertThat(site.listEntries().getLast().getRequiredSequencesList()).containsExactly(0L);
    assertThat(readLiveAges(site).values()).filteredOn(age -> age == NULL).hasSize(DEFAULT_COUNT);
  }

  @ExpectedToFail(
      value = "The file's batch requires the batches whose ages it corrects",
      withExceptions = AssertionError.class)
  @Test
  void fileDoesNotRequireADeferredBatchWhoseAgesItCorrects() throws Exception {
    ingestPersons(PERSONS.subList(DEFAULT_COUNT - 8, PERSON_COUNT));
    site.deferredSequences = List.of(0L);
    ingestPersons(PERSONS.subList(0, DEFAULT_COUNT - 8));

    assertThat(site.listEntries().getLast().getRequiredSequencesList()).isEmpty();
  }

  @Test
  void keepsTheAgesOfEachDaysNewborns() throws Exception {
    for (int day = 0; day < 3; day++) {
      int first = DEFAULT_COUNT + 100 * day;
      ingestPersons(replaceBirthDates(PERSONS.subList(first, first + 100), "2025-05-1" + day));
    }
    assertThat(site.readValues("age")).doesNotContain(NULL).filteredOn(age -> age == 0).hasSize(45);
  }

  @Test
  void removesTheAgesOfARecentDefaultDate() throws Exception {
    ingestPersons(replaceBirthDates(PERSONS.subList(100, 200), "2024-07-15"));
    assertThat(site.readValues("age"))
        .doesNotContain(0L)
        .filteredOn(age -> age == NULL)
        .hasSize(15);
  }

  @Test
  void rowsRegainTheirAgeOnceTheirDateIsNotUnusual() throws Exception {
    List<Identity> firstFile = replaceBirthDates(PERSONS.subList(100, 200), "2019-05-10");
    ingestPersons(firstFile);
    ingestPersons(replaceBirthDates(PERSONS.subList(200, 300), "2019-05-11"));
    assertThat(site.readValues("age")).filteredOn(age -> age == 6).hasSize(30);
    assertThat(ingestPersons(firstFile).changes().unchanged()).isEqualTo(100);
  }

  /** Gives the first 15 persons {@code birthDate}. */
  private static List<Identity> replaceBirthDates(List<Identity> persons, String birthDate) {
    List<Identity> replaced = new ArrayList<>(persons);
    replaced
        .subList(0, 15)
        .replaceAll(person ->
            new Identity(
                person.recordId(),
                "",
                person.givenName(),
                person.familyName(),
                birthDate,
                "",
                "",
                "",
                "",
                List.of()));
    return replaced;
  }

  @Test
  void keepsTheAgesOfACohortBornOnOneDay() throws Exception {
    ingestPersons(PERSONS.subList(0, DEFAULT_COUNT));
    assertThat(site.readValues("age")).containsOnly(70L);
  }

  private BatchSummary ingestPersons(List<Identity> persons) throws Exception {
    return site.ingestText(formatPersons(persons));
  }

  private static String formatPersons(Collection<Identity> persons) {
    return persons.stream()
        .map(person ->
            String.join(
                ",",
                person.recordId(),
                person.givenName(),
                person.familyName(),
                person.birthDate(),
                "2025-06-01"))
        .collect(joining("\n", "record_id,given_name,family_name,birth_date,start_date\n", ""));
  }

  private static Identity createPerson(int index) {
    var random = new Random(index);
    String birthDate =
        index < DEFAULT_COUNT
            ? DEFAULT_DATE
            : LocalDate.of(1971, 1, 1).plusDays(5L * index + 1).toString();
    return new Identity(
        "r" + index,
        "",
        createName(random),
        createName(random),
        birthDate,
        "",
        "",
        "",
        "",
        List.of());
  }

  private static String createName(Random random) {
    return random.ints(7, 'a', 'y').mapToObj(Character::toString).collect(joining());
  }
}
