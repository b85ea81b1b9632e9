package org.ruvale.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.input.CodeListParser;
import org.ruvale.site.input.DateParser;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.NumberParser;
import org.ruvale.site.input.RowSource.CellType;

/** The fast paths for usual cells give the results of the general parsers. */
class CellFastPathsTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {".", ","})
  void plainNumbersEqualThoseOfTheGeneralParser(String separator) {
    var parser = new NumberParser(separator);
    int plainCount = 0;
    for (String max : List.of("99999999", "99999999.9", "99999999.999", "99999999.9999")) {
      Column column = Column.ofNumber("value", "0", max);
      for (int trial = 0; trial < 3_000; trial++) {
        String text = joinValues(7, "0", "1", "5", "9", "1", "7", ".", ",", "-");
        long value = parser.findPlainNumber(text, ColumnEncoding.getScale(column));
        if (value >= 0) {
          assertThat(value).as(text).isEqualTo(parser.parseNumber(column, text));
          plainCount++;
        }
      }
    }
    assertThat(plainCount).isGreaterThan(2_000);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"America/New_York", "Asia/Kolkata", "Pacific/Kiritimati"})
  void plainTimestampsEqualThoseOfTheGeneralParser(String timeZone) {
    var parser = new DateParser(null, timeZone);
    int plainCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      var text =
          new StringBuilder(
              "%d-%02d-%02dT%02d:%02d:%02d"
                  .formatted(
                      random.nextInt(1880, 2030),
                      random.nextInt(1, 13),
                      random.nextInt(1, 32),
                      random.nextInt(25),
                      random.nextInt(61),
                      random.nextInt(61)));
      text.append(joinValues(1, "", "", ".829", "."))
          .append(joinValues(1, "Z", "+00:00", "-03:30", "+14:00", "-19:00", "+01", ""));
      if (trial % 3 == 0) {
        text.setCharAt(random.nextInt(text.length()), "0:.-+ZT".charAt(random.nextInt(7)));
      }
      LocalDate date = parser.findPlainDate(text.toString());
      if (date != null) {
        assertThat(date).as("%s", text).hasToString(parser.convertToIso(text.toString(), false));
        plainCount++;
      }
    }
    assertThat(plainCount).isGreaterThan(2_000);
  }

  @Test
  void isoDateYieldsToTheSitesOrderOfDayAndMonth() {
    assertThat(new DateParser("dd/MM/yyyy", null).findIsoDate("2024-02-29"))
        .isEqualTo(LocalDate.of(2024, 2, 29));
    assertThat(new DateParser("yyyy-dd-MM", null).findIsoDate("2024-03-04")).isNull();
    for (String text :
        List.of("2023-02-29", "2023-13-01", "2023-00-10", "2023-01-00", "202x-01-01")) {
      assertThat(new DateParser(null, null).findIsoDate(text)).as(text).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"diagnoses", "procedures", "medications"})
  void cachedEntriesGiveTheCodesOrTheErrorOfTheWholeCell(String name) {
    Column column = ColumnEncoding.findColumn(DataDictionary.DEFAULT, name).orElseThrow();
    Function<String, String> parser =
        new CellParser(InputFormat.DEFAULT, new StandbyLayout(List.of()))
            .createCodesParser(column, CellType.TEXT);
    for (int trial = 0; trial < 10_000; trial++) {
      String cell =
          joinValues(
              6, "I50.9", "e11", "4711", "A10BA02", "NA", "G", "V", "|", "|", "|", ";", " ", ",");
      assertThat(describeOutcome(() -> parser.apply(cell)))
          .as(cell)
          .isEqualTo(
              describeOutcome(() -> {
                List<String> codes = CodeListParser.parseCell(cell, column.getCodeSystem(), false);
                if (name.equals("diagnoses") && !codes.isEmpty()) {
                  CodeListParser.checkPrincipalEntry(cell);
                }
                return String.join("|", codes);
              }));
    }
  }

  private static String describeOutcome(Supplier<String> parse) {
    try {
      return parse.get();
    } catch (IllegalArgumentException e) {
      return e.toString();
    }
  }

  private String joinValues(int maxCount, String... values) {
    return Stream.generate(() -> values[random.nextInt(values.length)])
        .limit(1 + random.nextInt(maxCount))
        .collect(Collectors.joining());
  }
}
