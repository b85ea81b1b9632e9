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
import org.ruvale.query.schema.DiagnosisMarker;

/** Splits a cell into normalized codes. */
public final class CodeListParser {
  // A shorter part could be the end of one code, as in "47,10" or "5-820 00".
  private static final int MIN_SEPARATE_CODE_LENGTH = 3;

  // In a shorter code, such as 81.0 of ICD-9, the zero is significant.
  private static final int MIN_FLOAT_CODE_DIGITS = 4;

  private static final Splitter ENTRIES = createSplitter(CharMatcher.anyOf("|;\r\n"));
  private static final CharMatcher PART_SEPARATORS =
      CharMatcher.whitespace().or(CharMatcher.is(','));
  private static final Splitter PARTS = createSplitter(PART_SEPARATORS);

  /** The dagger, asterisk and exclamation mark of ICD-10 end a code, and are no part of it. */
  private static final Splitter DIAGNOSIS_PARTS =
      createSplitter(PART_SEPARATORS.or(CharMatcher.anyOf("†+*!")));

  private static final Pattern DIAGNOSIS = Pattern.compile("(?i)[A-Z]\\d[A-Z\\d]*[.-]?[A-Z\\d]*-*");
  private static final Pattern DIAGNOSIS_RANGE = Pattern.compile("(?i).*-[A-Z].*");
  private static final Pattern SPACED_ATC_CODE =
      Pattern.compile("(?i)(?<![^\\h,])[A-Z]\\h?\\d\\d\\h?[A-Z]\\h?[A-Z]\\h?\\d\\d(?![^\\h,])");
  private static final Pattern FLOAT_CODE = Pattern.compile("\\d{4,}");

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
   * Returns the ICD-10 codes of a cell, in their order.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static List<String> parseDiagnoses(String cell) {
    List<String> codes = new ArrayList<>();
    boolean isFirstMissing = LEADING_SEPARATOR.matcher(cell).lookingAt();
    for (String entry : ENTRIES.split(cell)) {
      int firstIndex = codes.size();
      for (String part : DIAGNOSIS_PARTS.split(entry)) {
        if (DIAGNOSIS.matcher(part).matches() && !DIAGNOSIS_RANGE.matcher(part).matches()) {
          checkArgument(
              !isFirstMissing,
              "the first entry is missing, so queries would take the next code as the principal diagnosis;"
                  + " if it is, remove the missing entry, and otherwise put R69 (unknown cause) there");
          codes.add(removeAttachedMarker(part));
        } else if (NullMarkers.isNull(part)) {
          isFirstMissing |= codes.isEmpty();
        } else {
          checkArgument(!UNCONFIRMED_MARKER.matcher(part).matches(), UNCONFIRMED_CAUSE);
          checkArgument(
              codes.size() > firstIndex && CONFIRMED_MARKERS.contains(part),
              "expected ICD-10 codes such as I50.9, separated by |");
        }
      }
    }
    return codes;
  }

  /**
   * Returns the codes of a cell of any other code system, in their order.
   *
   * @param isFractional whether the file stores the cell as a floating-point or decimal number
   * @throws IllegalArgumentException with the cause
   */
  public static List<String> parseCodes(String cell, boolean isFractional) {
    List<String> codes = new ArrayList<>();
    for (String entry : ENTRIES.split(cell)) {
      checkArgument(
          !isFractional || FLOAT_CODE.matcher(entry).matches(),
          "a number cannot tell the code 47.10 from 47.1; export the column as text");
      List<String> parts =
          removeZeroFraction(entry).equals(entry)
              ? PARTS.splitToList(
                  SPACED_ATC_CODE
                      .matcher(entry)
                      .replaceAll(code -> PART_SEPARATORS.removeFrom(code.group())))
              : List.of(entry);
      for (String part : parts) {
        if (!NullMarkers.isNull(part)) {
          codes.add(CodeRange.normalizeCode(removeZeroFraction(NumericText.checkExact(part))));
          checkArgument(
              parts.size() == 1 || codes.getLast().length() >= MIN_SEPARATE_CODE_LENGTH,
              "the space or comma could separate codes or be part of one; separate codes by |");
        }
      }
    }
    return codes;
  }

  private static String removeAttachedMarker(String text) {
    Optional<DiagnosisMarker> marker = DiagnosisMarker.findMarker(text);
    checkArgument(marker.map(DiagnosisMarker::isConfirmed).orElse(true), UNCONFIRMED_CAUSE);
    return marker.map(DiagnosisMarker::code).orElseGet(() -> CodeRange.normalizeCode(text));
  }

  private static String removeZeroFraction(String code) {
    String integer = NumericText.removeZeroFraction(code);
    return integer.length() >= MIN_FLOAT_CODE_DIGITS && !OPS_CODE_WITH_ZEROS.matcher(code).matches()
        ? integer
        : code;
  }

  private static Splitter createSplitter(CharMatcher separators) {
    return Splitter.on(separators).trimResults().omitEmptyStrings();
  }
}
