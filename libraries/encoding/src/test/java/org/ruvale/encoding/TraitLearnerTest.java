package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.parseIdentity;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placeholders that no list has, beside 5,000 ordinary patients. */
class TraitLearnerTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void dropsADefaultDateButNotThatOfAFrequentPatientWithTypos() {
    NameCounts defaults = countRows(40, row -> createNames() + "|1960-06-06|F||||q" + row);
    NameCounts typos =
        countRows(
            400,
            row ->
                (row % 2 == 0 ? "Vera|" + createWord() : createWord() + "|Lind")
                    + "|1960-06-06|F||||q");

    assertThat(parseLine("Vera|Lind|1960-06-06||||", defaults).birthDate())
        .isEqualTo(BirthDate.MISSING);
    assertThat(parseLine("Vera|Lind|1960-06-07||||", defaults).birthDate().isComplete()).isTrue();
    assertThat(parseLine("Vera|Lind|1960-06-06||||", typos).birthDate().isComplete()).isTrue();
  }

  @Test
  void keepsTheYearOfADefaultMonthAndDay() {
    NameCounts counts =
        countRows(400, row -> createNames() + "|" + (1950 + row % 10) + "-07-01|F||||q" + row);

    assertThat(parseLine("Vera|Lind|1985-07-01||||", counts).birthDate())
        .isEqualTo(new BirthDate(1985, 0, 0));
  }

  @Test
  void keepsEarlyYearsOnlyAtASiteWithSuchPersons() {
    NameCounts historical =
        countRows(1000, row -> createNames() + "|" + createDate(1820, 1890) + "|F||||q" + row);
    String line = "Vera|Lind|1862-01-01||||";

    assertThat(parseLine(line, historical).birthDate()).isEqualTo(new BirthDate(1862, 0, 0));
    assertThat(parseLine(line, countRows(0, _ -> "")).birthDate()).isEqualTo(BirthDate.MISSING);
  }

  @Test
  void dropsAGivenNameThatOnlyNewbornsHave() {
    IntFunction<String> createRest =
        row ->
            "|"
                + createWord()
                + "|"
                + createDate(row % 2 == 0 ? 2023 : 1950, 2026)
                + "|F||||q"
                + row;
    NameCounts counts =
        countRows(80, row -> (row % 2 == 0 ? "Vauva" : "Vera") + createRest.apply(row));

    assertThat(parseLine("Vauva|Lind|2025-03-04||||", counts).given().isMissing()).isTrue();
    assertThat(parseLine("Vera|Lind|2025-03-04||||", counts).given().isMissing()).isFalse();
  }

  @Test
  void dropsAnAliasOnlyWithoutARealDate() {
    NameCounts counts = countRows(20, row -> createWord() + "|Tundra|1900-01-01|M||||q" + row);

    assertThat(parseLine("Kilo|Tundra|1900-01-01||1 Hospital Way||", counts).family().isMissing())
        .isTrue();
    assertThat(parseLine("Kilo|Tundra|1984-03-07||||", counts).family().isMissing()).isFalse();
  }

  @Test
  void dropsAnIdentityOfManyPatientNumbersUnlessEachVisitHasOne() {
    String line = "Vera|Lind|1975-05-19|F|1 Hospital Way|Leeds|LS1|";
    IntFunction<String> createLine = row -> row % 2 == 0 ? line : line.replace("|F|", "|M|");
    NameCounts.Builder visits = NameCounts.builder(1000);
    for (int row = 0; row < 1000; row++) {
      String other = "Ada|Okafor|%d-02-03|F||||".formatted(1940 + row % 50);
      visits.add(parseIdentity("r", (row < 100 ? createLine.apply(row) : other) + "visit" + row));
    }

    assertThat(
            parseLine(line, countRows(100, row -> createLine.apply(row) + "q" + row))
                .family()
                .isMissing())
        .isTrue();
    assertThat(parseLine(line, countRows(100, _ -> line + "q")).frequent()).isTrue();
    assertThat(parseLine(line, visits.build()).family().isMissing()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"60,F,1,false", "60,F,5,false", "5000,F,100,false", "60,,1,true", "60,F,30,true"})
  void dropsAnIdentityOfManyPatientNumbersOnlyIfItsRowsShowSeveralPersons(
      int patientIdCount, @Nullable String sex, int addressCount, boolean isDropped) {
    IntFunction<String> createLine =
        row ->
            "Vera|Lind|1975-05-19|%s|%d Elm Road|Leeds|LS1|q%d"
                .formatted(sex == null ? "" : sex, 1 + row % addressCount, row);
    NameCounts counts = countRows(patientIdCount, createLine);
    assertThat(parseLine(createLine.apply(0), counts).family().isMissing()).isEqualTo(isDropped);
  }

  /** Also passes the counts through their stored form. */
  private NameCounts countRows(int rowCount, IntFunction<String> createLine) {
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < 5000; row++) {
      lines.add(createNames() + "|" + createDate(1930, 2026) + "|F||||p" + row);
    }
    for (int row = 0; row < rowCount; row++) {
      lines.add(createLine.apply(row));
    }
    NameCounts.Builder builder = NameCounts.builder(lines.size());
    lines.forEach(line -> builder.add(parseIdentity("r", line)));
    return NameCounts.fromBytes(builder.build().toBytes());
  }

  private static NormalizedIdentity parseLine(String line, NameCounts counts) {
    return NormalizedIdentity.parse(parseIdentity("r", line), counts);
  }

  private String createNames() {
    return createWord() + "|" + createWord();
  }

  private String createWord() {
    return random.ints(6, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
  }

  private LocalDate createDate(int firstYear, int endYear) {
    return LocalDate.ofEpochDay(
        random.nextLong(
            LocalDate.of(firstYear, 1, 1).toEpochDay(), LocalDate.of(endYear, 1, 1).toEpochDay()));
  }
}
