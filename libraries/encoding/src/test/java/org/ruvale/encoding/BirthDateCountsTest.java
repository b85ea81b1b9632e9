package org.ruvale.encoding;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BirthDateCountsTest {
  private static final LocalDate DEFAULT_DATE = LocalDate.of(1955, 5, 5);

  private final Random random = new Random(1);
  private final DefaultIdentifiers defaults = new DefaultIdentifiers();
  private final List<IdentitySummary> rows = new ArrayList<>();

  /** 100 persons for each date is the density of a site with 3 million persons. */
  @Test
  void findsADefaultDateWithMorePersonsThanTheSiteHasNames() {
    List<String> givenNames = Stream.generate(this::createName).limit(200).toList();
    List<String> familyNames = Stream.generate(this::createName).limit(200).toList();
    for (LocalDate date : listDatesOfYear()) {
      for (int index = 0; index < (date.equals(DEFAULT_DATE) ? 2_000 : 100); index++) {
        addRow(givenNames.get(random.nextInt(200)), familyNames.get(random.nextInt(200)), date);
      }
    }
    assertThat(findDefaultDates()).containsExactly(1955_05_05);
  }

  @Test
  void countsAPersonWithManyMisspelledNamesOnce() {
    listDatesOfYear().forEach(date -> addRow(createName(), createName(), date));
    for (int index = 0; index < 100; index++) {
      addRow("Margaret", createName(), DEFAULT_DATE);
      addRow(createName(), "Okafor", DEFAULT_DATE);
    }
    assertThat(findDefaultDates()).isEmpty();
  }

  @Test
  void resultDoesNotDependOnEarlierCalls() {
    listDatesOfYear().forEach(date -> addRow(createName(), createName(), date));
    int ordinaryRowCount = rows.size();
    assertThat(findDefaultDates()).isEmpty();

    for (int index = 0; index < 50; index++) {
      addRow(createName(), createName(), DEFAULT_DATE);
    }
    assertThat(findDefaultDates()).containsExactly(1955_05_05);

    rows.subList(0, ordinaryRowCount).clear();
    assertThat(findDefaultDates()).as("a date that most persons have").isEmpty();
  }

  private Set<Integer> findDefaultDates() {
    return defaults.findDefaults(IdentitySummary.toRows(rows)).birthDates();
  }

  private static List<LocalDate> listDatesOfYear() {
    return LocalDate.of(1955, 1, 1).datesUntil(LocalDate.of(1956, 1, 1)).toList();
  }

  private void addRow(String givenName, String familyName, LocalDate date) {
    var identity =
        new Identity("r", "", givenName, familyName, date.toString(), "", "", "", "", List.of());
    rows.add(IdentitySummary.summarizeIdentity(identity));
  }

  private String createName() {
    return random.ints(7, 'a', 'y').mapToObj(Character::toString).collect(joining());
  }
}
