package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Map;

/** {@code {type: rate}}: events and non-events are both thresholded. */
record RateMeasure(String event) implements Measure {
  @Override
  public List<String> listKeys() {
    return List.of(event);
  }

  @Override
  public Map<String, String> listCounts(String isComplete) {
    return Map.of("/events", isComplete + " AND " + event);
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    Strata events = strata.selectKey(0, true);
    long personCount = Math.min(events.countPersons(), strata.selectKey(0, false).countPersons());
    if (cell.checkSuppression(1, personCount, (double) personCount)) {
      cell.getField("count").expectCount(strata.countUnits(), 2);
      cell.getField("events").expectCount(events.countUnits(), 1);
      cell.getField("rate").expectEstimate(cell.readNumber("events") / cell.readNumber("count"), 0);
      cell.expectIntervalAround("rate");
    }
  }
}
