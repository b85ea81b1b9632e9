package org.ruvale.query.result;

import com.google.common.collect.ImmutableSortedMultiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.privacy.CountedSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Withholds each count of one group whose difference from an earlier measure's count could be of
 * too few persons. Two counts are shown together if the aggregators' separation flag has passed, or
 * if their noisy difference passes a threshold.
 */
final class CountSeparation {
  /** The common unit weight of two measures' noise. */
  private static final double RESOLUTION = 1024;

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

  private record Count(String measureName, CountedSet set, Released released) {}

  private final List<Expression> flaggedSets;
  private final List<Boolean> flags;
  private final List<Count> shownCounts = new ArrayList<>();

  CountSeparation(List<Expression> flaggedSets, List<Boolean> flags) {
    this.flaggedSets = flaggedSets;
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
      if (isNewlyShown(count.set, cell)) {
        findConflict(count)
            .ifPresent(
                other -> withholdFields(listFields(entry.measure(), count.set), other, cell));
      }
    }
    shownCounts.addAll(counts.stream().filter(count -> isNewlyShown(count.set, cell)).toList());
  }

  private boolean isNewlyShown(CountedSet set, ObjectNode cell) {
    return (cell.at(set.pointer()).isNumber()
            || (set.pointer().equals("/mean") && cell.hasNonNull("clamped_mean")))
        && shownCounts.stream().noneMatch(count -> count.set.members().equals(set.members()));
  }

  private Optional<Count> findConflict(Count count) {
    return shownCounts.stream()
        .filter(other -> !hasPassedFlag(count.set, other.set) && measureDistance(count, other) < 1)
        .min(Comparator.comparingDouble(other -> measureDistance(count, other)));
  }

  /** The flag of the later set tests the pair. */
  private boolean hasPassedFlag(CountedSet left, CountedSet right) {
    return flags.get(
        Math.max(flaggedSets.indexOf(left.members()), flaggedSets.indexOf(right.members())));
  }

  /**
   * Returns the noisy difference from {@code other} or its complement, relative to its threshold.
   */
  private static double measureDistance(Count count, Count other) {
    BitSet complement = other.set.getComplementRows(other.released.part().groupRows());
    return Math.min(
        measureDifference(count, other.released, other.set.rows()),
        measureDifference(count, other.released, complement));
  }

  private static double measureDifference(Count count, Released other, BitSet otherRows) {
    ImmutableSortedMultiset<Double> scales =
        ImmutableSortedMultiset.<Double>naturalOrder()
            .addCopies(getCommonScale(count.released), count.set.rows().cardinality())
            .addCopies(getCommonScale(other), otherRows.cardinality())
            .build();
    return Math.abs(count.released.countUnits(count.set.rows()) - other.countUnits(otherRows))
        / other.thresholds().getThreshold(scales, RESOLUTION);
  }

  private static double getCommonScale(Released released) {
    return RESOLUTION * released.getNoiseScale(0) / released.part().unitWeight();
  }

  /** Returns the fields that determine the size of {@code set}. */
  private static List<String> listFields(Measure measure, CountedSet set) {
    if (set.pointer().equals(CountedSet.MISSING_POINTER)) {
      return DENOMINATOR_FIELDS;
    }
    return measure instanceof Measure.StandardizedRate ? CRUDE_FIELDS : OUTCOME_FIELDS;
  }

  private static void withholdFields(List<String> fields, Count other, ObjectNode cell) {
    List<ObjectNode> parents = CohortTables.listCellAndIntervals(cell);
    List<String> withheld =
        fields.stream().filter(field -> parents.stream().anyMatch(x -> x.has(field))).toList();
    for (ObjectNode parent : parents) {
      withheld.stream().filter(parent::has).forEach(parent::putNull);
    }
    String reason =
        ("%s: null, because the difference from a count of '%s' could be of too few persons for"
                + " this epsilon; the two may describe nearly the same persons")
            .formatted(String.join(", ", withheld), other.measureName);
    cell.put(
        "warning",
        cell.optional("warning")
            .map(JsonNode::asString)
            .map(x -> reason + "; " + x)
            .orElse(reason));
  }
}
