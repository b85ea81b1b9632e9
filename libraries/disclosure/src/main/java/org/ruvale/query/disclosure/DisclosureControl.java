package org.ruvale.query.disclosure;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.ruvale.query.plan.QueryLimits.MAX_NEWTON_FITS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.query.disclosure.Mechanism.Part;
import org.ruvale.query.disclosure.NoiseAllocation.Demand;
import org.ruvale.query.disclosure.Section.Row;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.disclosure.Section.ThresholdedCount;
import org.ruvale.query.disclosure.StudyStatistics.Component;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.TruthTables;
import org.ruvale.query.measure.Study;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Release.Statistic;
import org.ruvale.query.plan.Release.Term;
import org.ruvale.query.plan.Release.Threshold;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;
import org.ruvale.query.plan.Tabulation.Tally;

/**
 * Turns a study's sections into (epsilon, delta)-differentially private releases.
 *
 * <p>{@link NoiseAllocation} makes the noisy statistics private, and leaves a part of delta. A
 * threshold also tests that its sum without noise exceeds what {@code minCellSize - 1} persons can
 * add. One person changes that test only for a sum of at most what {@code minCellSize} persons can
 * add. The noisy threshold is so high that such a sum passes with probability at most that part
 * over k, where k is the number of thresholds that one person affects.
 */
public final class DisclosureControl {
  /** The part of delta that covers the samplers' distance of 2^-114 from the ideal distribution. */
  private static final double SAMPLER_DELTA_SHARE = 1e-3;

  /** The part of epsilon for noisy person counts, where those lower the thresholds. */
  private static final double PERSON_COUNT_SHARE = 0.2;

  /** The part of epsilon for {@link SeparationFlags}, if the study has any. */
  private static final double SEPARATION_SHARE = 0.1;

  /** A fit with less needs hundreds of thousands of events to show any coefficient. */
  private static final double MIN_FIT_EPSILON = 0.005;

  /** The fixed point of a fit leaves its sums enough of their 64 bits for 2^28 units. */
  private static final double FIT_UNIT_MAGNITUDE = 0x1p34;

  private static final double MAX_NOISE_SCALE = 1e15;

  /** No sampler exceeds this multiple of its scale. */
  private static final double MAX_NOISE_RATIO = 180;

  /**
   * The public facts that determine the noise.
   *
   * @param rho 0 if the project adds up epsilons. Otherwise the shares are of rho, and all of
   *     {@code delta} is for the thresholds.
   * @param unitLimit the most units of one person in one period
   * @param groupCount the groups of all periods
   * @param periodCount no statistic or threshold has units of two periods
   */
  public record Parameters(
      double epsilon,
      double delta,
      double rho,
      int minCellSize,
      int unitLimit,
      int groupCount,
      int periodCount) {
    /**
     * Returns the factor by which the periods multiply the scale of noise that is drawn for each of
     * them with a pure epsilon. Such epsilons add up, and in zCDP their squares do.
     */
    public double getPeriodFactor() {
      return rho > 0 ? Math.sqrt(periodCount) : periodCount;
    }

    /** Returns the epsilon that a mechanism without Gaussian noise gets for {@code share}. */
    double computePureEpsilon(double share) {
      return rho > 0 ? ConcentratedPrivacy.computePureEpsilon(rho * share) : epsilon * share;
    }
  }

  private final Parameters parameters;
  private final List<Component> components;
  private final SeparationFlags separation;
  private final double separationShare;
  private final boolean noisesPersonCounts;
  private final long affectedThresholdCount;
  private final StatisticVector personCounts =
      new StatisticVector("thresholded person counts", 1, 1);
  private final NoiseAllocation allocation;
  private final Map<Tally, Integer> firstTotalIndexes = new LinkedHashMap<>();
  private final Map<ImmutableSortedMultiset<Noise>, long[]> marginsByAddends = new HashMap<>();
  private final List<Release> releases = new ArrayList<>();
  private final List<ModelFit> fits = new ArrayList<>();
  private int totalCount;
  private double maxPersonCount = 0x1p62;

  /** A threshold, and the smallest count that passes it in 95% of runs. */
  private record SizedThreshold(Threshold threshold, long likelyReleasedCount) {}

