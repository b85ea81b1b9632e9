package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The persons by whom the counts of two measures differ.
 *
 * @param strataByGroup with one key for each of {@code counts}
 */
record DifferenceCheck(List<Count> counts, Map<List<String>, List<Stratum>> strataByGroup) {
  private static final Pattern WITHHELD_FIELDS =
      Pattern.compile("^([a-z_, ]+): null, because the difference from a count of");

  /**
   * The field at {@code pointer} determines the number of units with the SQL {@code condition}. An
   * implied count has an empty pointer; it only justifies a withheld field.
   */
  record Count(int keyIndex, int measureIndex, String pointer, String condition) {}

  /** {@code evaluator} returns the strata of a measure on the cohort after attrition. */
  static DifferenceCheck create(
      List<Measure> measures, Function<Measure, List<Stratum>> evaluator) {
    if (measures.size() < 2) {
      return new DifferenceCheck(List.of(), Map.of());
    }
    var counts = new ArrayList<Count>();
    for (int index = 0; index < measures.size(); index++) {
      String isComplete =
          measures.get(index).listRequiredValues().stream()
              .map(" AND (%s) IS NOT NULL"::formatted)
              .collect(joining("", "true", ""));
      var conditions = new LinkedHashMap<>(measures.get(index).listCounts(isComplete));
      conditions.put("/missing", isComplete);
      for (Map.Entry<String, String> entry : conditions.entrySet()) {
        counts.add(new Count(counts.size(), index, entry.getKey(), entry.getValue()));
      }
      for (String condition : measures.get(index).listImpliedCounts(isComplete)) {
        counts.add(new Count(counts.size(), index, "", condition));
      }
    }
    List<Stratum> strata =
        evaluator.apply(new CountMeasure(counts.stream().map(Count::condition).toList()));
    return new DifferenceCheck(counts, strata.stream().collect(groupingBy(Stratum::group)));
  }

  static List<String> listWithheldFields(JsonNode cell) {
    Matcher matcher = WITHHELD_FIELDS.matcher(cell.path("warning").asString(""));
    return matcher.find() ? List.of(matcher.group(1).split(", ", -1)) : List.of();
  }

  /** {@code cells} has the group's cell of each measure. */
  void checkGroup(List<String> labels, List<CellCheck> cells) {
    var strata = new Strata(strataByGroup.getOrDefault(labels, List.of()));
    boolean[] mayWithhold = new boolean[cells.size()];
    for (Count count : counts) {
      CellCheck cell = cells.get(count.measureIndex);
      for (Count earlier : counts) {
        if (earlier.measureIndex >= count.measureIndex
            || !(earlier.pointer.isEmpty() || isShown(earlier, cells))) {
          continue;
        }
        for (Strata difference : listDifferences(count, earlier, strata)) {
          long personCount = difference.countPersons();
          mayWithhold[count.measureIndex] |=
              (double) difference.countUnits() < getCertainDifference(cell.noise());
          if (isShown(count, cells)
              && isShown(earlier, cells)
              && personCount > 0
              && personCount < CellCheck.MIN_CELL_SIZE) {
            cell.reportMismatch(
                "%s is released, but differs from %s of %s by %d persons"
                    .formatted(
                        count.pointer,
                        earlier.pointer,
                        cells.get(earlier.measureIndex).path(),
                        personCount));
          }
        }
      }
    }
    for (int index = 0; index < cells.size(); index++) {
      if (!mayWithhold[index] && !cells.get(index).withheldFields().isEmpty()) {
        cells.get(index).reportMismatch("withholds a count that is far from all earlier ones");
      }
    }
  }

  /** The test of the differences has at least a fifth of one measure's epsilon. */
  private double getCertainDifference(NoiseBound noise) {
    return noise.splitEpsilon(5).getCertainCount(counts.size());
  }

  private static boolean isShown(Count count, List<CellCheck> cells) {
    return cells.get(count.measureIndex).node().at(count.pointer).isNumber();
  }

  /** Returns the units in exactly one of the counts, and those in both or neither. */
  private static List<Strata> listDifferences(Count left, Count right, Strata strata) {
    return Stream.of(false, true)
        .map(isEqual ->
            strata.selectStrata(
                x -> isEqual == (x.isTrue(left.keyIndex) == x.isTrue(right.keyIndex))))
        .toList();
  }
}
