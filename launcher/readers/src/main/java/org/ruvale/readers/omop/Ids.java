package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.ruvale.readers.table.Cursor;
import org.ruvale.site.input.NumericText;

/** The CDM's integer ids, in one spelling whatever has exported them. */
final class Ids {
  /** R writes 100000 as 1e+05, and uses this form only where it is exact. */
  private static final Pattern R_INTEGER = Pattern.compile("\\d(\\.\\d{1,9})?e\\+(0\\d|1[0-4])");

  /** Shorter numbers can be codes with a fraction, as ICD-9's 250.00 and OPS's 5820.00 are. */
  private static final Pattern EXPORTED_INTEGER =
      Pattern.compile("\\d{4}\\.0|\\d{5,}\\.0+|[1-9]\\d{0,2}((\\.\\d{3}){2,}|(,\\d{3})+)");

  private Ids() {}

  /** Removes the zero fraction or the digit groups that an export has added to a numeric code. */
  static String parseSourceCode(String text) {
    return (text.indexOf('.') >= 0 || text.indexOf(',') >= 0)
            && EXPORTED_INTEGER.matcher(text).matches()
        ? text.replaceAll("(?<=\\d{4})\\.0+$|[.,]", "")
        : text;
  }

  /**
   * Parses the id of a row or a person, which some databases keep as text.
   *
   * @throws IllegalArgumentException if it is empty or rounded
   */
  static String parseKey(String text, String column) {
    checkArgument(!text.isEmpty(), "%s is empty", column);
    if (text.charAt(0) != '0' && Longs.tryParse(text) != null) {
      return text;
    }
    if (R_INTEGER.matcher(text).matches()) {
      return new BigDecimal(text).toPlainString();
    }
    try {
      return NumericText.checkExact(NumericText.removeZeroFraction(text));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(column + ": " + e.getMessage(), e);
    }
  }

  /** Reads a key without which no record can be named, so that an error fails the conversion. */
  static String readKey(Cursor cursor, int index) throws IOException {
    try {
      return parseKey(cursor.getCell(index), cursor.getHeader().get(index));
    } catch (IllegalArgumentException e) {
      throw cursor.createFailure(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns 0, the CDM's "no matching concept", for an empty cell.
   *
   * @throws IllegalArgumentException if the cell is no concept id
   */
  static long readConceptId(Cursor cursor, int index) throws IOException {
    String text = cursor.getCell(index);
    Long id = text.isEmpty() ? Long.valueOf(0) : Longs.tryParse(text);
    if (id == null || id < 0) {
      String column = cursor.getHeader().get(index);
      id = Longs.tryParse("0" + NumericText.normalizeInteger(parseKey(text, column)));
      if (id == null) {
        throw new IllegalArgumentException(column + ": expected a concept id, such as 201826");
      }
    }
    return id;
  }

  /** As {@link #readConceptId}, in a table whose errors fail the command. */
  static long requireConceptId(Cursor cursor, int index) throws IOException {
    try {
      return readConceptId(cursor, index);
    } catch (IllegalArgumentException e) {
      throw cursor.createFailure(String.valueOf(e.getMessage()));
    }
  }
}
