package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.regex.Pattern;

/**
 * The system of a codes column. It determines which texts are codes, whether letter case and
 * punctuation are part of a code, and whether a prefix selects a code's descendants.
 */
public enum CodeSystem {
  /** Any mix of systems. SNOMED CT and OMOP ids have at least 6 digits; CPT codes have 5. */
  ANY(Structure.UNKNOWN, true, ".+", "5-820.00"),

  /** Any mix of drug systems. An RxNorm id has any length. */
  ANY_DRUG(Structure.UNKNOWN, true, ".+", "A10BA02"),

  /** Any mix of WHO's ICD-10 and its national modifications. */
  ICD10(Structure.HIERARCHY, false, "[A-Z](\\d.*)?|QA(\\d.*)?", "I50.9"),
  ICD10CM(Structure.HIERARCHY, false, "[A-Z](\\d.{0,5})?|QA(\\d.{0,4})?", "S72.001A"),
  ICD10GM(Structure.HIERARCHY, false, "[A-Z](\\d.*)?", "I50.14"),
  ICD9CM(Structure.HIERARCHY, false, "[EV]?\\d{0,5}", "428.0"),
  ICD10PCS(Structure.HIERARCHY, false, ".{1,7}", "0SR9019"),
  OPS(Structure.HIERARCHY, false, "\\d.*", "5-820.00"),
  ATC(Structure.HIERARCHY, false, "[A-Z](\\d|\\d\\d[A-Z]?|\\d\\d[A-Z]{2}\\d{0,2})?", "A10BA02"),

  /** Read version 2, optionally with a term code. Dots pad a code to 5 characters. */
  READ(Structure.HIERARCHY, true, ".{1,7}", "66h.."),
  CTV3(Structure.IDENTIFIERS, true, ".{1,5}", "XaIP9"),
  LOINC(Structure.IDENTIFIERS, false, "(L[AGP])?\\d{2,8}", "4548-4"),
  RXNORM(Structure.IDENTIFIERS, false, "\\d{1,8}", "1191"),
  SNOMED(Structure.IDENTIFIERS, false, "\\d{6,18}", "44054006"),
  OMOP(Structure.IDENTIFIERS, false, "\\d{1,10}", "201826");

  private static final Pattern NUMBER = Pattern.compile("[1-9]\\d*");
  private static final int MIN_CONCEPT_ID_LENGTH = 6;

  private enum Structure {
    /** A code starts with the code of its parent. */
    HIERARCHY,
    /** Codes with a common prefix are unrelated. */
    IDENTIFIERS,
    UNKNOWN
  }

  private final Structure structure;
  private final boolean keepsSpelling;
  private final Pattern normalizedFormat;
  private final String example;

  CodeSystem(Structure structure, boolean keepsSpelling, String normalizedFormat, String example) {
    this.structure = structure;
    this.keepsSpelling = keepsSpelling;
    this.normalizedFormat = Pattern.compile(normalizedFormat);
    this.example = example;
  }

  /** Returns the name in a dictionary file. */
  public String getLabel() {
    return Ascii.toLowerCase(name());
  }

  public boolean isIcd10() {
    return this == ICD10 || this == ICD10CM || this == ICD10GM;
  }

  /** Returns whether a column can hold codes of several unrelated systems. */
  public boolean isUnknown() {
    return structure == Structure.UNKNOWN;
  }

  /** Returns whether letter case, dots and hyphens are stored as part of a code. */
  public boolean keepsSpelling() {
    return keepsSpelling;
  }

  /** Returns whether no code has a decimal point, so that {@code 161.0} is an exported float. */
  public boolean hasIntegerCodes() {
    return this == ANY_DRUG || (structure == Structure.IDENTIFIERS && !keepsSpelling);
  }

  /** Returns whether a prefix of a code can name a group of related codes. */
  boolean hasPrefixes() {
    return structure != Structure.IDENTIFIERS;
  }

  /** Returns whether {@code text} can be an id whose prefixes are unrelated concepts. */
  boolean isPossibleId(String text) {
    return isUnknown()
        && NUMBER.matcher(text).matches()
        && (this == ANY_DRUG || text.length() >= MIN_CONCEPT_ID_LENGTH);
  }

  /** Returns whether {@code normalizedCode} has the format of a code or of one of its ancestors. */
  boolean hasFormat(String normalizedCode) {
    return normalizedFormat.matcher(normalizedCode).matches();
  }

  String describeCodes() {
    return "%s codes such as %s".formatted(getLabel(), example);
  }

  /**
   * Returns the form in which sites store and compare a code.
   *
   * @throws IllegalArgumentException if {@code text} is no code of this system
   */
  public String parseCode(String text) {
    checkArgument(hasFormat(CodeRange.normalizeCode(text)), "expected %s", describeCodes());
    return convertCode(text);
  }

  /** As {@link #parseCode} without its check, for a code that was stored under any system. */
  public String convertCode(String text) {
    return keepsSpelling ? text : CodeRange.normalizeCode(text);
  }
}
