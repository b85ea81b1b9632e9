package org.ruvale.site.ingest;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.input.CodeListParser;
import org.ruvale.site.input.DateParser;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.NullMarkers;
import org.ruvale.site.input.NumberParser;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.input.RowSource.CellType;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.standby.CodeLimits;

/**
 * Parses the cells of one batch, and throws {@link IllegalArgumentException} with the cause for an
 * invalid one. It remembers values, as most cells repeat. Thread-safe.
 */
final class CellParser {
  private static final int MAX_CACHED_CELLS = 1 << 16;

  /** No digit from 1 to 8, as in "unknown" or "9999-99-99", or a year with or without a month. */
  private static final Pattern UNKNOWN_OR_PARTIAL_DATE =
      Pattern.compile(
          "[^1-8]*|(\\D*|0?0\\D0?0\\D|(0?0\\D)?\\d\\d?\\D)(1[5-9]|20)\\d\\d"
              + "|(1[5-9]|20)\\d\\d(\\D0?\\d|\\D?(0\\d|1[0-2]|99))?(\\D?(00|99)|\\D*)"
              + "|(1[5-9]|20)\\d\\d\\D?00\\D?\\d\\d");

  /** Of the dates that do not exist, those that no other order of day and month explains. */
  private static final Pattern MISTYPED_DATE =
      Pattern.compile("(1[5-9]|20)\\d\\d-(?!(1[3-9]|2\\d|3[01])-(0[1-9]|1[0-2]))\\d\\d-\\d\\d");

  private static final Set<String> UNKNOWN_SEXES =
      Set.of("u", "un", "unk", "unknown", "x", "?", "0", "9", "not stated");

  private static final Pattern BIRTH_YEAR = Pattern.compile("(18|19|20)\\d\\d");
  private static final Set<String> UNKNOWN_YEARS = Set.of("0", "0000", "9999");

  private static final NumberParser TYPED_NUMBERS = new NumberParser(".");

  /** Null markers that are also names, unless they have the letter case of a data frame. */
  private static final Pattern POSSIBLE_NAME = Pattern.compile("(?!Na[NT]$)[A-Za-z]+");

  private static final Splitter STORED_CODES = Splitter.on(RowGroup.CODE_SEPARATOR);
  private static final CharMatcher LOWER_CASE = CharMatcher.inRange('a', 'z');

  private final StandbyLayout standbyLayout;
  private final Set<String> columnsWithLowerCase = new ConcurrentSkipListSet<>();
  private final DateParser dates;
  private final DateParser typedDates;
  private final NumberParser numbers;
  private final Map<String, Map<String, Long>> valueCaches = new ConcurrentHashMap<>();
  private final Map<String, Map<String, String>> codeCaches = new ConcurrentHashMap<>();
  private final Map<String, BirthDate> birthDates = new ConcurrentHashMap<>();

  /**
   * A birth date cell.
   *
   * @param text in ISO 8601 if it could be converted, and otherwise as it was typed
   * @param date null if the text is not a complete, existing date
   * @param failure why the text gives no date; null for a date, also a partial or mistyped one, and
   *     for "unknown"
   */
  record BirthDate(String text, @Nullable LocalDate date, @Nullable String failure) {}

  CellParser(InputFormat format, StandbyLayout standbyLayout) {
    this.standbyLayout = standbyLayout;
    dates = new DateParser(format.dateFormat(), format.timeZone());
    typedDates = new DateParser(null, format.timeZone());
    numbers = new NumberParser(format.decimalSeparator());
  }

  static boolean parseDeleted(String text) {
    return !NullMarkers.isNull(text)
        && switch (Ascii.toLowerCase(NumericText.removeZeroFraction(text))) {
          case "true", "t", "yes", "y", "1" -> true;
          case "false", "f", "no", "n", "0" -> false;
          default -> throw new IllegalArgumentException("expected true, false or an empty cell");
        };
  }

