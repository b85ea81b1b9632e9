package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.formatNumber;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Study.AttritionStep;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes which units a result leaves out: by attrition, or by a null. */
final class CohortTables {
  /** Hides the suppressed groups, whose total is the last count minus the released cells. */
  private static final long GROUPED_COUNT_ROUNDING = 20;

  private CohortTables() {}

  /**
   * A count is shown only if its flag has passed: the next step excludes enough persons or, after
   * the last step, enough remain. So two shown counts differ by at least that many.
   *
   * @param shownCount the units of the released groups, if some group is suppressed
   */
  static void writeAttrition(
      List<AttritionStep> steps,
      boolean hasGroups,
      OptionalLong shownCount,
      Released released,
      ArrayNode table) {
    long minimum = released.getMinUnitCount();
    long unit = hasGroups ? GROUPED_COUNT_ROUNDING : 1;
    int end = steps.size() + 1;
    int nextShown = end;
    long roundingError = 0;
    for (int row = steps.size(); row >= 0; row--) {
      boolean isAdjacent = nextShown == row + 1;
      boolean isShown = released.passed() && released.flags().get(row);
      if (nextShown == end) {
        // Only the last shown count is rounded: several roundings would narrow the total.
        long total = released.sumValues(row, end);
        // Suppressed groups count as the minimum, or a rounding edge would bound them tightly.
        long padding =
            shownCount.isPresent()
                ? Math.clamp(shownCount.getAsLong() + minimum - total, 0, minimum)
                : 0;
        roundingError = roundCount(total + padding, unit) - total;
      }
      if (row < steps.size()) {
        boolean showsExcluded = isShown && isAdjacent;
        ((ObjectNode) table.get(0))
            .put("excluded", showsExcluded ? (Long) released.values()[row] : null);
      }
      if (row > 0) {
        long count = released.sumValues(row, end) + roundingError;
        ObjectNode step = table.insertObject(0).put("step", steps.get(row - 1).name());
        step.put("count", isShown ? (Long) count : null).putNull("excluded");
        if (!isShown) {
          step.put("warning", explainNullCount(steps, row, released.passed()));
        }
      }
      nextShown = isShown ? row : nextShown;
    }
  }

  private static String explainNullCount(List<AttritionStep> steps, int row, boolean hasCohort) {
    String reason =
        hasCohort && row < steps.size()
            ? "the step '%s' excludes too few persons".formatted(steps.get(row).name())
            : "too few persons remain";
    return "attrition: the count after '%s' is null, because %s for this epsilon"
        .formatted(steps.get(row - 1).name(), reason);
  }

  /**
   * Writes the number of units that a null left out. If they are too few, the cell's counts include
   * them, or else the difference from another measure's count would give that number.
   */
  static void writeMissing(Study.Entry entry, Released released, ObjectNode cell) {
    BitSet rows = released.part().groupRows();
    long count =
        Math.round(released.countUnits(rows))
            - Math.round(
                released.countUnits(rows.get(0, rows.length() - entry.countExcludedRows())));
    if (released.flags().getLast()) {
      cell.put("missing", count);
      return;
    }
    cell.putNull("missing");
    Estimates.appendNote(
        cell, "missing is null: too few persons, or none, have a null; counts include them");
    for (ObjectNode parent : listCellAndIntervals(cell)) {
      for (String field : List.of("count", "at_risk")) {
        if (parent.hasNonNull(field)) {
          parent.put(field, parent.get(field).asLong() + count);
        }
      }
    }
    if (cell.has("crude_rate")) {
      cell.set(
          "crude_rate", formatNumber(cell.get("events").asDouble() / cell.get("count").asDouble()));
    }
  }

  static List<ObjectNode> listCellAndIntervals(ObjectNode cell) {
    return Stream.concat(
            Stream.of(cell), cell.path("intervals").valueStream().map(JsonNode::asObject))
        .toList();
  }

  private static long roundCount(long count, long unit) {
    return Math.floorDiv(count + unit / 2, unit) * unit;
  }
}