  private DisclosureControl(
      Parameters parameters,
      List<Component> components,
      SeparationFlags separation,
      boolean noisesPersonCounts) {
    long flagCount = separation.listFlaggedSets().size();
    this.parameters = parameters;
    this.components = components;
    this.separation = separation;
    this.separationShare = flagCount == 0 ? 0 : SEPARATION_SHARE;
    this.noisesPersonCounts = noisesPersonCounts;
    this.affectedThresholdCount =
        parameters.periodCount
            * (components.stream().mapToLong(this::countAffectedThresholds).sum()
                + flagCount * Math.min(parameters.groupCount, parameters.unitLimit));
    List<Demand> demands = listDemands();
    this.allocation =
        new NoiseAllocation(
            demands,
            parameters.epsilon,
            parameters.rho,
            parameters.delta * (1 - SAMPLER_DELTA_SHARE));
    demands.forEach(this::checkMagnitudes);
  }

  /**
   * Returns the noise and thresholds of a study.
   *
   * @throws IllegalArgumentException if the noise does not fit in 64 bits
   */
  public static Mechanism protectStudy(Study study, Parameters parameters) {
    var truthTables = new TruthTables(study.facts());
    List<Component> components = StudyStatistics.listComponents(study, truthTables);
    var separation =
        new SeparationFlags(
            components, study.getRetainedCondition(), truthTables, parameters.groupCount);
    Mechanism onUnits =
        new DisclosureControl(parameters, components, separation, false).buildMechanism();
    if (parameters.unitLimit == 1) {
      return onUnits;
    }
    // A count of units proves enough persons only when it is unitLimit times as large.
    Mechanism onPersons =
        new DisclosureControl(parameters, components, separation, true).buildMechanism();
    ToLongFunction<Mechanism> sumLikelyCounts =
        x ->
            x.parts().stream()
                .limit(study.entries().size())
                .mapToLong(Part::likelyReleasedCount)
                .sum();
    return sumLikelyCounts.applyAsLong(onPersons) < 0.75 * sumLikelyCounts.applyAsLong(onUnits)
        ? onPersons
        : onUnits;
  }

  /** A unit is in one group, and in one cell of each table, which several thresholds may test. */
  private long countAffectedThresholds(Component component) {
    long groupCount = component.pooled() ? 1 : parameters.groupCount;
    long thresholdCount = countLevels(component) * Math.min(groupCount, parameters.unitLimit);
    Map<List<Factor>, Multiset<Integer>> cellsByTable = new HashMap<>();
    for (ThresholdedCount count : component.section().streamAllThresholdedCounts().toList()) {
      if (count.table() == null) {
        thresholdCount += Math.min(groupCount, parameters.unitLimit);
      } else {
        cellsByTable.computeIfAbsent(count.table(), _ -> HashMultiset.create()).add(count.cell());
      }
    }
    for (Multiset<Integer> cells : cellsByTable.values()) {
      int thresholdsPerCell =
          cells.entrySet().stream().mapToInt(x -> x.getCount()).max().orElseThrow();
      thresholdCount +=
          thresholdsPerCell
              * Math.min(groupCount * cells.elementSet().size(), parameters.unitLimit);
    }
    return thresholdCount;
  }

  private static int countLevels(Component component) {
    return component.design() == null ? 0 : component.design().listLevels().size();
  }

  private double getThresholdDelta() {
    return allocation.getThresholdDelta() / affectedThresholdCount;
  }

  private List<Demand> listDemands() {
    var demands = new ArrayList<Demand>();
    for (Component component : components) {
      // All units of a person can add to one statistic, so the L2 norm can equal the L1 norm.
      // Each period has statistics of its own, so their L1 norms and their squared L2 norms add up.
      demands.add(
          new Demand(
              component.prefix(),
              component.section().rows().stream().map(Row::vector).distinct().toList(),
              getShare(component) * component.sectionShare(),
              (double) parameters.unitLimit * parameters.periodCount,
              parameters.unitLimit * Math.sqrt(parameters.periodCount),
              getFitShare(component)));
    }
    if (noisesPersonCounts) {
      // A person adds at most 1 to each of these counts.
      double count = (double) affectedThresholdCount;
      demands.add(
          new Demand(
              "",
              List.of(personCounts),
              PERSON_COUNT_SHARE * (1 - separationShare),
              count,
              Math.sqrt(count),
              0));
    }
    return demands;
  }

  private Mechanism buildMechanism() {
    List<Part> parts = components.stream().map(this::addReleases).toList();
    List<CountCombination> combinations =
        separation.listCombinations(estimateNoiseVariances(), parameters);
    if (separationShare > 0) {
      addSeparationFlags(combinations);
    }
    return new Mechanism(
        parameters,
        List.copyOf(firstTotalIndexes.keySet()),
        List.copyOf(releases),
        List.copyOf(fits),
        parts,
        allocation.listAllocations(),
        new Mechanism.Separation(
            separation.listFlaggedSets(),
            combinations,
            parameters.computePureEpsilon(separationShare)),
        // A larger population is refused for free, so a finer limit would reveal its exact size.
        Long.highestOneBit((long) Math.max(0, maxPersonCount)));
  }

