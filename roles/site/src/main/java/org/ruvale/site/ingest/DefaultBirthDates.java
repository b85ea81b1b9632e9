package org.ruvale.site.ingest;

import static java.util.stream.Collectors.toMap;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.site.ingest.RecordSchema.StoredColumn;
import org.ruvale.site.linkage.Identities;

/**
 * The rows of a batch whose birth date is a default of the site, and which therefore get no age. No
 * list has such a date: {@link BirthDateIndex} finds it.
 */
final class DefaultBirthDates {
  private static final int NEONATAL_PERIOD_DAYS = 28;

  private final BitSet rowIndexes;
  private final List<String> notes;

  DefaultBirthDates(SortedRows rows, RecordSchema schema, BirthDateIndex birthDates) {
    int birthDateIndex = schema.listIdentifiers().indexOf(Identities.BIRTH_DATE);
    List<StoredColumn> columns = schema.listStoredColumns();
    Map<String, Long> dates =
        birthDates.findDefaultDates(rows).stream()
            .collect(toMap(LocalDate::toString, LocalDate::toEpochDay));
    rowIndexes =
        IntStream.range(0, dates.isEmpty() ? 0 : rows.getRowCount())
            .parallel()
            .filter(index -> {
              EncodedRow row = rows.getRow(index);
              Long birthDay = dates.get(row.getIdentifier(birthDateIndex));
              // In a site's first days, and in those of a year, few dates have all its newborns.
              return birthDay != null && !isNewborn(birthDay, row.getValue(columns, "start_date"));
            })
            .collect(BitSet::new, BitSet::set, BitSet::or);
    notes =
        rowIndexes.stream().mapToLong(index -> rows.getRow(index).getLine()).min().stream()
            .mapToObj(line ->
                ("rows without an age, because implausibly many persons have their birth date: %d,"
                        + " the first on line %d. Send earlier rows with that date again to remove"
                        + " their ages")
                    .formatted(rowIndexes.cardinality(), line))
            .toList();
  }

  private static boolean isNewborn(long birthDay, long startDay) {
    return startDay >= birthDay && startDay <= birthDay + NEONATAL_PERIOD_DAYS;
  }

  boolean containsRow(int index) {
    return rowIndexes.get(index);
  }

  List<String> getNotes() {
    return notes;
  }
}
