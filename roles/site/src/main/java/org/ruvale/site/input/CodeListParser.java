package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.CodeSystem;
import org.ruvale.query.schema.DiagnosisMarker;

/** Splits a cell into the codes that a site stores. */
public final class CodeListParser {
  // A shorter part could be the end of one code, as in "47,10" or "5-820 00".
  private static final int MIN_SEPARATE_CODE_LENGTH = 3;

  private static final Splitter ENTRIES = createSplitter(CharMatcher.anyOf("|;\r\n"));
  private static final CharMatcher PART_SEPARATORS =
      CharMatcher.whitespace().or(CharMatcher.is(','));
  private static final Splitter PARTS = createSplitter(PART_SEPARATORS);

  /** The dagger, asterisk and exclamation mark of ICD-10 end a code, and are no part of it. */
  private static final Splitter DIAGNOSIS_PARTS =
      createSplitter(PART_SEPARATORS.or(CharMatcher.anyOf("†+*!")));

  private static final Pattern DIAGNOSIS =
      Pattern.compile("(?i)(?:[A-Z]|QA)\\d[A-Z\\d]*[.-]?[A-Z\\d]*-*");
  private static final Pattern DIAGNOSIS_RANGE = Pattern.compile("(?i).*-[A-Z].*");
  private static final Pattern SPACED_ATC_CODE =
      Pattern.compile("(?i)(?<![^\\h,])[A-Z]\\h?\\d\\d\\h?[A-Z]\\h?[A-Z]\\h?\\d\\d(?![^\\h,])");
  private static final Pattern INTEGER = Pattern.compile("\\d+");

  // In a shorter code, such as 81.0 of ICD-9, the zero is significant.
  private static final int MIN_FLOAT_CODE_DIGITS = 4;

  /** ICD-10-GM's letters for a confirmed diagnosis and for its side. */
  private static final Set<String> CONFIRMED_MARKERS = Set.of("G", "L", "R", "B", "GL", "GR", "GB");

  private static final Pattern UNCONFIRMED_MARKER = Pattern.compile("[AVZ][LRB]?");

  private static final Pattern LEADING_SEPARATOR = Pattern.compile("\\s*[|;,]");

  /** The OPS code 5-820.00 without its hyphen. An exported float has only one zero. */
  private static final Pattern OPS_CODE_WITH_ZEROS = Pattern.compile("\\d{4}\\.00");

  private static final String UNCONFIRMED_CAUSE =
      "A, V and Z mark an excluded, suspected or former diagnosis, which queries would count as"
          + " present; leave out the code or the letter";

  private CodeListParser() {}

  /**
   * Returns the codes of a cell, in their order.
   *
   * @param isFractional whether the file stores the cell as a floating-point or decimal number
   * @throws IllegalArgumentException with the cause
   */
  public static List<String> parseCell(String cell, CodeSystem system, boolean isFractional) {
    return system.isIcd10()
        ? parseIcd10Codes(cell, system)
        : parseCodes(cell, system, isFractional);
  }

  /**
   * Refuses a cell of {@code diagnoses} whose first entry is missing.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static void checkPrincipalEntry(String cell) {
    checkArgument(
        !LEADING_SEPARATOR.matcher(cell).lookingAt()
            && ENTRIES
                .splitToStream(cell)
                .flatMap(DIAGNOSIS_PARTS::splitToStream)
                .limit(1)
                .noneMatch(NullMarkers::isNull),
        "the first entry is missing, so queries would take the next code as the principal diagnosis;"
            + " if it is, remove the missing entry, and otherwise put R69 (unknown cause) there");
  }

  private static List<String> parseIcd10Codes(String cell, CodeSystem system) {
    List<String> codes = new ArrayList<>();
    for (String entry : ENTRIES.split(cell)) {
      int firstIndex = codes.size();
      for (String part : DIAGNOSIS_PARTS.split(entry)) {
        if (DIAGNOSIS.matcher(part).matches() && !DIAGNOSIS_RANGE.matcher(part).matches()) {
          codes.add(removeAttachedMarker(part, system));
        } else if (!NullMarkers.isNull(part)) {
          checkArgument(!UNCONFIRMED_MARKER.matcher(part).matches(), UNCONFIRMED_CAUSE);
          checkArgument(
              codes.size() > firstIndex && CONFIRMED_MARKERS.contains(part),
              "expected ICD-10 codes such as I50.9, separated by |");
        }
      }
    }
    return codes;
  }

  private static List<String> parseCodes(String cell, CodeSystem system, boolean isFractional) {
    List<String> codes = new ArrayList<>();
    for (String entry : ENTRIES.split(cell)) {
      checkArgument(
          !isFractional || isIntegerCode(entry, system),
          "a number cannot tell the code 47.10 from 47.1; export the column as text");
      List<String> parts =
          removeZeroFraction(entry, system).equals(entry)
              ? PARTS.splitToList(
                  SPACED_ATC_CODE
                      .matcher(entry)
                      .replaceAll(code -> PART_SEPARATORS.removeFrom(code.group())))
              : List.of(entry);
      for (String part : parts) {
        if (!NullMarkers.isNull(part)) {
          codes.add(system.parseCode(removeZeroFraction(NumericText.checkExact(part), system)));
          checkArgument(
              parts.size() == 1
                  || CodeRange.normalizeCode(part).length() >= MIN_SEPARATE_CODE_LENGTH,
              "the space or comma could separate codes or be part of one; separate codes by |");
        }
      }
    }
    return codes;
  }

  private static String removeAttachedMarker(String text, CodeSystem system) {
    Optional<DiagnosisMarker> marker = DiagnosisMarker.findMarker(text, system);
    checkArgument(marker.map(DiagnosisMarker::isConfirmed).orElse(true), UNCONFIRMED_CAUSE);
    return marker.map(DiagnosisMarker::code).orElseGet(() -> system.parseCode(text));
  }

  private static String removeZeroFraction(String code, CodeSystem system) {
    String integer = NumericText.removeZeroFraction(code);
    return isIntegerCode(integer, system)
            && (system.hasIntegerCodes() || !OPS_CODE_WITH_ZEROS.matcher(code).matches())
        ? integer
        : code;
  }

  /** Returns whether {@code text} is an integer that cannot have lost a significant fraction. */
  private static boolean isIntegerCode(String text, CodeSystem system) {
    return INTEGER.matcher(text).matches()
        && (system.hasIntegerCodes() || text.length() >= MIN_FLOAT_CODE_DIGITS);
  }

  private static Splitter createSplitter(CharMatcher separators) {
    return Splitter.on(separators).trimResults().omitEmptyStrings();
  }
}
