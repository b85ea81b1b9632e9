package org.ruvale.readers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The clinical cells of one record. The site parses and validates the dates. */
public final class ClinicalCells {
  public static final String CENSORED_VALUE_NOTE =
      "measurements without a value, because theirs is a bound such as <0.2";

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  /** An item id, the partition of concepts, and a check digit. */
  private static final Pattern SNOMED_ID = Pattern.compile("[1-9]\\d{2,14}[01]0\\d");

  public final CodeCell diagnoses = new CodeCell();
  public final CodeCell procedures = new CodeCell();
  public final CodeCell medications = new CodeCell();
  public final CodeCell concepts = new CodeCell();
  final String recordType;
  final String startDate;
  final String endDate;
  String value = "";
  @Nullable StandardMeasurement measurement;

  public ClinicalCells(String recordType, String startDate, String endDate) {
    this.recordType = recordType;
    this.startDate = startDate;
    this.endDate = endDate;
  }

  /**
   * Adds a code of an unknown system to {@link #concepts}, unless it is a number that could be an
   * OMOP concept id and has not the form of SNOMED CT's. Returns whether it did.
   */
  public boolean addSourceCode(String code) {
    return (!DIGITS.matchesAllOf(code) || SNOMED_ID.matcher(code).matches())
        && concepts.addCode(code);
  }

  /**
   * Sets {@code value}, and the standard column that one of {@link #concepts} selects.
   *
   * @param number with a decimal point
   * @param unit a UCUM code, an OMOP concept id, or empty
   * @throws IllegalArgumentException if {@code number} is malformed
   */
  public void setValue(String number, String unit, Notes notes) {
    double parsedNumber = parseNumber(number);
    checkArgument(Double.isFinite(parsedNumber), "expected a decimal number as the value");
    value = number;
    StandardMeasurement candidate = StandardMeasurement.findMeasurement(concepts.codes);
    if (candidate != null && !candidate.acceptsValue(parsedNumber, unit)) {
      notes.countRow(
          "measurements that have a value and no %s, because of their unit or range"
              .formatted(candidate.getColumnName()));
    } else {
      measurement = candidate;
    }
  }

  private static double parseNumber(String number) {
    try {
      return Double.parseDouble(number);
    } catch (NumberFormatException _) {
      return Double.NaN;
    }
  }
}
