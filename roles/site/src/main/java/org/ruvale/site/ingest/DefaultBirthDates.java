package org.ruvale.site.ingest;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ruvale.encoding.NameCounts;
import org.ruvale.site.linkage.Identities;

/**
 * The rows of a batch whose birth date is a default of the site, and which therefore get no age. No
 * list has such a date: the counts of the file, or of the site's stored records, show it.
 */
final class DefaultBirthDates {
  private static final int MAX_SAMPLED_ROWS = 100_000;

  private final BitSet rowIndexes;
  private final List<String> notes;

  DefaultBirthDates(SortedRows rows, RecordSchema schema, NameCounts siteCounts) {
    List<String> identifiers = schema.listIdentifiers();
    int birthDateIndex = identifiers.indexOf(Identities.BIRTH_DATE);
    List<NameCounts> counts = List.of(siteCounts, countNames(rows, identifiers.size()));
    Map<String, Boolean> results = new ConcurrentHashMap<>();
    rowIndexes =
        IntStream.range(0, rows.getRowCount())
            .parallel()
            .filter(index ->
                results.computeIfAbsent(
                    rows.getRow(index).getIdentifier(birthDateIndex),
                    text -> isDefaultDate(text, counts)))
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

  boolean containsRow(int index) {
    return rowIndexes.get(index);
  }

  List<String> getNotes() {
    return notes;
  }

  /** The rows are in a keyed order, so the first ones are a random sample. */
  private static NameCounts countNames(SortedRows rows, int identifierCount) {
    int sampleSize = Math.min(rows.getRowCount(), MAX_SAMPLED_ROWS);
    NameCounts.Builder builder = NameCounts.builder(sampleSize);
    IntStream.range(0, sampleSize)
        .mapToObj(rows::getRow)
        .filter(row -> !row.isWithdrawal())
        .map(row ->
            Identities.createIdentity(row.getRecordId(), row.getIdentifiers(identifierCount)))
        .forEach(builder::add);
    return builder.build();
  }

  private static boolean isDefaultDate(String text, List<NameCounts> counts) {
    try {
      LocalDate date = LocalDate.parse(text);
      return counts.stream().anyMatch(count -> count.isDefaultDate(date));
    } catch (DateTimeParseException _) {
      return false;
    }
  }
}