  /**
   * Returns a lower bound of the noise variance of each set's count, in persons. A consistent group
   * size can halve a row's variance, and the measures that share a set average their counts.
   */
  private Map<Expression, Double> estimateNoiseVariances() {
    var variances = new HashMap<Expression, Double>();
    for (Component component : components) {
      Row first = component.section().rows().getFirst();
      double personWeight = (double) first.vector().sensitivity * parameters.unitLimit;
      double rowVariance = getNoise(first).computeVariance() / (2 * personWeight * personWeight);
      int groupRowCount = component.section().findGroupRows().cardinality();
      for (CountedSet set : component.countedSets()) {
        int rowCount = set.rows().cardinality();
        variances.merge(
            set.members(),
            rowVariance * Math.max(1, Math.min(rowCount, groupRowCount - rowCount)),
            (left, right) -> 1 / (1 / left + 1 / right));
      }
    }
    return variances;
  }

  private void addSeparationFlags(List<CountCombination> combinations) {
    double sensitivity = (double) SeparationFlags.UNIT_WEIGHT * parameters.unitLimit;
    double scale =
        Release.SCALE_ROUNDING_FACTOR
            * 2
            * sensitivity
            * parameters.getPeriodFactor()
            / parameters.computePureEpsilon(separationShare);
    releases.addAll(
        separation.buildReleases(
            combinations, parameters, scale, getThresholdDelta(), this::toTerms));
    limitPopulation(sensitivity, 0x1p61);
  }

  private double getShare(Component component) {
    return component.share()
        * (1 - separationShare)
        * (noisesPersonCounts ? 1 - PERSON_COUNT_SHARE : 1);
  }

  private double getFitShare(Component component) {
    return component.design() == null ? 0 : getShare(component) * (1 - component.sectionShare());
  }

  /** Adds a fit that starts from the last release, and the exact flags of its levels. */
  private void addFit(ModelFit.Design design, boolean usesTable, double share) {
    checkArgument(
        parameters.periodCount == 1,
        "a model with a number or many levels cannot be fitted in each of several periods; use bins and fewer covariates");
    checkArgument(
        parameters.computePureEpsilon(share) / parameters.unitLimit >= MIN_FIT_EPSILON,
        "a model with a number or many levels needs an epsilon of at least %s for each index record",
        MIN_FIT_EPSILON);
    fits.add(
        new ModelFit(
            usesTable ? design.bindToTable() : design,
            releases.size() - 1,
            allocation.getFitRho(share),
            getThresholdDelta(),
            parameters.unitLimit,
            parameters.minCellSize,
            usesTable ? addTally(new Histogram(design.listFactors(), false)) : -1));
    List<ModelFit.Level> levels = design.listLevels();
    List<LinearForm> sizes = FitStatistics.sumLevels(design, usesTable);
    for (int index = 0; index < sizes.size(); index++) {
      long perPerson = levels.get(index).range() * parameters.unitLimit;
      long minimum = perPerson * (parameters.minCellSize - 1) + 1;
      var exactTest = new Threshold(toTerms(sizes.get(index)), minimum, List.of(), List.of(), 0);
      releases.add(new Release(List.of(), List.of(exactTest)));
    }
    checkArgument(
        fits.size() * parameters.groupCount <= MAX_NEWTON_FITS,
        "models with a number or many levels, times the groups, must be at most %s",
        MAX_NEWTON_FITS);
    limitPopulation(FIT_UNIT_MAGNITUDE * parameters.unitLimit, 0x1p61);
  }

  private void checkMagnitudes(Demand demand) {
    for (StatisticVector vector : demand.vectors()) {
      double scale = allocation.getNoise(vector).scale();
      checkArgument(
          scale <= MAX_NOISE_SCALE,
          "the noise of '%s' does not fit in 64 bits; narrow min and max, or raise epsilon",
          demand.prefix() + vector.name);
      limitPopulation(
          vector.sensitivity * demand.l1Factor() / parameters.periodCount, MAX_NOISE_RATIO * scale);
    }
  }

