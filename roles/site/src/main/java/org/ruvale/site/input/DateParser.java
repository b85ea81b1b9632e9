package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites dates as ISO 8601. It never guesses the order of day and month, or a century. */
public final class DateParser {
  private static final String ISO_SAMPLE = "2001-02-03";
  private static final int SECONDS_END = "2001-02-03T04:05:06".length();
  private static final List<DateTimeFormatter> UNAMBIGUOUS_FORMATS =
      Stream.of(
              "uuuu-M-d",
              "uuuu/M/d",
              "uuuu.M.d",
              "uuuuMMdd",
              "uuuuMMddHHmmss",
              "uuuuMMddHHmm",
              "d[ ][-][MMMM][MMM][ ][-]uuuu",
              "[MMMM][MMM] d[,] uuuu")
          .map(DateParser::createFormatter)
          .toList();
  private static final Pattern TIME_OF_DAY =
      Pattern.compile(
          "([T :-](?<hour>\\d{1,2})[:.](?<minute>\\d\\d)([:.](?<second>\\d\\d)([.,:]\\d+)?)?"
              + "( ?(?<half>[AP])M)?"
              + "( ?((?<utc>Z|UTC|GMT)|(?<offset>[+-]\\d\\d(:?\\d\\d)?)|[A-Z]{2,4}T))?)?",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern UTC_SUFFIX =
      Pattern.compile("(?i)((?<![a-z])(Z|UTC|GMT)|\\+00(:?00)?)$");
  private static final List<ChronoField> HOUR_FIELDS =
      List.of(
          ChronoField.HOUR_OF_DAY,
          ChronoField.CLOCK_HOUR_OF_DAY,
          ChronoField.HOUR_OF_AMPM,
          ChronoField.CLOCK_HOUR_OF_AMPM);
  private static final Pattern DAY_AND_MONTH_FIRST =
      Pattern.compile("(\\d{1,2}[./-]\\d{1,2}[./-]\\d{4}|\\d{3,4}(19|20)\\d\\d)( .*)?");
  private static final Pattern SPREADSHEET_DAY_NUMBER = Pattern.compile("[1-4]\\d{4}([.,]\\d+)?");
  private static final Pattern TWO_DIGIT_YEAR =
      Pattern.compile("\\d{1,2}[ ./-](\\d{1,2}|\\p{L}{3,9})[ ./-]\\d\\d( .*)?");

  private final List<DateTimeFormatter> formats;
  private final @Nullable String pattern;
  private final @Nullable ZoneId timeZone;

  /** False under a pattern such as {@code yyyy-dd-MM}. */
  private final boolean readsIsoOrder;

  /** Accepts the site's date format, if it has one, and the unambiguous formats. */
  public DateParser(@Nullable String pattern, @Nullable String timeZone) {
    this.pattern = pattern;
    this.timeZone = timeZone == null ? null : ZoneId.of(timeZone);
    formats =
        Stream.concat(
                // A single letter also accepts the days and months that spreadsheets do not pad.
                Stream.ofNullable(pattern)
                    .flatMap(text -> Stream.of(text, text.replaceAll("\\b([dM])\\1\\b", "$1")))
                    .map(DateParser::createFormatter),
                UNAMBIGUOUS_FORMATS.stream())
            .toList();
    readsIsoOrder = convertToIso(ISO_SAMPLE, false).equals(ISO_SAMPLE);
  }

  /**
   * Returns the date of a text that {@link #convertToIso} would return unchanged, if that date
   * exists. Otherwise returns null.
   */
  public @Nullable LocalDate findIsoDate(String text) {
    if (!readsIsoOrder
        || text.length() != ISO_SAMPLE.length()
        || text.charAt(4) != '-'
        || text.charAt(7) != '-') {
      return null;
    }
    int year = (int) NumericText.parseDigits(text, 0, 4);
    int month = (int) NumericText.parseDigits(text, 5, 7);
    int day = (int) NumericText.parseDigits(text, 8, 10);
    return year >= 0
            && month >= 1
            && month <= 12
            && day >= 1
            && day <= Month.of(month).length(Year.isLeap(year))
        ? LocalDate.of(year, month, day)
        : null;
  }

  /**
   * As {@link #findIsoDate} for a clinical column, and also for the timestamps of FHIR: {@code
   * 2025-01-31T23:59:59}, an optional fraction, and an offset. Returns null for any other text.
   */
  public @Nullable LocalDate findPlainDate(String text) {
    if (text.length() <= SECONDS_END) {
      return findIsoDate(text);
    }
    boolean isUtc = text.endsWith("Z");
    int offsetStart = text.length() - (isUtc ? 1 : "+01:00".length());
    LocalDate date = findIsoDate(text.substring(0, ISO_SAMPLE.length()));
    int minuteOfDay = parseMinutes(text, ISO_SAMPLE.length() + 1);
    long second = NumericText.parseDigits(text, SECONDS_END - 2, SECONDS_END);
    int offsetMinutes = isUtc ? 0 : parseMinutes(text, offsetStart + 1);
    boolean isPlain =
        text.charAt(ISO_SAMPLE.length()) == 'T'
            && minuteOfDay >= 0
            && text.charAt(SECONDS_END - 3) == ':'
            && second >= 0
            && second < 60
            && (offsetStart == SECONDS_END
                || (text.charAt(SECONDS_END) == '.'
                    && NumericText.parseDigits(text, SECONDS_END + 1, offsetStart) >= 0))
            && "Z+-".indexOf(text.charAt(offsetStart)) >= (isUtc ? 0 : 1)
            && offsetMinutes >= 0
            && offsetMinutes <= ZoneOffset.MAX.getTotalSeconds() / 60;
    if (date == null || !isPlain || pattern != null) {
      return null;
    }
    if (timeZone == null) {
      return offsetMinutes == 0 ? null : date;
    }
    long utcMinute =
        minuteOfDay + (text.charAt(offsetStart) == '-' ? 1 : -1) * (long) offsetMinutes;
    return LocalDate.ofInstant(
        Instant.ofEpochSecond((date.toEpochDay() * 24 * 60 + utcMinute) * 60 + second), timeZone);
  }

  /** Returns the minutes of {@code HH:mm} at {@code start}, or -1. */
  private static int parseMinutes(String text, int start) {
    int hours = (int) NumericText.parseDigits(text, start, start + 2);
    int minutes = (int) NumericText.parseDigits(text, start + 3, start + 5);
    return hours >= 0 && hours < 24 && text.charAt(start + 2) == ':' && minutes >= 0 && minutes < 60
        ? 60 * hours + minutes
        : -1;
  }

  static void checkPattern(String pattern) {
    checkArgument(
        pattern.matches(".*(yyyy|uuuu).*") && pattern.contains("M") && pattern.contains("d"),
        "date_format '%s' needs d, M and yyyy, as in dd/MM/yyyy; two-digit years are ambiguous",
        pattern);
    var _ = createFormatter(pattern);
  }

  /**
   * Returns {@code yyyy-MM-dd} without checking that the date exists. A time is dropped.
   *
   * @param isCalendarDate whether the column has no time of day, so that midnight UTC only pads it
   * @throws IllegalArgumentException with the cause, if {@code text} has no or several readings
   */
  public String convertToIso(String text, boolean isCalendarDate) {
    for (DateTimeFormatter format : formats) {
      ParsePosition position = new ParsePosition(0);
      TemporalAccessor fields = format.parseUnresolved(text, position);
      if (fields == null
          || !fields.isSupported(MONTH_OF_YEAR)
          || !fields.isSupported(DAY_OF_MONTH)) {
        continue;
      }
      long year = fields.getLong(fields.isSupported(YEAR) ? YEAR : YEAR_OF_ERA);
      long month = fields.getLong(MONTH_OF_YEAR);
      Matcher time = TIME_OF_DAY.matcher(text).region(position.getIndex(), text.length());
      // Skips a date such as 03141950, which the pattern uuuuMMdd parses with the month 19.
      if (time.matches() && !(month > 12 && DAY_AND_MONTH_FIRST.matcher(text).matches())) {
        String date =
            padNumber(year, 4)
                + "-"
                + padNumber(month, 2)
                + "-"
                + padNumber(fields.getLong(DAY_OF_MONTH), 2);
        try {
          Optional<OffsetTime> timeOfDay =
              time.group("hour") != null ? readTime(time) : readFormattedTime(text, format, fields);
          return timeOfDay
              .map(value -> convertToLocalDate(date, value, isCalendarDate))
              .orElse(date);
        } catch (DateTimeException e) {
          throw new IllegalArgumentException("expected a timestamp that exists");
        }
      }
    }
    throw new IllegalArgumentException(describeFailure(text));
  }

  /** Returns the time that follows the date, unless it has no offset. */
  private static Optional<OffsetTime> readTime(Matcher time) {
    if (time.group("utc") == null && time.group("offset") == null) {
      return Optional.empty();
    }
    int hour = Integer.parseInt(time.group("hour"));
    if (time.group("half") != null) {
      hour = hour % 12 + (time.group("half").equalsIgnoreCase("P") ? 12 : 0);
    }
    return Optional.of(
        LocalTime.of(
                hour,
                Integer.parseInt(time.group("minute")),
                Integer.parseInt(requireNonNullElse(time.group("second"), "0")))
            .atOffset(ZoneOffset.of(requireNonNullElse(time.group("offset"), "Z"))));
  }

  /** Returns the time that {@code format} has parsed, unless it has no offset. */
  private static Optional<OffsetTime> readFormattedTime(
      String text, DateTimeFormatter format, TemporalAccessor fields) {
    if (HOUR_FIELDS.stream().noneMatch(fields::isSupported)) {
      return Optional.empty();
    }
    // The suffix is in the text whether the pattern has a zone or a literal for it.
    ZoneOffset offset =
        UTC_SUFFIX.matcher(text).find() ? ZoneOffset.UTC : fields.query(TemporalQueries.offset());
    ZoneId zone = fields.query(TemporalQueries.zoneId());
    if (zone != null && zone.normalized() instanceof ZoneOffset fixedOffset) {
      offset = fixedOffset;
    }
    return Optional.ofNullable(offset).map(known -> LocalTime.parse(text, format).atOffset(known));
  }

  /**
   * Without {@code time_zone}, a timestamp is local time, unless its offset is zero: databases and
   * data frames export every instant in UTC, where a local midnight falls on another date.
   */
  private String convertToLocalDate(String date, OffsetTime time, boolean isCalendarDate) {
    boolean isMidnight = time.toLocalTime().withNano(0).equals(LocalTime.MIDNIGHT);
    if (timeZone == null) {
      checkArgument(
          isMidnight || !time.getOffset().equals(ZoneOffset.UTC),
          "the date of a UTC timestamp depends on the time zone; set time_zone, such as"
              + " Europe/Berlin");
      return date;
    }
    return isMidnight && isCalendarDate
        ? date
        : LocalDate.parse(date).atTime(time).atZoneSameInstant(timeZone).toLocalDate().toString();
  }

  private String describeFailure(String text) {
    if (SPREADSHEET_DAY_NUMBER.matcher(text).matches()) {
      return "the value is a spreadsheet's day number; format the column as an ISO 8601 date";
    }
    if (TWO_DIGIT_YEAR.matcher(text).matches()) {
      return "the century of a two-digit year is ambiguous; export the year with four digits";
    }
    if (pattern != null) {
      return "expected a date in the configured date_format " + pattern + " or in ISO 8601";
    }
    return DAY_AND_MONTH_FIRST.matcher(text).matches()
        ? "the order of day and month is ambiguous; set date_format, such as dd/MM/yyyy or MMddyyyy"
        : "expected an ISO 8601 date such as 2025-01-31, or set date_format";
  }

  private static String padNumber(long value, int digitCount) {
    return Strings.padStart(Long.toString(value), digitCount, '0');
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .toFormatter(Locale.ENGLISH);
  }
}
