package org.ruvale.verification.oracle;

/** {@code {type: count}}. */
record CountMeasure() implements Measure {
  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    if (cell.checkSuppression(1, strata.countPersons(), (double) strata.countPersons())) {
      cell.getField("count").expectCount(strata.countUnits(), 1);
    }
  }
}
