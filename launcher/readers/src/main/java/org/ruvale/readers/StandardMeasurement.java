package org.ruvale.readers;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.DataDictionary;

/** The measurements that have a column of their own, in the order of the converted file. */
enum StandardMeasurement {
  HBA1C(
      Set.of("4548-4", "17856-6", "4549-2", "3004410", "3005673", "3007263"), Set.of("%", "8554")),
  SYSTOLIC_BP(Set.of("8480-6", "3004249"), Set.of("mm[Hg]", "mmHg", "8876")),
  BMI(Set.of("39156-5", "3038553"), Set.of("kg/m2", "9531"));

  static final List<StandardMeasurement> ALL = List.of(values());

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<String> codes;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Set<String> units;

  private final double min;
  private final double max;

  /** Takes LOINC and UCUM codes, and their OMOP concept ids. */
  StandardMeasurement(Set<String> codes, Set<String> units) {
    this.codes = codes;
    this.units = units;
    DataDictionary.Column column = DataDictionary.DEFAULT.findColumn(getColumnName()).orElseThrow();
    min = requireNonNull(column.min()).doubleValue();
    max = requireNonNull(column.max()).doubleValue();
  }

  static @Nullable StandardMeasurement findMeasurement(List<String> concepts) {
    for (StandardMeasurement measurement : ALL) {
      for (String code : concepts) {
        if (measurement.codes.contains(code)) {
          return measurement;
        }
      }
    }
    return null;
  }

  String getColumnName() {
    return Ascii.toLowerCase(name());
  }

  /** Returns whether the column can hold {@code value}. An empty {@code unit} is the column's. */
  boolean acceptsValue(double value, String unit) {
    return (unit.isEmpty() || units.contains(unit)) && value >= min && value <= max;
  }
}
