package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.CountCombination;
import org.ruvale.query.disclosure.CountedSet;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.NoisyDifferences;
import org.ruvale.query.disclosure.NoisyDifferences.Count;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Withholds each count of one group whose difference from an earlier measure's count could be of
 * too few persons. Two counts are shown together if the aggregators' separation flag has passed, or
 * if their noisy difference passes a threshold. The same holds for each {@link CountCombination}.
 */
final class CountSeparation {
  private static final List<String> DENOMINATOR_FIELDS =
      List.of("count", "missing", "crude_rate", "at_risk");
  private static final List<String> CRUDE_FIELDS = List.of("events", "crude_rate");
  private static final List<String> OUTCOME_FIELDS =
      List.of(
          "at_risk",
          "events",
          "censored",
          "rate",
          "survival",
          "mean",
          "clamped_mean",
          "standard_deviation",
          "confidence_interval");

  private final List<Expression> flaggedSets;
  private final List<CountCombination> combinations;
  private final List<Boolean> flags;
  private final List<Count> shownCounts = new ArrayList<>();

  CountSeparation(Mechanism.Separation separation, List<Boolean> flags) {
    this.flaggedSets = separation.flaggedSets();
    this.combinations = separation.combinations();
    this.flags = flags;
  }

  /**
   * Takes the group's cells in the order of the measures, with their independently noised values.
   */
  void protectCell(Study.Entry entry, Released released, ObjectNode cell) {
    List<Count> counts =
        released.part().countedSets().stream()
            .map(set -> new Count(entry.name(), set, released))
            .toList();
    for (Count count : counts) {
      if (isNewlyShown(count.set(), cell)) {
        findConflict(count)
            .map(other -> List.of(other.measureName()))
            .or(() -> findConflictingCombination(count, counts, cell))
            .ifPresent(
                names -> withholdFields(listFields(entry.measure(), count.set()), names, cell));
      }
    }
    shownCounts.addAll(counts.stream().filter(count -> isNewlyShown(count.set(), cell)).toList());
  }

  private boolean isNewlyShown(CountedSet set, ObjectNode cell) {
    boolean isShown =
        switch (set.pointer()) {
          case CountedSet.NON_EVENTS_POINTER ->
              cell.hasNonNull("events") && cell.hasNonNull("missing");
          case "/mean" -> cell.hasNonNull("mean") || cell.hasNonNull("clamped_mean");
          case String pointer when pointer.endsWith(CountedSet.CUMULATIVE_EVENTS_SUFFIX) ->
              showsEventsUpTo(pointer.replace(CountedSet.CUMULATIVE_EVENTS_SUFFIX, ""), cell);
          default -> cell.at(set.pointer()).isNumber();
        };
    return isShown
        && shownCounts.stream().noneMatch(count -> count.set().members().equals(set.members()));
  }

  private static boolean showsEventsUpTo(String intervalPointer, ObjectNode cell) {
    int lastIndex = JsonPointer.compile(intervalPointer).last().getMatchingIndex();
    return IntStream.rangeClosed(0, lastIndex)
        .allMatch(index -> cell.path("intervals").path(index).hasNonNull("events"));
  }

  private Optional<Count> findConflict(Count count) {
    return shownCounts.stream()
        .filter(other ->
            !hasPassedFlag(count.set(), other.set())
                && NoisyDifferences.measureDistance(count, other) < 1)
        .min(Comparator.comparingDouble(other -> NoisyDifferences.measureDistance(count, other)));
  }

  /**
   * Returns the other measures of a combination that {@code count} would complete, and that could
   * be of too few persons. {@code cellCounts} are those of the measure of {@code count}.
   */
  private Optional<List<String>> findConflictingCombination(
      Count count, List<Count> cellCounts, ObjectNode cell) {
    Map<Expression, Count> available = new HashMap<>();
    cellCounts.stream()
        .filter(other -> isNewlyShown(other.set(), cell))
        .forEach(other -> available.put(other.set().members(), other));
    shownCounts.forEach(other -> available.put(other.set().members(), other));
    for (CountCombination combination : combinations) {
      List<Expression> sets = combination.sets();
      if (sets.contains(count.set().members())
          && available.keySet().containsAll(sets)
          && !flags.get(flaggedSets.indexOf(sets.getLast()))) {
        List<Count> addends = sets.stream().map(available::get).toList();
        // A measure's own thresholds cover the sums of its counts.
        if (addends.stream().map(Count::measureName).distinct().count() > 1
            && !NoisyDifferences.passesNoisyThreshold(combination, addends)) {
          return Optional.of(
              addends.stream()
                  .map(Count::measureName)
                  .filter(name -> !name.equals(count.measureName()))
                  .distinct()
                  .toList());
        }
      }
    }
    return Optional.empty();
  }

  /** The flag of the later set tests the pair. */
  private boolean hasPassedFlag(CountedSet left, CountedSet right) {
    return flags.get(
        Math.max(flaggedSets.indexOf(left.members()), flaggedSets.indexOf(right.members())));
  }

  /** Returns the fields that determine the size of {@code set}. */
  private static List<String> listFields(Measure measure, CountedSet set) {
    if (set.pointer().equals(CountedSet.MISSING_POINTER)
        || set.pointer().equals(CountedSet.NON_EVENTS_POINTER)) {
      return DENOMINATOR_FIELDS;
    }
    return measure instanceof Measure.StandardizedRate ? CRUDE_FIELDS : OUTCOME_FIELDS;
  }

  private static void withholdFields(
      List<String> fields, List<String> otherNames, ObjectNode cell) {
    List<ObjectNode> parents = CohortTables.listCellAndIntervals(cell);
    List<String> withheld =
        fields.stream().filter(field -> parents.stream().anyMatch(x -> x.has(field))).toList();
    JsonNode firstAtRisk = cell.at("/intervals/0/at_risk");
    for (ObjectNode parent : parents) {
      withheld.stream().filter(parent::has).forEach(parent::putNull);
    }
    // The first at_risk is the denominator, which has its own comparisons.
    if (firstAtRisk.isNumber() && !fields.equals(DENOMINATOR_FIELDS)) {
      parents.get(1).set("at_risk", firstAtRisk);
    }
    String reason =
        ("%s: null, because the difference from a count of '%s' could be of too few persons for"
                + " this epsilon; the two may describe nearly the same persons")
            .formatted(
                String.join(", ", withheld), String.join("' combined with one of '", otherNames));
    cell.put(
        "warning",
        cell.optional("warning")
            .map(JsonNode::asString)
            .map(x -> reason + "; " + x)
            .orElse(reason));
  }
}
