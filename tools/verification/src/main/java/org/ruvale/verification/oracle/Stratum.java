package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Set;

/**
 * The units that share their group labels and the labels of the measure's keys.
 *
 * @param sums the measure's aggregates over these units
 * @param persons the units' persons if a person can have several units, else empty
 */
record Stratum(
    List<String> group, List<String> keys, long unitCount, double[] sums, Set<Object> persons) {
  long countPersons() {
    return persons.isEmpty() ? unitCount : persons.size();
  }

  double readNumber(int keyIndex) {
    return Double.parseDouble(keys.get(keyIndex));
  }

  boolean isTrue(int keyIndex) {
    return keys.get(keyIndex).equals("true");
  }
}
