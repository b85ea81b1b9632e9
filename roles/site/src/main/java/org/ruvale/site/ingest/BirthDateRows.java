package org.ruvale.site.ingest;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.ruvale.encoding.BirthDateCounts;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.IdentityEntries;
import org.ruvale.encoding.SharedIdentityCounts;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.ingest.RecordSchema.StoredColumn;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.RowGroup;

/**
 * What decides the ages and shared identities of up to one row group of rows, in 36 bytes of memory
 * a row.
 */
final class BirthDateRows {
  static final String START_DATE = "start_date";
  private static final int NEONATAL_PERIOD_DAYS = 28;

  private final int[] dates;
  private final long[] nameKeys;
  private final long[] identityKeys;
  private final long[] identityDetails;
  private final long[] identityFields;
  private final BitSet computableRows = new BitSet();
  private final BitSet newbornRows = new BitSet();
  private final BitSet rowsWithAge = new BitSet();

  private BirthDateRows(int rowCount) {
    dates = new int[rowCount];
    nameKeys = new long[rowCount];
    identityKeys = new long[rowCount];
    identityDetails = new long[rowCount];
    identityFields = new long[rowCount];
  }

  static BirthDateRows readStoredRows(RowGroup rowGroup) {
    var result = new BirthDateRows(rowGroup.getRowCount());
    List<Identity> identities = Identities.readIdentities(rowGroup);
    long[] startDays = rowGroup.readValues(START_DATE);
    long[] ages = rowGroup.readValues(ColumnEncoding.AGE.name());
    for (int row = 0; row < ages.length; row++) {
      result.setRow(row, identities.get(row), startDays[row]);
      result.rowsWithAge.set(row, ages[row] != RowGroup.NULL);
    }
    return result;
  }

  /** Returns the rows of a file in their order, {@link RowGroup#MAX_ROW_COUNT} in each element. */
  static List<BirthDateRows> readFileRows(SortedRows rows, RecordSchema schema, int threadCount) {
    List<StoredColumn> columns = schema.listStoredColumns();
    return IntStream.range(0, rows.getRowCount())
        .boxed()
        .gather(Gatherers.windowFixed(RowGroup.MAX_ROW_COUNT))
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                indexes -> {
                  var result = new BirthDateRows(indexes.size());
                  for (int index = 0; index < indexes.size(); index++) {
                    EncodedRow row = rows.getRow(indexes.get(index));
                    result.setRow(index, row.getIdentity(), row.getValue(columns, START_DATE));
                  }
                  return result;
                }))
        .toList();
  }

  private void setRow(int row, Identity identity, long startDay) {
    IdentityEntries entries = IdentityEntries.parseEntries(identity);
    BirthDateCounts.Entry entry = entries.birthDate();
    dates[row] = entry.date();
    nameKeys[row] = entry.nameKeys();
    SharedIdentityCounts.Entry identityEntry = entries.sharedIdentity();
    identityKeys[row] = identityEntry.identityKey();
    identityDetails[row] = identityEntry.details();
    identityFields[row] = identityEntry.fields();
    if (entry.date() == 0 || startDay == RowGroup.NULL) {
      return;
    }
    try {
      LocalDate birthDate = LocalDate.parse(identity.birthDate());
      computableRows.set(
          row, ColumnEncoding.computeAge(birthDate, LocalDate.ofEpochDay(startDay)).isPresent());
      newbornRows.set(row, startDay <= birthDate.toEpochDay() + NEONATAL_PERIOD_DAYS);
    } catch (DateTimeException e) {
      // A partial or impossible birth date gives no age.
      computableRows.clear(row);
    }
  }

  int getRowCount() {
    return dates.length;
  }

  SharedIdentityCounts.Entry getIdentityEntry(int row) {
    return new SharedIdentityCounts.Entry(
        identityKeys[row], identityDetails[row], identityFields[row]);
  }

  /** The persons of one of the {@code sharedIdentities} differ only in their patient numbers. */
  BirthDateCounts.Entry getEntry(int row, Set<Long> sharedIdentities) {
    if (!sharedIdentities.isEmpty() && sharedIdentities.contains(identityKeys[row])) {
      long patientKey = identityDetails[row] >>> Integer.SIZE;
      return new BirthDateCounts.Entry(dates[row], patientKey << Integer.SIZE | patientKey);
    }
    return new BirthDateCounts.Entry(dates[row], nameKeys[row]);
  }

  /**
   * Returns whether the row has no age only because of {@code defaultDates}. Newborns are exempt:
   * in a site's first days, and in those of a year, few dates have all of them.
   */
  boolean hasDefaultDate(int row, IntSet defaultDates) {
    return computableRows.get(row) && !newbornRows.get(row) && defaultDates.contains(dates[row]);
  }

  /** Returns whether a stored row has an age despite a default date, or lacks one without it. */
  boolean hasOutdatedAge(int row, IntSet defaultDates) {
    return computableRows.get(row) && rowsWithAge.get(row) == hasDefaultDate(row, defaultDates);
  }
}
