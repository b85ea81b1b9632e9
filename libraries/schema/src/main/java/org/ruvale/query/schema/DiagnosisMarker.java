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

  /**
   * The normalized codes and subcategories of ICD-10-CM, up to April 2026, that have that form too.
   * A column that declares {@code icd10cm} or {@code icd10gm} does not depend on this list.
   */
  private static final Pattern LETTERED_DIAGNOSIS =
      Pattern.compile(
          """
          ( C(49|50|8[1-8]\\d?|9[1236]) | D(46|75) | E(1[016]|88) | F(0[1-3]|32|[67]8)
          | G(20|35|4[039]|90) | H(010[0-2]|018|022[0-3]|0288|442|54[45]2|578|9[03]) | I(21|82)
          | K(31|82) | L(033[12]|24|98) | M(0[568]\\d?|350|45|51|625|79|80[08]|96)
          | N(0[0-7]|803?|85) | O(09|35) | P041 | R(09|108?|402)
          | S(06|063[0-8]|068[129]?|308[124-7]|309|31[16][0-5]) | T(36|45|50|7[469]|80) | W44
          | Y(3[67]|936?) | Z(368|51|67|84|854|8600|91) ) A
          | (C(84|9[1236]) | D4[67] | I82[45] | T50) Z
          | (O35 | W44 | Y93) G
          | M45AB | S02(11|40)(AB?|B[AG]) | S0211GB?
          """,
          Pattern.COMMENTS);

  /** A letter directly after the dot is an ICD-10-CM subcategory; a marker never follows a dot. */
  private static final Pattern LETTERED_SUBCATEGORY = Pattern.compile("(?i)[A-Z]\\d\\d\\.[A-Z]+");

  /** Returns the marker of a code as a file has it, with its dot, in a column of {@code system}. */
  public static Optional<DiagnosisMarker> findMarker(String text, CodeSystem system) {
    String code = CodeRange.normalizeCode(text);
    Matcher marked = MARKED_DIAGNOSIS.matcher(code);
    boolean isMarked =
        marked.matches()
            && switch (system) {
              case ICD10GM -> true;
              case ICD10 ->
                  !LETTERED_SUBCATEGORY.matcher(text).matches()
                      && !LETTERED_DIAGNOSIS.matcher(code).matches();
              default -> false;
            };
    return isMarked
        ? Optional.of(
            new DiagnosisMarker(marked.group("code"), marked.group("certainty").equals("G")))
        : Optional.empty();
  }
}
