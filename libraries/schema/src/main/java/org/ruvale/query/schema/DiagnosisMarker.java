package org.ruvale.query.schema;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An ICD-10-GM marker of certainty that is attached to its code. No site stores one.
 *
 * @param code the normalized code without its marker
 * @param isConfirmed whether the marker is G, and not A, V or Z
 */
public record DiagnosisMarker(String code, boolean isConfirmed) {
  /** A normalized ICD-10-GM code, which has at most 4 digits, with a marker of its certainty. */
  private static final Pattern MARKED_DIAGNOSIS =
      Pattern.compile("(?<code>[A-Z]\\d{2,4})[LRB]?(?<certainty>[AGVZ])[LRB]?");

  /** The normalized ICD-10-CM codes that have that form too. */
  private static final Pattern LETTERED_DIAGNOSIS =
      Pattern.compile(
          "(C8[1-8]\\d?|D75|E11|E88|F32|G35|L033[12]|M0[568]\\d?|N0[0-7]|R108|Z368|Z84|Z854)A|C(84|9[1236])[AZ]");

  /** A letter directly after the dot is an ICD-10-CM subcategory; a marker never follows a dot. */
  private static final Pattern LETTERED_SUBCATEGORY = Pattern.compile("(?i)[A-Z]\\d\\d\\.[AZ]");

  /** Returns the marker of a diagnosis as a file has it, with its dot. */
  public static Optional<DiagnosisMarker> findMarker(String text) {
    String code = CodeRange.normalizeCode(text);
    Matcher marked = MARKED_DIAGNOSIS.matcher(code);
    return !marked.matches()
            || LETTERED_SUBCATEGORY.matcher(text).matches()
            || LETTERED_DIAGNOSIS.matcher(code).matches()
        ? Optional.empty()
        : Optional.of(
            new DiagnosisMarker(marked.group("code"), marked.group("certainty").equals("G")));
  }
}
