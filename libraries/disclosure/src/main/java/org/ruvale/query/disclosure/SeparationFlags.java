package org.ruvale.query.disclosure;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.plan.QueryLimits.MAX_COMPARED_COUNTS;
import static org.ruvale.query.plan.QueryLimits.MAX_COMPARED_PAIRS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.ruvale.query.disclosure.StudyStatistics.Component;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.TruthTables;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Release.Term;
import org.ruvale.query.plan.Release.Threshold;

/**
 * Thresholds the differences between the counts of different measures.
 *
 * <p>The distance of two {@link CountedSet}s is the size of their symmetric difference, or of its
 * complement if that is less. For nested sets it is at most the difference of their counts. A set's
 * flag thresholds its smallest distance from an earlier set, and the support of each {@link
 * CountCombination} that it ends. One unit changes each such minimum by at most 1, so one vector of
 * cube noise protects all flags of a group, however many pairs they test.
 */
final class SeparationFlags {
  /** What one unit adds to a distance. Cube noise is up to its dimension even at a scale of 0. */
  static final long UNIT_WEIGHT = 1024;

  private final Expression retained;
  private final SetMultimap<Expression, Expression> earlierSets = LinkedHashMultimap.create();
  private final TruthTables truthTables;

  /** {@code retained} is true for the units that remain after attrition. */
  SeparationFlags(
      List<Component> components, Expression retained, TruthTables truthTables, int groupCount) {
    this.retained = retained;
    this.truthTables = truthTables;
    List<List<CountedSet>> setsByMeasure = components.stream().map(Component::countedSets).toList();
    if (setsByMeasure.stream().filter(sets -> !sets.isEmpty()).count() < 2) {
      return;
    }
    SetMultimap<Expression, Integer> measures = LinkedHashMultimap.create();
    for (int index = 0; index < setsByMeasure.size(); index++) {
      for (CountedSet set : setsByMeasure.get(index)) {
        measures.put(set.members(), index);
      }
    }
    List<Expression> sets = List.copyOf(measures.keySet());
    checkArgument(
        sets.size() <= MAX_COMPARED_COUNTS,
        "the measures show %s counts in each group, more than %s; use fewer survival bins, or give a survival curve its own query",
        sets.size(),
        MAX_COMPARED_COUNTS);
    for (int index = 0; index < sets.size(); index++) {
      Set<Integer> owners = measures.get(sets.get(index));
      for (Expression earlier : sets.subList(0, index)) {
        // A measure's own thresholds separate the sets that only it shows.
        if (owners.size() > 1 || !owners.equals(measures.get(earlier))) {
          earlierSets.put(sets.get(index), earlier);
        }
      }
    }
    checkArgument(
        earlierSets.size() * groupCount <= MAX_COMPARED_PAIRS,
        "the measures show %s pairs of counts in all groups, more than %s; use fewer groups, measures or survival bins",
        earlierSets.size() * groupCount,
        MAX_COMPARED_PAIRS);
  }

  /** Returns the sums of counts that need a threshold, given the noise variance of each count. */
  List<CountCombination> listCombinations(
      Map<Expression, Double> noiseVariances, DisclosureControl.Parameters parameters) {
    double minCellSize = parameters.minCellSize();
    return earlierSets.isEmpty()
        ? List.of()
        : List.copyOf(
            new CountCombinations(
                    earlierSets, noiseVariances, minCellSize * minCellSize, truthTables)
                .listCombinations(parameters.groupCount()));
  }

  /** Returns the sets that have a flag, in the order of {@link #buildReleases}. */
  List<Expression> listFlaggedSets() {
    return List.copyOf(earlierSets.keySet());
  }

  /** Returns the flags, of which each costs {@code thresholdDelta} in each group. */
  List<Release> buildReleases(
      List<CountCombination> combinations,
      DisclosureControl.Parameters parameters,
      double noiseScale,
      double thresholdDelta,
      Function<LinearForm, List<Term>> toTerms) {
    int dimension = earlierSets.keySet().size();
    long perPerson = UNIT_WEIGHT * parameters.unitLimit();
    long minimum = perPerson * parameters.minCellSize();
    long margin = (long) (noiseScale * findMargin(dimension, thresholdDelta)) + dimension + 2;
    var releases = new ArrayList<Release>();
    for (Expression set : earlierSets.keySet()) {
      var sizes = new ArrayList<LinearForm>();
      for (Expression earlier : earlierSets.get(set)) {
        LinearForm difference =
            LinearForm.sumProducts(set, TRUE)
                .plus(LinearForm.sumProducts(earlier, TRUE), 1)
                .plus(LinearForm.sumProducts(set, earlier), -2);
        sizes.addAll(List.of(difference, LinearForm.UNIT_COUNT.plus(difference, -1)));
      }
      combinations.stream()
          .filter(combination -> combination.sets().getLast().equals(set))
          .forEach(combination -> sizes.add(combination.countSupport()));
      var thresholds = new ArrayList<Threshold>();
      for (LinearForm size : sizes) {
        List<Term> terms = toTerms.apply(size.restrictTo(retained).times(UNIT_WEIGHT));
        thresholds.add(
            new Threshold(terms, minimum - perPerson + 1, List.of(), List.of(), minimum + margin));
      }
      releases.add(new Release(List.of(), List.copyOf(thresholds), false, noiseScale));
    }
    return releases;
  }

  /**
   * Returns a margin t / 2, in noise scales, that a coordinate of cube noise exceeds with at most
   * {@code probability}. For a side r that happens with probability {@code (r - t) / 2r}, and r has
   * the gamma distribution with shape {@code dimension + 1}.
   */
  private static double findMargin(int dimension, double probability) {
    for (int side = 1; ; side++) {
      double tail = 0;
      double logMass = -side;
      for (int index = 0; index < dimension; index++) {
        tail += StrictMath.exp(logMass) * (dimension - index) / (2.0 * dimension);
        logMass += StrictMath.log(side / (index + 1.0));
      }
      if (tail <= probability) {
        return side / 2.0;
      }
    }
  }
}
