package org.ruvale.verification.oracle;

import java.util.List;
import java.util.function.Predicate;

/** A set of strata of one group. */
record Strata(List<Stratum> elements) {
  Strata selectStrata(Predicate<Stratum> predicate) {
    return new Strata(elements.stream().filter(predicate).toList());
  }

  Strata selectKey(int keyIndex, Object label) {
    return selectStrata(stratum -> stratum.keys().get(keyIndex).equals(label.toString()));
  }

  long countUnits() {
    return elements.stream().mapToLong(Stratum::unitCount).sum();
  }

  long countPersons() {
    long distinctCount =
        elements.stream().flatMap(stratum -> stratum.persons().stream()).distinct().count();
    return distinctCount > 0 ? distinctCount : countUnits();
  }

  double getSum(int sumIndex) {
    return elements.stream().mapToDouble(stratum -> stratum.sums()[sumIndex]).sum();
  }
}
