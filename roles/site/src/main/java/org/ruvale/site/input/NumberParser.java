package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary.Column;

/**
 * Parses numbers with a decimal point or comma and optional digit groups. Without a configured
 * separator, {@code 1,234} and {@code 1.234} are rejected where a thousand is a possible value.
 */
public final class NumberParser {
  private static final Notation POINT = new Notation('.', ',');
  private static final Notation COMMA = new Notation(',', '.');

  private final List<Notation> notations;

  public NumberParser(@Nullable String decimalSeparator) {
    notations =
        Stream.of(POINT, COMMA)
            .filter(notation ->
                decimalSeparator == null || decimalSeparator.charAt(0) == notation.separator)
            .toList();
  }

  /**
   * Returns the column's integer encoding of {@code text}, rounded half up to its precision.
   *
   * @throws IllegalArgumentException with the cause, if {@code text} is invalid for the column
   */
  public long parseNumber(Column column, String text) {
    if (isInteger(text)) {
      return ColumnEncoding.encodeValue(column, text);
    }
    List<BigDecimal> readings =
        notations.stream()
            .flatMap(notation -> notation.parseNumber(text).stream())
            .distinct()
            .sorted((left, right) -> left.abs().compareTo(right.abs()))
            .toList();
    checkArgument(
        !readings.isEmpty(),
        "expected a decimal number%s; a missing value is an empty cell",
        notations.size() == 1
            ? " with decimal_separator '" + notations.getFirst().separator + "'"
            : "");
    checkArgument(
        readings.size() == 1 || !isInRange(column, readings.getLast()),
        "the separator could mark decimals or thousands; set decimal_separator");
    return ColumnEncoding.encodeValue(
        column,
        readings
            .getFirst()
            .setScale(ColumnEncoding.getScale(column), RoundingMode.HALF_UP)
            .toString());
  }

  /**
   * Returns the product of 10^{@code scale} and a number such as 12 or 12.5, which has one reading
   * and needs no rounding. Returns -1 for any other text, which {@link #parseNumber} may accept.
   */
  public long findPlainNumber(String text, int scale) {
    int point = notations.getFirst() == POINT ? text.indexOf('.') : -1;
    int fractionLength = point < 0 ? 0 : text.length() - point - 1;
    long integer = NumericText.parseDigits(text, 0, point < 0 ? text.length() : point);
    long fraction = point < 0 ? 0 : NumericText.parseDigits(text, point + 1, text.length());
    // Three digits could be a group of thousands.
    if (integer < 0
        || fraction < 0
        || fractionLength > scale
        || (fractionLength == 3 && notations.size() > 1)
        || text.length() + scale > NumericText.MAX_LONG_DIGITS) {
      return -1;
    }
    return (integer * LongMath.pow(10, fractionLength) + fraction)
        * LongMath.pow(10, scale - fractionLength);
  }

  private static boolean isInteger(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  private static boolean isInRange(Column column, BigDecimal value) {
    return value.compareTo(requireNonNull(column.min())) >= 0
        && value.compareTo(requireNonNull(column.max())) <= 0;
  }

  private static final class Notation {
    private final char separator;
    private final Pattern groupSeparator;
    private final Pattern number;

    Notation(char separator, char groupCharacter) {
      this.separator = separator;
      groupSeparator = Pattern.compile("[" + groupCharacter + "' \u00a0\u202f]");
      number =
          Pattern.compile(
              "[+-]?(?=[%1$c]?\\d)(\\d*|[1-9]\\d{0,2}(%2$s\\d{3})+)([%1$c]\\d*)?([eE][+-]?\\d{1,2})?"
                  .formatted(separator, groupSeparator));
    }

    Optional<BigDecimal> parseNumber(String text) {
      return number.matcher(text).matches()
          ? Optional.of(
              new BigDecimal(groupSeparator.matcher(text).replaceAll("").replace(separator, '.')))
          : Optional.empty();
    }
  }
}
