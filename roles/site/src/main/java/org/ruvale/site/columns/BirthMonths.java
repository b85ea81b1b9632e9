package org.ruvale.site.columns;

import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.TextColumn;

/** Derives {@link ColumnEncoding#BIRTH_MONTH}, which no segment stores. */
final class BirthMonths {
  private static final Pattern DATE_OR_YEAR =
      Pattern.compile("(\\d{4})(?:-(0[1-9]|1[0-2])-(\\d\\d))?");

  private BirthMonths() {}

  /** Returns each row's value. A row without an age has none, so placeholder dates give none. */
  static long[] readBirthMonths(RowGroup rowGroup) {
    long[] months = rowGroup.readValues(ColumnEncoding.AGE.name());
    long[] startDays = rowGroup.readValues("start_date");
    TextColumn birthDates = rowGroup.readTextColumn(RowGroup.getIdentifierColumn("birth_date"));
    Matcher matcher = DATE_OR_YEAR.matcher("");
    for (int row = 0; row < months.length; row++) {
      if (months[row] != RowGroup.NULL) {
        matcher.reset(birthDates.getText(row));
        months[row] =
            ColumnEncoding.computeBirthMonth(readBirthDate(matcher, startDays[row], months[row]));
      }
    }
    return months;
  }

  /** A row with an age but without a valid date has a {@code birth_year}, which means 1 January. */
  private static LocalDate readBirthDate(Matcher text, long startDay, long age) {
    if (!text.matches()) {
      return Year.from(LocalDate.ofEpochDay(startDay)).minusYears(age).atDay(1);
    }
    Year year = Year.of(Integer.parseInt(text.group(1)));
    if (text.group(2) == null) {
      return year.atDay(1);
    }
    YearMonth month = year.atMonth(Integer.parseInt(text.group(2)));
    int day = Integer.parseInt(text.group(3));
    return month.isValidDay(day) ? month.atDay(day) : year.atDay(1);
  }
}
