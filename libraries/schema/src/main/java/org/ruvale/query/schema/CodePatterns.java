package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reads the patterns of {@code has_code} in the notations of published code lists. A notation with
 * two readings is refused. The meaning of X depends on the column: in diagnoses it is a wildcard
 * (I50.x) or a filler (I10X), and elsewhere it is part of the code (L01X, 5-820.x).
 */
public final class CodePatterns {
  private static final CharMatcher DASH =
      CharMatcher.inRange('\u2010', '\u2015').or(CharMatcher.is('\u2212'));

  /** I50*, I50.% and the German I50.-, also at the start of a range. */
  private static final Pattern WILDCARD = Pattern.compile("(?:[*%]+|(?<=\\.)-+?|-)(?=\\s*-|$)");

  /** The chapter of an OPS procedure code, as in 5-820.00; it is no range. */
  private static final Pattern OPS_CHAPTER = Pattern.compile("(?<![\\w.])(\\d)-(?=\\d\\w)");

  private static final Pattern TRAILING_X = Pattern.compile("(?:(?<=\\d)|\\.)[.xX]*[xX]\\.*$");

  /**
   * An x as a wildcard: lower case beside capitals, as in E11.x9, after the dot, as in 410.x1, or
   * at the end, as in 5-82x.
   */
  private static final Pattern AMBIGUOUS_X =
      Pattern.compile(".*[A-Z].*x.*|\\d[\\d-]*\\.[xX].*|.*\\.[xX]+|\\d+x+");

  /** A numeric range whose start has a chapter or a dot, and whose end has none, as in 5-55-56. */
  private static final Pattern UNPUNCTUATED_END = Pattern.compile("\\d+[-.][\\d.]+\\s*-\\s*\\d+");

  /** A range that ends in an ICD-10 category, as in I509-J12, in a column of any name. */
  private static final Pattern RANGE_TO_CATEGORY = Pattern.compile("[A-Z]\\d{3}-[A-Z]\\d{2}");

  private static final int DIAGNOSIS_CATEGORY_LENGTH = 3;

  private static final String ONE_CODE_OR_RANGE =
      "'%s' can be one code or a range; write the code as '%s', or write both ends in full, with"
          + " the same format and length";

  private CodePatterns() {}

  /**
   * Parses a prefix or a range of prefixes.
   *
   * @throws IllegalArgumentException if the pattern is malformed or ambiguous
   */
  public static CodeRange parsePattern(String pattern, String column) {
    CodeRange range = parseNotation(pattern, column, true);
    if (isDiagnosis(column)) {
      checkUnmarked(range.first());
    }
    return range;
  }

  /** Sites drop only the marker G. Other letters can start a longer code, as in M80.0AXA. */
  private static void checkUnmarked(String prefix) {
    DiagnosisMarker.findMarker(prefix)
        .filter(DiagnosisMarker::isConfirmed)
        .ifPresent(marker -> {
          throw new IllegalArgumentException(
              "no site stores '%s', since its last letters are an ICD-10-GM marker; write '%s'"
                  .formatted(prefix, marker.code()));
        });
  }

  /** Checks a pattern whose column is unknown. A query that uses it checks its readings. */
  static void checkSyntax(String pattern) {
    parseNotation(pattern, "diagnoses", false);
  }

  private static CodeRange parseNotation(String pattern, String column, boolean checksReadings) {
    String trimmed = DASH.replaceFrom(CharMatcher.whitespace().trimFrom(pattern), '-');
    String typed = WILDCARD.matcher(trimmed).replaceAll("");
    String text = OPS_CHAPTER.matcher(typed).replaceAll("$1");
    List<String> ends = Splitter.on('-').trimResults().splitToList(text);
    checkArgument(
        ends.size() <= 2,
        "a code pattern is a prefix, or a range such as 'J12-J18'; write a code without its hyphens");
    String first = parsePrefix(ends.getFirst(), column);
    String last = parsePrefix(ends.getLast(), column);
    boolean isNumeric = CharMatcher.inRange('0', '9').matchesAllOf(first + last);
    boolean isAbbreviated = last.length() <= 2 && first.length() >= last.length() + 2;
    checkArgument(
        ends.size() == 1 || !isNumeric || (!column.equals("medications") && !isAbbreviated),
        ONE_CODE_OR_RANGE,
        pattern,
        first + last);
    checkArgument(
        !checksReadings || hasSameFormat(first, last, typed, column),
        ONE_CODE_OR_RANGE,
        pattern,
        first + last);
    var range = new CodeRange(first, last);
    checkArgument(
        !OPS_CHAPTER.matcher(range.toString()).find(), "write both ends of '%s' in full", pattern);
    return range;
  }

  /**
   * Returns whether {@code last} is a full code in the format of {@code first}, which makes the
   * pair a range. Any other end can be a modifier (27447-RT), an abbreviation (C09A-D) or the rest
   * of one code (A02B-C01).
   *
   * @param typed the pattern with its punctuation
   */
  private static boolean hasSameFormat(String first, String last, String typed, String column) {
    boolean isFull =
        (isDiagnosis(column) || RANGE_TO_CATEGORY.matcher(first + "-" + last).matches())
            ? last.length() >= Math.min(first.length(), DIAGNOSIS_CATEGORY_LENGTH)
            : last.length() >= first.length() && !UNPUNCTUATED_END.matcher(typed).matches();
    // A later position can have a letter or a digit in ICD-10 (O00-O9A) and its PCS (0SR9-0SRB).
    boolean isAlphanumeric =
        isDiagnosis(column)
            || (first.charAt(0) == last.charAt(0) && first.length() == last.length());
    return isFull
        && IntStream.range(0, Math.min(first.length(), last.length()))
            .limit(isAlphanumeric ? 2 : CodeRange.MAX_CODE_LENGTH)
            .allMatch(index ->
                Character.isDigit(first.charAt(index)) == Character.isDigit(last.charAt(index)));
  }

  /** Returns whether an x of {@code pattern} can be a wildcard or a character of the code. */
  public static boolean hasAmbiguousX(String pattern, String column) {
    return Splitter.on('-')
        .trimResults()
        .splitToStream(OPS_CHAPTER.matcher(pattern).replaceAll("$1"))
        .anyMatch(end -> AMBIGUOUS_X.matcher(removeTrailingX(end, column)).matches());
  }

  private static String removeTrailingX(String text, String column) {
    return isDiagnosis(column) ? TRAILING_X.matcher(text).replaceFirst("") : text;
  }

  private static boolean isDiagnosis(String column) {
    return column.equals("diagnoses") || column.equals("principal_diagnosis");
  }

  private static String parsePrefix(String text, String column) {
    checkArgument(
        CharMatcher.whitespace().matchesNoneOf(text),
        "the code pattern '%s' contains a space; write each code as a pattern of its own",
        text);
    String prefix = removeTrailingX(text, column);
    checkArgument(
        !AMBIGUOUS_X.matcher(prefix).matches(),
        "the x of '%s' can be a wildcard or part of the code; a pattern is a prefix, so leave a"
            + " wildcard out or list its codes, and write a code in capitals without its dot",
        text);
    return CodeRange.normalizeCode(prefix);
  }
}
