package org.ruvale.site.ingest;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.RowGroup;

/**
 * The {@link IdentitySummary} of each row of a file or a row group, in 16 bytes of memory a row.
 * They decide the ages and shared identities. Immutable.
 */
final class IdentityRows implements IdentitySummary.Rows {
  static final String START_DATE = "start_date";
  static final int WORDS_PER_ROW = 2;
  private static final int NEONATAL_PERIOD_DAYS = 28;

  // Stored in the bits of the first word that a summary leaves unused.
  private static final long COMPUTABLE_AGE_FLAG = 1L << 62;
  private static final long NEWBORN_FLAG = 1L << 63;

  private final long[] words;

  /** Takes the {@link #packFirstWord} and the details of each row. Both are 0 for a withdrawal. */
  IdentityRows(long[] words) {
    this.words = words;
  }

  /** Adds to a row's summary what its {@code start_date} says of its age. */
  static long packFirstWord(IdentitySummary summary, @Nullable LocalDate birthDate, long startDay) {
    long word = summary.nameAndDate();
    if (birthDate == null
        || startDay == RowGroup.NULL
        || IdentitySummary.getDateNumber(word) == 0) {
      return word;
    }
    boolean isComputable =
        ColumnEncoding.computeAge(birthDate, LocalDate.ofEpochDay(startDay)).isPresent();
    return word
        | (isComputable ? COMPUTABLE_AGE_FLAG : 0)
        | (startDay <= birthDate.toEpochDay() + NEONATAL_PERIOD_DAYS ? NEWBORN_FLAG : 0);
  }

  static IdentityRows readStoredRows(RowGroup rowGroup) {
    return rowGroup.hasColumn(RowGroup.IDENTITY_SUMMARY)
        ? new IdentityRows(rowGroup.readIdentitySummaries())
        : computeRows(rowGroup);
  }

  /** Normalizes the identifiers, since segments before version 3 have only those. */
  static IdentityRows computeRows(RowGroup rowGroup) {
    long[] words = new long[WORDS_PER_ROW * rowGroup.getRowCount()];
    List<Identity> identities = Identities.readIdentities(rowGroup);
    long[] startDays = rowGroup.readValues(START_DATE);
    for (int row = 0; row < startDays.length; row++) {
      Identity identity = identities.get(row);
      IdentitySummary summary = IdentitySummary.summarizeIdentity(identity);
      words[WORDS_PER_ROW * row] =
          packFirstWord(summary, parseDate(identity.birthDate()), startDays[row]);
      words[WORDS_PER_ROW * row + 1] = summary.details();
    }
    return new IdentityRows(words);
  }

  private static @Nullable LocalDate parseDate(String text) {
    try {
      return text.isEmpty() ? null : LocalDate.parse(text);
    } catch (DateTimeException e) {
      // A partial or impossible birth date gives no age.
      return null;
    }
  }

  /** Appends a cell of the column {@link RowGroup#IDENTITY_SUMMARY}. */
  void writeRow(int row, CellBuffer column) {
    column.addWord(getNameAndDate(row));
    column.addWord(getDetails(row));
  }

  int getRowCount() {
    return words.length / WORDS_PER_ROW;
  }

  long getNameAndDate(int row) {
    return words[WORDS_PER_ROW * row];
  }

  long getDetails(int row) {
    return words[WORDS_PER_ROW * row + 1];
  }

  long getIdentityKey(int row) {
    return IdentitySummary.getIdentityKey(getNameAndDate(row), getDetails(row));
  }

  @Override
  public void forEachRow(IdentitySummary.Visitor visitor) {
    for (int row = 0; row < getRowCount(); row++) {
      visitor.visitRow(getNameAndDate(row), getDetails(row));
    }
  }

  void forEachRow(BitSet selectedRows, IdentitySummary.Visitor visitor) {
    for (int row = 0; row < getRowCount(); row++) {
      if (selectedRows.get(row)) {
        visitor.visitRow(getNameAndDate(row), getDetails(row));
      }
    }
  }

  /** Returns whether the row's dates give an age, unless its birth date is a default. */
  boolean hasComputableAge(int row) {
    return (getNameAndDate(row) & COMPUTABLE_AGE_FLAG) != 0;
  }

  /**
   * Returns whether the row has no age only because of {@code defaultDates}. Newborns are exempt:
   * in a site's first days, and in those of a year, few dates have all of them.
   */
  boolean hasDefaultDate(int row, IntSet defaultDates) {
    long word = getNameAndDate(row);
    return (word & (COMPUTABLE_AGE_FLAG | NEWBORN_FLAG)) == COMPUTABLE_AGE_FLAG
        && !defaultDates.isEmpty()
        && defaultDates.contains(IdentitySummary.getDateNumber(word));
  }
}
