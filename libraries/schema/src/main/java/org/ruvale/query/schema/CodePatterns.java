package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reads the arguments of {@code has_code} and {@code has_exact_code} in the notations of published
 * code lists. A notation with two readings in the column's {@link CodeSystem} is refused. In ICD an
 * X is a wildcard (I50.x) or a filler (I10X), and elsewhere it is part of the code (L01X, 5-820.x).
 */
public final class CodePatterns {
  private static final CharMatcher DASH =
      CharMatcher.inRange('\u2010', '\u2015').or(CharMatcher.is('\u2212'));

  /** I50*, I50.% and the German I50.-, also at the start of a range. */
  private static final Pattern WILDCARD = Pattern.compile("(?:[*%]+|(?<=\\.)-+?|-)(?=\\s*-|$)");

  /** The chapter of an OPS procedure code, as in 5-820.00; it is no range. */
  private static final Pattern OPS_CHAPTER = Pattern.compile("(?<![\\w.])(\\d)-(?=\\d\\w)");

  private static final Pattern TRAILING_X = Pattern.compile("(?:(?<=\\d)|\\.)[.xX]*[xX]\\.*$");

  /** The subcategories of ICD-10-CM that end in X and have numbered siblings. */
  private static final Pattern SUBCATEGORY_WITH_X = Pattern.compile("M21\\.?6X|T40\\.?7X");

  /** The notations that only a case-sensitive system has: Read's padding, and mixed case. */
  private static final Pattern CASE_SENSITIVE_CODE =
      Pattern.compile("(?=.{5}$)(.*[A-Za-z].*\\.|(?=.*[A-Z])(?=.*[a-z])\\w+)");

  /**
   * An x as a wildcard: lower case beside capitals, as in E11.x9, after the dot, as in 410.x1, or
   * at the end, as in 5-82x.
   */
  private static final Pattern AMBIGUOUS_X =
      Pattern.compile(".*[A-Z].*x.*|\\d[\\d-]*\\.[xX].*|.*\\.[xX]+|\\d+x+");

  /** A numeric range whose start has a chapter or a dot, and whose end has none, as in 5-55-56. */
  private static final Pattern UNPUNCTUATED_END = Pattern.compile("\\d+[-.][\\d.]+\\s*-\\s*\\d+");

  /** A range that ends in an ICD-10 category, as in I509-J12, in a column of an unknown system. */
  private static final Pattern RANGE_TO_CATEGORY = Pattern.compile("[A-Z]\\d{3}-[A-Z]\\d{2}");

  private static final Pattern PATTERN_CHARACTERS =
      Pattern.compile("(?=.*\\p{Alnum})[\\p{Alnum}\\h\\s.*%-]+");

  private static final int DIAGNOSIS_CATEGORY_LENGTH = 3;

  private static final String ONE_CODE_OR_RANGE =
      "'%s' can be one code or a range; write the code as '%s', or write both ends in full, with"
          + " the same format and length";

  /**
   * One argument of {@code has_code} or {@code has_exact_code}.
   *
   * @param text its canonical spelling, which has the same meaning in the same function and system
   * @param patterns the codes that it matches
   * @param canMatch whether it has the format of the system's codes
   */
  public record Argument(String text, List<? extends CodePattern> patterns, boolean canMatch) {}

  private CodePatterns() {}

  /**
   * Parses a prefix or a range of prefixes.
   *
   * @throws IllegalArgumentException if {@code pattern} is malformed or ambiguous in {@code system}
   */
  public static Argument parsePattern(String pattern, CodeSystem system) {
    checkArgument(
        system.hasPrefixes(),
        "the column has %s, in which a prefix matches unrelated codes; write has_exact_code",
        system.describeCodes());
    String trimmed = trimPattern(pattern);
    if (system == CodeSystem.READ) {
      return parseReadPrefix(trimmed);
    }
    CodeRange range = parseRange(trimmed, system);
    checkArgument(
        !system.isPossibleId(trimmed),
        "'%s' can be an RxNorm, SNOMED CT or OMOP id, and as a prefix it matches unrelated ids; write"
            + " has_exact_code for the whole code, or '%s*' for the prefix",
        trimmed,
        trimmed);
    checkArgument(
        !system.isUnknown() || !CASE_SENSITIVE_CODE.matcher(trimmed).matches(),
        "'%s' can be a Read code, but has_code ignores letter case in a column without a declared"
            + " system; write has_exact_code for the whole code, or '%s' for the prefix in any case",
        trimmed,
        range + "*");
    checkUnmarked(range.first(), system);
    return new Argument(
        range + (system.isPossibleId(range.toString()) ? "*" : ""),
        system.isIcd10() && !range.first().equals(range.last())
            ? TabularOrder.convertRange(range)
            : List.of(range),
        system.hasFormat(range.first()) || system.hasFormat(range.last()));
  }

  /**
   * Parses a whole code.
   *
   * @throws IllegalArgumentException if {@code text} is malformed, or is a prefix or a range
   */
  public static Argument parseExactCode(String text, CodeSystem system) {
    String trimmed = trimPattern(text);
    checkArgument(
        CharMatcher.anyOf("*%").matchesNoneOf(trimmed)
            && !(hasWildcardX(system)
                && (trimmed.contains("-") || AMBIGUOUS_X.matcher(trimmed).matches())),
        "has_exact_code takes whole codes; write has_code for a prefix or a range such as '%s'",
        trimmed);
    String code = system.convertCode(new CodeLiteral(trimmed, false).text());
    checkUnmarked(trimmed, system);
    return new Argument(
        // Without its dot, a lettered subcategory could be read as a code with a marker.
        DiagnosisMarker.findMarker(code, system).isPresent() ? trimmed : code,
        List.of(new CodeLiteral(code, false)),
        system.hasFormat(CodeRange.normalizeCode(code)));
  }

