package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifiers and codes that an export has treated as numbers. */
public final class NumericText {
  static final int MAX_LONG_DIGITS = 18;

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher ZERO = CharMatcher.is('0');
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("-?\\d([.,]\\d+[eE]\\+?|[eE]\\+)\\d+");

  private static final Pattern GROUPED_INTEGER =
      Pattern.compile("[1-9]\\d{0,2}(,\\d{3})*,(?!000)\\d{3}|[1-9]\\d{0,2}(,\\d{3}){2,}");

  private static final int MIN_HEXADECIMAL_ID_LENGTH = 32;
  private static final Pattern HEXADECIMAL_ID =
      Pattern.compile("\\{?(\\p{XDigit}{8}(?:-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12,})}?");

  private NumericText() {}

  /**
   * Rejects a long number that was rounded, as in {@code 1.23457E+11}: different records or
   * patients would silently become one.
   */
  public static String checkExact(String text) {
    checkArgument(
        text.length() < 4
            || Character.isLetter(text.charAt(0))
            || ".,eE".indexOf(text.charAt(text.charAt(0) == '-' ? 2 : 1)) < 0
            || !SCIENTIFIC_NOTATION.matcher(text).matches(),
        "the export has rounded the value to scientific notation; export the column as text");
    return text;
  }

  /**
   * Removes the fraction of an integer that was exported as a float or decimal, as in {@code
   * 6000.0}. {@code 6.000} stays, as it could be six thousand.
   */
  public static String removeZeroFraction(String text) {
    int length = measureInteger(text);
    return length <= 3 && text.length() == length + 4 ? text : text.substring(0, length);
  }

  /** Returns one text for all spellings of an integer, and any other text unchanged. */
  public static String normalizeInteger(String text) {
    String integer =
        text.indexOf(',') > 0 && GROUPED_INTEGER.matcher(text).matches()
            ? DIGITS.retainFrom(text)
            : text.substring(0, measureInteger(text));
    return integer.startsWith("0") && DIGITS.matchesAllOf(integer)
        ? ZERO.trimLeadingFrom(integer)
        : integer;
  }

  /**
   * Returns a GUID or a hash of at least 128 bits in lower case and without braces. Exports differ
   * in both: SQL Server writes upper case, and a Parquet UUID is read in lower case.
   */
  public static Optional<String> normalizeHexadecimalId(String text) {
    if (text.length() < MIN_HEXADECIMAL_ID_LENGTH || DIGITS.matchesAllOf(text)) {
      return Optional.empty();
    }
    Matcher matcher = HEXADECIMAL_ID.matcher(text);
    return matcher.matches() ? Optional.of(Ascii.toLowerCase(matcher.group(1))) : Optional.empty();
  }

  /** Returns the value of 1 to 18 digits, or -1 for any other range of {@code text}. */
  static long parseDigits(String text, int start, int end) {
    if (start >= end || end - start > MAX_LONG_DIGITS) {
      return -1;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      char character = text.charAt(index);
      if (character < '0' || character > '9') {
        return -1;
      }
      value = 10 * value + (character - '0');
    }
    return value;
  }

  /** Returns the length of the digits before a fraction of zeros, or else that of {@code text}. */
  private static int measureInteger(String text) {
    int separator = text.length() - 1;
    while (separator > 0 && text.charAt(separator) == '0') {
      separator--;
    }
    return separator > 0
            && separator < text.length() - 1
            && (text.charAt(separator) == '.' || text.charAt(separator) == ',')
            && DIGITS.matchesAllOf(text.substring(0, separator))
        ? separator
        : text.length();
  }
}
