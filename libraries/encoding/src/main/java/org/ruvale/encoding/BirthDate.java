package org.ruvale.encoding;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Month;
import java.time.Year;
import java.util.List;

/** The parts of a birth date, each 0 when unknown. They need not form a calendar date. */
record BirthDate(int year, int month, int day) {
  static final BirthDate MISSING = new BirthDate(0, 0, 0);

  /** Hardly any patient was born before this year. */
  static final int MIN_LIVING_YEAR = 1915;

  private static final IntSet PLACEHOLDERS =
      IntSet.of(
          1_01_01,
          1111_11_11,
          1753_01_01,
          1800_01_01,
          1858_11_17,
          1899_12_30,
          1899_12_31,
          1900_01_01,
          1901_01_01,
          1970_01_01,
          2000_01_01);

  /** Reads year-first dates, whole or partial, and year-last dates in either order of the rest. */
  static BirthDate parse(String text) {
    if (isIsoDate(text)) {
      return new BirthDate(
          100 * parseTwoDigits(text, 0) + parseTwoDigits(text, 2),
          parseTwoDigits(text, 5),
          parseTwoDigits(text, 8));
    }
    List<String> parts = new Words(text).toList();
    if (parts.isEmpty()) {
      return MISSING;
    }
    String first = parts.getFirst();
    if (first.length() == 8 && isYearLast(first)) {
      return parseYearLast(
          List.of(first.substring(0, 2), first.substring(2, 4), first.substring(4)));
    } else if (first.length() == 8) {
      parts = List.of(first.substring(0, 4), first.substring(4, 6), first.substring(6));
    } else if (first.length() == 6 && parts.size() == 1) {
      parts = List.of(first.substring(0, 4), first.substring(4));
    } else if (first.length() <= 2
        && (parts.getLast().length() == 4 || (parts.size() == 3 && parsePart(parts, 0, 2) <= 31))) {
      return parseYearLast(parts);
    }
    return new BirthDate(parseYear(parts), parsePart(parts, 1, 2), parsePart(parts, 2, 2));
  }

  /** A site stores nearly all dates in this form. */
  private static boolean isIsoDate(String text) {
    boolean matches = text.length() == 10;
    for (int index = 0; matches && index < text.length(); index++) {
      char character = text.charAt(index);
      matches =
          (index == 4 || index == 7) ? character == '-' : (character >= '0' && character <= '9');
    }
    return matches;
  }

  private static int parseTwoDigits(String text, int offset) {
    return 10 * (text.charAt(offset) - '0') + (text.charAt(offset + 1) - '0');
  }

  /** Eight digits with the year first cannot have a century as their month. */
  private static boolean isYearLast(String digits) {
    return digits.startsWith("19", 4) || digits.startsWith("20", 4);
  }

  private static BirthDate parseYearLast(List<String> parts) {
    List<String> reversed = parts.reversed();
    int month = parsePart(reversed, 1, 2);
    int day = parsePart(reversed, 2, 2);
    return month > 12 && day != 0
        ? new BirthDate(parseYear(reversed), day, month)
        : new BirthDate(parseYear(reversed), month, day);
  }

  /** Any century will do for two digits, since comparisons ignore it. */
  private static int parseYear(List<String> parts) {
    return parsePart(parts, 0, 4)
        + (parts.size() == 3 && parts.getFirst().length() == 2 && parsePart(parts, 1, 2) != 0
            ? 2000
            : 0);
  }

  private static int parsePart(List<String> parts, int index, int maxDigits) {
    String part = index < parts.size() ? parts.get(index) : "";
    int value = 0;
    for (int position = 0; position < Math.min(part.length(), maxDigits); position++) {
      int digit = Character.digit(part.charAt(position), 10);
      if (digit < 0) {
        return 0;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  boolean isPlaceholder() {
    boolean isLastDate = year >= 2099 && getMonthDay() == 1231;
    return year == 9999 || isLastDate || PLACEHOLDERS.contains(toNumber());
  }

  /**
   * Returns whether this is a date such as 1850-01-01 or 1911-11-11: too early, and easy to type.
   */
  boolean isEarlyPattern() {
    return isComplete()
        && year < MIN_LIVING_YEAR
        && (getMonthDay() == 101
            || (month == day && day == year % 100)
            || (year < 1900 && (getMonthDay() == 1231 || (month == day && day == year % 10))));
  }

  int getMonthDay() {
    return month * 100 + day;
  }

  boolean isComplete() {
    return year != 0 && month != 0 && day != 0;
  }

  boolean isValid() {
    return isComplete() && month <= 12 && day <= Month.of(month).length(Year.isLeap(year));
  }

  BirthDate dropMonthDay() {
    return new BirthDate(year, 0, 0);
  }

  /** Returns month and day in either order, or 0 if one is unknown. */
  int getUnorderedMonthDay() {
    return month == 0 || day == 0 ? 0 : Math.min(month, day) * 100 + Math.max(month, day);
  }

  /** Returns {@link #getUnorderedMonthDay}, or 0 if neither order is possible: it has a typo. */
  int getPossibleMonthDay() {
    return Math.min(month, day) > 12 || Math.max(month, day) > 31 ? 0 : getUnorderedMonthDay();
  }

  /** Returns a number that is equal for dates with month and day swapped, or 0 without a year. */
  int getBlockingValue() {
    return combineYearWithMonthDay(getUnorderedMonthDay());
  }

  int combineYearWithMonthDay(int monthDay) {
    return year == 0 ? 0 : getShortYear() * 10_000 + monthDay;
  }

  /** Registries enter 1 January when they know only the year. */
  boolean isFirstOfJanuary() {
    return getMonthDay() == 101;
  }

  /** Returns a number for the year and one further part, or 0 if either is unknown. */
  int combineWithYear(int part) {
    return year == 0 || part == 0 ? 0 : getShortYear() * 100 + part;
  }

  /** Returns 100 to 199, or 0 if unknown. The century is often wrong and says almost nothing. */
  int getShortYear() {
    return year == 0 ? 0 : 100 + year % 100;
  }

  int toNumber() {
    return year * 10_000 + month * 100 + day;
  }
}