  /** Returns an empty text for a null marker, on which unrelated persons would agree. */
  static String parseIdentifier(String column, String text) {
    if (NullMarkers.isNull(text)
        && !(Identities.NAMES.contains(column) && POSSIBLE_NAME.matcher(text).matches())) {
      return "";
    }
    return NumericText.checkExact(NumericText.removeZeroFraction(text));
  }

  /** Returns the four digits of a {@code birth_year}, or an empty text if it is unknown. */
  static String parseBirthYear(String text) {
    String year = NumericText.removeZeroFraction(text);
    if (NullMarkers.isNull(year) || UNKNOWN_YEARS.contains(year)) {
      return "";
    }
    checkArgument(
        BIRTH_YEAR.matcher(year).matches(), "expected a year of four digits, such as 1950");
    return year;
  }

  /** Returns whether a {@code sex} without a value says that the sex is unknown. */
  static boolean isUnknownSex(String text) {
    return NullMarkers.isNull(text) || UNKNOWN_SEXES.contains(Ascii.toLowerCase(text));
  }

  /** Returns the parser of a date, category or number column. An unknown {@code sex} is null. */
  Function<String, Long> createValueParser(Column column, CellType type) {
    Map<String, Long> cache =
        valueCaches.computeIfAbsent(column.name(), _ -> new ConcurrentHashMap<>());
    Function<String, Long> compute = text -> computeValue(column, text, type);
    Interval range = ColumnEncoding.getRange(column);
    int scale = column.kind() == Kind.NUMBER ? ColumnEncoding.getScale(column) : 0;
    return text -> {
      if (text.isEmpty()) {
        return RowGroup.NULL;
      }
      long value = findPlainValue(column.kind(), text, type, scale);
      return value != RowGroup.NULL && value >= range.min() && value <= range.max()
          ? value
          : getCached(cache, text, compute);
    };
  }

  /** Returns the function from a cell to its stored codes, in their order. */
  Function<String, String> createCodesParser(Column column, CellType type) {
    Map<String, String> cache =
        codeCaches.computeIfAbsent(column.name(), _ -> new ConcurrentHashMap<>());
    Function<String, String> compute = text -> computeCodes(column, text, type);
    Optional<StandbyLayout.Placement> limits = standbyLayout.findColumn(column.name());
    return text -> {
      String codes = text.isEmpty() ? text : parseEntries(text, cache, compute);
      if (limits.isPresent() && !codes.isEmpty()) {
        int slot = 0;
        for (String code : STORED_CODES.split(codes)) {
          CodeLimits.checkCode(limits.get().column(), slot++, code);
        }
      }
      return codes;
    };
  }

  /** Caches the entries of a list apart, since their combinations rarely repeat. */
  private static String parseEntries(
      String text, Map<String, String> cache, Function<String, String> compute) {
    if (text.indexOf('|') < 0 && text.indexOf(';') < 0) {
      return getCached(cache, text, compute);
    }
    var codes = new StringBuilder(text.length());
    for (int start = 0, end = 0; end < text.length(); start = ++end) {
      while (end < text.length() && text.charAt(end) != '|' && text.charAt(end) != ';') {
        end++;
      }
      String entryCodes;
      try {
        entryCodes = getCached(cache, text.substring(start, end), compute);
      } catch (IllegalArgumentException e) {
        entryCodes = "";
      }
      // Whether a missing entry is valid depends on its position.
      if (entryCodes.isEmpty()) {
        return getCached(cache, text, compute);
      }
      (start == 0 ? codes : codes.append(RowGroup.CODE_SEPARATOR)).append(entryCodes);
    }
    return codes.toString();
  }

  /** Parses the usual forms, for less than the cache misses of a lookup. Others give null. */
  private long findPlainValue(Kind kind, String text, CellType type, int scale) {
    if (kind == Kind.DATE) {
      LocalDate date = getDateParser(type).findPlainDate(text);
      return date == null ? RowGroup.NULL : date.toEpochDay();
    }
    long number = kind == Kind.NUMBER ? getNumberParser(type).findPlainNumber(text, scale) : -1;
    return number < 0 ? RowGroup.NULL : number;
  }