  /**
   * Refuses a call that is false for every valid code. One of its arguments suffices, since
   * published lists mix the codes of several systems.
   */
  public static void checkCanMatch(List<Argument> arguments, CodeSystem system) {
    checkArgument(
        arguments.stream().anyMatch(Argument::canMatch),
        "the column has %s, and no pattern has that format",
        system.describeCodes());
  }

  /** Checks a pattern whose column is unknown. A query that uses it checks its readings. */
  static void checkSyntax(String pattern) {
    checkArgument(
        PATTERN_CHARACTERS.matcher(trimPattern(pattern)).matches(),
        "the code pattern '%s' must have letters or digits, with optional dots, hyphens and wildcards",
        pattern);
  }

  /** Sites drop only the marker G. Other letters can start a longer code, as in M80.0AXA. */
  private static void checkUnmarked(String prefix, CodeSystem system) {
    DiagnosisMarker.findMarker(prefix, system)
        .filter(DiagnosisMarker::isConfirmed)
        .ifPresent(marker -> {
          throw new IllegalArgumentException(
              "no site stores '%s', since its last letters are an ICD-10-GM marker; write '%s'"
                  .formatted(prefix, marker.code()));
        });
  }

  private static String trimPattern(String pattern) {
    return DASH.replaceFrom(CharMatcher.whitespace().trimFrom(pattern), '-');
  }

  private static Argument parseReadPrefix(String pattern) {
    checkArgument(
        !pattern.contains("-"), "Read codes have no ranges; list the prefixes of '%s'", pattern);
    var prefix = new CodeLiteral(CharMatcher.anyOf(".*%").trimTrailingFrom(pattern), true);
    return new Argument(
        prefix.text(),
        List.of(prefix),
        CodeSystem.READ.hasFormat(CodeRange.normalizeCode(prefix.text())));
  }

  private static CodeRange parseRange(String pattern, CodeSystem system) {
    String typed = WILDCARD.matcher(pattern).replaceAll("");
    String text = OPS_CHAPTER.matcher(typed).replaceAll("$1");
    List<String> ends = Splitter.on('-').trimResults().splitToList(text);
    checkArgument(
        ends.size() <= 2,
        "a code pattern is a prefix, or a range such as 'J12-J18'; write a code without its hyphens");
    String first = parsePrefix(ends.getFirst(), system);
    String last = parsePrefix(ends.getLast(), system);
    boolean isNumeric = CharMatcher.inRange('0', '9').matchesAllOf(first + last);
    boolean isAbbreviated = last.length() <= 2 && first.length() >= last.length() + 2;
    checkArgument(
        ends.size() == 1 || !isNumeric || (system != CodeSystem.ANY_DRUG && !isAbbreviated),
        ONE_CODE_OR_RANGE,
        pattern,
        first + last);
    checkArgument(
        hasSameFormat(first, last, typed, system), ONE_CODE_OR_RANGE, pattern, first + last);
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
  private static boolean hasSameFormat(String first, String last, String typed, CodeSystem system) {
    boolean isFull =
        (hasWildcardX(system) || RANGE_TO_CATEGORY.matcher(first + "-" + last).matches())
            ? last.length() >= Math.min(first.length(), DIAGNOSIS_CATEGORY_LENGTH)
            : last.length() >= first.length() && !UNPUNCTUATED_END.matcher(typed).matches();
    // A later position can have a letter or a digit in ICD-10 (O00-O9A) and its PCS (0SR9-0SRB).
    boolean isAlphanumeric =
        hasWildcardX(system)
            || (first.charAt(0) == last.charAt(0) && first.length() == last.length());
    // The last category of the chapter Q00-QA0 has a letter in its second position.
    return isFull
        && ((system.isIcd10() && last.startsWith("QA"))
            || IntStream.range(0, Math.min(first.length(), last.length()))
                .limit(isAlphanumeric ? 2 : CodeRange.MAX_CODE_LENGTH)
                .allMatch(index ->
                    Character.isDigit(first.charAt(index))
                        == Character.isDigit(last.charAt(index))));
  }

  /** Returns whether an x of {@code pattern} can be a wildcard or a character of the code. */
  public static boolean hasAmbiguousX(String pattern, CodeSystem system) {
    return Splitter.on('-')
        .trimResults()
        .splitToStream(OPS_CHAPTER.matcher(pattern).replaceAll("$1"))
        .anyMatch(end -> AMBIGUOUS_X.matcher(removeTrailingX(end, system)).matches());
  }

  private static String removeTrailingX(String text, CodeSystem system) {
    return hasWildcardX(system) && !SUBCATEGORY_WITH_X.matcher(text).matches()
        ? TRAILING_X.matcher(text).replaceFirst("")
        : text;
  }

  private static boolean hasWildcardX(CodeSystem system) {
    return system.isIcd10() || system == CodeSystem.ICD9CM;
  }

  private static String parsePrefix(String text, CodeSystem system) {
    checkArgument(
        CharMatcher.whitespace().matchesNoneOf(text),
        "the code pattern '%s' contains a space; write each code as a pattern of its own",
        text);
    String prefix = removeTrailingX(text, system);
    checkArgument(
        !AMBIGUOUS_X.matcher(prefix).matches(),
        "the x of '%s' can be a wildcard or part of the code; a pattern is a prefix, so leave a"
            + " wildcard out or list its codes, and write a code in capitals without its dot",
        text);
    return CodeRange.normalizeCode(prefix);
  }
}