  private Part addReleases(Component component) {
    Section section = component.section();
    var rows = new ArrayList<>(section.rows());
    List<SizedThreshold> thresholds = buildThresholds(section.thresholdedCounts(), rows);
    List<List<SizedThreshold>> flags =
        section.flags().stream().map(x -> buildThresholds(x, rows)).toList();
    List<Statistic> statistics =
        rows.stream().map(row -> new Statistic(toTerms(row.value()), getNoise(row))).toList();
    releases.add(new Release(statistics, listThresholds(thresholds), component.pooled()));
    if (component.design() != null) {
      addFit(component.design(), component.fitUsesTable(), getFitShare(component));
    }
    flags.forEach(
        flag -> releases.add(new Release(List.of(), listThresholds(flag), component.pooled())));
    return new Part(
        section.rows().size(),
        component.firstExcessRow(),
        countLevels(component) + flags.size(),
        rows.getFirst().vector().sensitivity,
        thresholds.stream().mapToLong(SizedThreshold::likelyReleasedCount).max().orElseThrow(),
        section.findGroupRows(),
        component.countedSets());
  }

  private static List<Threshold> listThresholds(List<SizedThreshold> thresholds) {
    return thresholds.stream().map(SizedThreshold::threshold).toList();
  }

  /** Appends to {@code rows} the noisy person counts that the thresholds test, if any. */
  private List<SizedThreshold> buildThresholds(List<ThresholdedCount> counts, List<Row> rows) {
    var thresholds = new ArrayList<SizedThreshold>();
    for (ThresholdedCount count : counts) {
      List<Factor> table = count.table();
      if (noisesPersonCounts && table != null) {
        rows.add(new Row(personCounts, LinearForm.of(new Histogram(table, true), count.cell())));
        thresholds.add(
            buildThreshold(ThresholdedCount.ofRow(table, count.cell(), rows.size() - 1), rows, 1));
      } else {
        thresholds.add(buildThreshold(count, rows, parameters.unitLimit));
      }
    }
    return thresholds;
  }

  /** One person adds at most {@code countPerPerson} to {@code count}. */
  private SizedThreshold buildThreshold(
      ThresholdedCount count, List<Row> rows, int countPerPerson) {
    ImmutableSortedMultiset<Noise> addends =
        NoiseTail.sortAddends(
            Stream.concat(count.added().stream(), count.subtracted().stream())
                .map(index -> getNoise(rows.get(index)))
                .toList());
    double thresholdDelta = getThresholdDelta();
    long[] margins =
        marginsByAddends.computeIfAbsent(
            addends,
            _ ->
                new long[] {
                  NoiseTail.findMargin(addends, thresholdDelta), NoiseTail.findMargin(addends, 0.05)
                });
    long perPerson = Math.multiplyExact(count.multiple(), countPerPerson);
    long minimum = Math.multiplyExact(perPerson, parameters.minCellSize);
    long threshold = Math.addExact(minimum, margins[0]);
    double maxNoise = MAX_NOISE_RATIO * addends.stream().mapToDouble(Noise::scale).sum();
    limitPopulation((double) perPerson, maxNoise + threshold);
    return new SizedThreshold(
        new Threshold(
            toTerms(sumRows(count, rows)),
            minimum - perPerson + 1,
            List.copyOf(count.added()),
            List.copyOf(count.subtracted()),
            threshold),
        Math.ceilDiv(threshold + margins[1] - 1, count.multiple()));
  }

  private static LinearForm sumRows(ThresholdedCount count, List<Row> rows) {
    var coefficients = new LinkedHashMap<LinearForm.Total, Long>();
    for (int sign : List.of(1, -1)) {
      for (int index : sign > 0 ? count.added() : count.subtracted()) {
        rows.get(index)
            .value()
            .coefficients()
            .forEach((total, value) -> coefficients.merge(total, sign * value, Math::addExact));
      }
    }
    coefficients.values().removeIf(value -> value == 0);
    return new LinearForm(coefficients);
  }

  private void limitPopulation(double magnitudePerPerson, double constantMagnitude) {
    maxPersonCount =
        Math.min(maxPersonCount, (0.99 * 0x1p63 - constantMagnitude) / magnitudePerPerson);
  }

  private Noise getNoise(Row row) {
    return allocation.getNoise(row.vector());
  }

  /** Returns the index of the first total of {@code tally}, which is added if it is new. */
  private int addTally(Tally tally) {
    if (firstTotalIndexes.putIfAbsent(tally, totalCount) == null) {
      totalCount += tally.getCellCount();
    }
    return requireNonNull(firstTotalIndexes.get(tally));
  }

  private List<Term> toTerms(LinearForm form) {
    var terms = new ArrayList<Term>();
    for (var entry : form.coefficients().entrySet()) {
      int totalIndex = addTally(entry.getKey().tally()) + entry.getKey().cell();
      terms.add(new Term(totalIndex, entry.getValue()));
    }
    return List.copyOf(terms);
  }
}