  private NumberParser getNumberParser(CellType type) {
    return type == CellType.FRACTIONAL ? TYPED_NUMBERS : numbers;
  }

  /** Returns the receipt's notes on the cells so far. */
  List<String> listNotes() {
    return columnsWithLowerCase.stream()
        .map(column ->
            column
                + " has codes with lower-case letters, and no declared system. has_code ignores letter"
                + " case there, and has_exact_code does not; for Read codes, declare the system")
        .toList();
  }

  /** Never fails: a defective birth date is still linkage evidence. */
  BirthDate parseBirthDate(String text, CellType type) {
    LocalDate date = getDateParser(type).findIsoDate(text);
    return date != null
        ? new BirthDate(text, date, null)
        : getCached(birthDates, text, _ -> computeBirthDate(text, type));
  }

  private long computeValue(Column column, String text, CellType type) {
    if (column.name().equals("sex")) {
      return switch (Ascii.toLowerCase(text)) {
        case "f", "female" -> ColumnEncoding.encodeValue(column, "female");
        case "m", "male" -> ColumnEncoding.encodeValue(column, "male");
        case "other" -> ColumnEncoding.encodeValue(column, "other");
        default -> RowGroup.NULL;
      };
    }
    List<String> levels = requireNonNullElse(column.levels(), List.of());
    if (NullMarkers.isNull(text) && levels.stream().noneMatch(text::equalsIgnoreCase)) {
      return RowGroup.NULL;
    }
    return switch (column.kind()) {
      case NUMBER -> getNumberParser(type).parseNumber(column, text);
      case DATE -> ColumnEncoding.encodeValue(column, convertDate(text, type));
      default ->
          ColumnEncoding.encodeValue(
              column, levels.contains(text) ? text : NumericText.removeZeroFraction(text));
    };
  }

  private String convertDate(String text, CellType type) {
    String date = getDateParser(type).convertToIso(text, false);
    checkArgument(
        type != CellType.MIDNIGHT_TIMESTAMP || text.startsWith(date),
        "the column's INT96 timestamps are all at midnight UTC, so they may be dates, which"
            + " time_zone would move back a day; export them as dates or as zoned timestamps");
    return date;
  }

  private DateParser getDateParser(CellType type) {
    return type == CellType.TEMPORAL || type == CellType.MIDNIGHT_TIMESTAMP ? typedDates : dates;
  }

  private String computeCodes(Column column, String text, CellType type) {
    CodeSystem system = column.getCodeSystem();
    List<String> codes = CodeListParser.parseCell(text, system, type == CellType.FRACTIONAL);
    if (column.name().equals("diagnoses") && !codes.isEmpty()) {
      CodeListParser.checkPrincipalEntry(text);
    }
    if (system.isUnknown() && codes.stream().anyMatch(LOWER_CASE::matchesAnyOf)) {
      columnsWithLowerCase.add(column.name());
    }
    return String.join(String.valueOf(RowGroup.CODE_SEPARATOR), codes);
  }

  private BirthDate computeBirthDate(String text, CellType type) {
    String iso = text;
    String failure;
    try {
      iso = getDateParser(type).convertToIso(text, true);
      return new BirthDate(iso, LocalDate.parse(iso), null);
    } catch (IllegalArgumentException e) {
      failure = e.getMessage();
    } catch (DateTimeException e) {
      if (MISTYPED_DATE.matcher(iso).matches()) {
        return new BirthDate(iso, null, null);
      }
      failure = "the date does not exist; if the day comes before the month, set date_format";
    }
    return new BirthDate(
        iso, null, UNKNOWN_OR_PARTIAL_DATE.matcher(iso).matches() ? null : failure);
  }

  private static <T> T getCached(Map<String, T> cache, String text, Function<String, T> compute) {
    T value = cache.get(text);
    if (value == null) {
      value = compute.apply(text);
      if (cache.size() < MAX_CACHED_CELLS) {
        cache.put(text, value);
      }
    }
    return value;
  }
}
