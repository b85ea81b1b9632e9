package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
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
   * implied count has an empty pointer; it only justifies a withheld field, and only if it {@code
   * isDetermined}.
   */
  record Count(
      int keyIndex,
      int measureIndex,
      String pointer,
      String condition,
      BiPredicate<JsonNode, Strata> isDetermined) {}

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
        counts.add(
            new Count(
                counts.size(),
                index,
                entry.getKey(),
                entry.getValue(),
                (cell, _) -> cell.at(entry.getKey()).isNumber()));
      }
      for (Measure.ImpliedCount implied : measures.get(index).listImpliedCounts(isComplete)) {
        counts.add(
            new Count(counts.size(), index, "", implied.condition(), implied.isDetermined()));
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

  /** {@code cells} and {@code measureStrata} have the group's element of each measure. */
  void checkGroup(List<String> labels, List<CellCheck> cells, List<Strata> measureStrata) {
    List<Count> determined =
        counts.stream()
            .filter(x ->
                x.isDetermined.test(
                    cells.get(x.measureIndex).node(), measureStrata.get(x.measureIndex)))
            .toList();
    var strata = new Strata(strataByGroup.getOrDefault(labels, List.of()));
    boolean[] mayWithhold = new boolean[cells.size()];
    for (Count count : counts) {
      CellCheck cell = cells.get(count.measureIndex);
      for (Count earlier : determined) {
        if (earlier.measureIndex >= count.measureIndex) {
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
      CellCheck cell = cells.get(index);
      if (!mayWithhold[index]
          && !cell.withheldFields().isEmpty()
          && !(cell.node().path("warning").asString("").contains("combined with")
              && hasSmallCombination(
                  index, determined, strata, getCertainDifference(cell.noise())))) {
        cell.reportMismatch("withholds a count that is far from all earlier ones");
      }
    }
  }

  /** Returns whether a count of the measure, plus or minus others, is of few units. */
  private boolean hasSmallCombination(
      int measureIndex, List<Count> determined, Strata strata, double unitLimit) {
    List<Integer> earlierKeys =
        determined.stream()
            .filter(x -> x.measureIndex < measureIndex)
            .map(Count::keyIndex)
            .toList();
    var search = new CombinationSearch(strata, unitLimit);
    return counts.stream()
        .filter(count -> count.measureIndex == measureIndex)
        .anyMatch(count -> search.findsSmallCombination(count.keyIndex, earlierKeys));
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
