package org.ruvale.verification.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The exact attrition table of a query.
 *
 * @param remaining the units before the first step, and after each step
 */
record AttritionCheck(JsonNode query, List<Strata> remaining) {
  private static final int GROUPED_ROUNDING_ERROR = 10;

  /** {@code evaluator} returns the strata of a query that has one measure and no attrition. */
  static AttritionCheck create(JsonNode query, Function<JsonNode, List<Stratum>> evaluator) {
    var remaining = new ArrayList<Strata>();
    int stepCount = query.path("attrition").size();
    for (int step = 0; stepCount > 0 && step <= stepCount; step++) {
      ObjectNode count = applySteps(query, step).without("group_by");
      count.putObject("measure").put("type", "count");
      remaining.add(new Strata(evaluator.apply(count)));
    }
    return new AttritionCheck(query, remaining);
  }

  /** Returns a copy of {@code query} whose cohort includes its first attrition steps. */
  static ObjectNode applySteps(JsonNode query, int stepCount) {
    StringBuilder cohort = new StringBuilder("(" + query.path("cohort").asString("true") + ")");
    query
        .path("attrition")
        .valueStream()
        .limit(stepCount)
        .forEach(step -> cohort.append(" AND (").append(step.asString()).append(")"));
    return ((ObjectNode) query.deepCopy()).put("cohort", cohort.toString());
  }

  /** With {@code hasSuppressedCell}, grouped counts may include a padding for that cell. */
  void checkAttrition(CellCheck table, boolean hasSuppressedCell) {
    List<String> names = List.copyOf(query.path("attrition").propertyNames());
    int termCount = remaining.size();
    double tolerance =
        table.noise().getTolerance(termCount)
            + (query.has("group_by") ? GROUPED_ROUNDING_ERROR : 0);
    double maxPadding =
        query.has("group_by") && hasSuppressedCell
            ? (double) CellCheck.MIN_CELL_SIZE * table.noise().unitLimit()
            : 0;
    for (int step = names.size(); step > 0; step--) {
      CellCheck row = table.getElement(step - 1);
      if (!row.node().path("step").asString("").equals(names.get(step - 1))) {
        row.reportMismatch("is not the step " + names.get(step - 1));
      }
      long count = remaining.get(step).countUnits();
      boolean isShown = !row.node().path("count").isNull();
      long difference = count - (step == names.size() ? 0 : remaining.get(step + 1).countUnits());
      row.checkThreshold(isShown, 1, difference, (double) difference);
      if (isShown == row.node().has("warning")) {
        row.reportMismatch("must have a warning if and only if its count is null");
      }
      if (isShown) {
        row.getField("count").expectNumber(count + maxPadding / 2, tolerance + maxPadding / 2);
      }
      long excluded = remaining.get(step - 1).countUnits() - count;
      CellCheck field = row.getField("excluded");
      field.checkThreshold(!field.node().isNull(), 1, excluded, isShown ? (double) excluded : 0);
      if (!field.node().isNull()) {
        field.expectCount(excluded, 1);
      }
    }
  }
}
