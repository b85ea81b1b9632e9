package org.ruvale.verification.oracle;

import java.util.List;

/** {@code {type: count}}, in the strata of the SQL expressions {@code keys}. */
record CountMeasure(List<String> keys) implements Measure {
  @Override
  public List<String> listKeys() {
    return keys;
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    if (cell.checkSuppression(1, strata.countPersons(), (double) strata.countPersons())) {
      cell.getField("count").expectCount(strata.countUnits(), 1);
    }
  }
}
