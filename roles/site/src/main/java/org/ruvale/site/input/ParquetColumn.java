package org.ruvale.site.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.sql.Array;
import java.sql.Blob;
import java.sql.SQLException;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.RowSource.CellType;

/**
 * Converts the values of one Parquet type to cells. The result depends neither on how the type
 * prints nor on the time zone of this process.
 *
 * @param isList whether each value is a list of {@code kind}
 */
record ParquetColumn(Kind kind, boolean isList) {
  private static final double MAX_EXACT_DOUBLE = 0x1p53;
  private static final double MAX_EXACT_FLOAT = 0x1p24;
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  enum Kind {
    /** Text, integers and booleans, whose text is exact. */
    EXACT,
    /** A date or a local timestamp. */
    LOCAL_TIME,
    FRACTIONAL,
    /** Text that the writer did not annotate as such. */
    BINARY,
    /** A timestamp in UTC. */
    INSTANT,
    NANOSECOND_INSTANT,
    UNSUPPORTED
  }

  /**
   * Classifies a DuckDB type.
   *
   * @param isLegacyInstant whether the column has INT96 timestamps or only a converted type of
   *     timestamp, which both are in UTC
   */
  static ParquetColumn fromType(String type, boolean isLegacyInstant) {
    boolean isList = type.endsWith("[]");
    String element = isList ? type.substring(0, type.length() - 2) : type;
    Kind kind;
    if (element.equals("TIMESTAMPTZ_NS")) {
      kind = isList ? Kind.UNSUPPORTED : Kind.NANOSECOND_INSTANT;
    } else if (element.matches(
        isLegacyInstant ? "TIMESTAMP.*" : "TIMESTAMP(TZ\\w*|\\w* WITH TIME ZONE)")) {
      kind = isList ? Kind.UNSUPPORTED : Kind.INSTANT;
    } else if (element.matches("FLOAT|DOUBLE|DECIMAL\\([\\d, ]+\\)")) {
      kind = Kind.FRACTIONAL;
    } else if (element.matches("DATE|TIMESTAMP\\w*")) {
      kind = Kind.LOCAL_TIME;
    } else if (element.equals("BLOB")) {
      kind = Kind.BINARY;
    } else {
      String exactTypes = "VARCHAR|JSON|UUID|BOOLEAN|\\w*INT(EGER)?|\"?NULL\"?";
      kind = element.matches(exactTypes) ? Kind.EXACT : Kind.UNSUPPORTED;
    }
    return new ParquetColumn(kind, isList);
  }

  CellType getCellType() {
    return switch (kind) {
      case FRACTIONAL -> CellType.FRACTIONAL;
      case LOCAL_TIME, INSTANT, NANOSECOND_INSTANT -> CellType.TEMPORAL;
      case UNSUPPORTED -> CellType.UNSUPPORTED;
      default -> CellType.TEXT;
    };
  }

  /** Returns the SQL expression whose values {@link #formatCell} takes. */
  String formatSelection(String column) {
    return switch (kind) {
      case EXACT, LOCAL_TIME -> column + (isList ? "::VARCHAR[]" : "::VARCHAR");
      case FRACTIONAL, BINARY -> column;
      case INSTANT -> "make_timestamp(epoch_us(%s))::VARCHAR || 'Z'".formatted(column);
      case NANOSECOND_INSTANT ->
          "make_timestamp_ns(epoch_ns(%s))::VARCHAR || 'Z'".formatted(column);
      case UNSUPPORTED -> "NULL";
    };
  }

  static String formatCell(@Nullable Object value, Charset charset) throws SQLException {
    return switch (value) {
      case null -> "";
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case Double number -> formatFloat(number, MAX_EXACT_DOUBLE);
      case Float number -> formatFloat(number, MAX_EXACT_FLOAT);
      case Blob bytes ->
          bytes.length() == 0 ? "" : decodeText(bytes.getBytes(1, (int) bytes.length()), charset);
      case Array list -> {
        StringJoiner elements = new StringJoiner("|");
        for (Object element : (Object[]) list.getArray()) {
          elements.add(formatCell(element, charset));
        }
        yield elements.toString();
      }
      default -> value.toString();
    };
  }

  /** Parquet writers use UTF-8 even at a site whose CSV files have another {@code charset}. */
  private static String decodeText(byte[] bytes, Charset charset) {
    return new String(bytes, Utf8.isWellFormed(bytes) ? UTF_8 : charset)
        .replace(REPLACEMENT_CHARACTER, CsvSource.UNDECODABLE);
  }

  /**
   * Data frames store a missing number as NaN. A number whose last digits the type has lost is
   * written in scientific notation, which no identifier may have.
   */
  private static String formatFloat(Number number, double maxExactInteger) {
    double value = number.doubleValue();
    if (Double.isNaN(value)) {
      return "";
    }
    return Math.abs(value) < maxExactInteger
        ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
        : String.format(Locale.ROOT, "%.16E", value);
  }
}
