package org.ruvale.query.result;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.DiagonalMatrix;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.disclosure.SegmentStatistics;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.plan.Tabulation;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fit of a {@link Measure.SegmentRegression}. As in {@link PatternEstimator}, a level whose
 * events the noise hides is left out, and one with too few to release has a null coefficient.
 */
final class SegmentEstimator {
  /**
   * The events that are left out, or whose bias has no bound, from which there is no fit; in
   * standard deviations of all events.
   */
  private static final double MAX_OMITTED_DEVIATIONS = 1.5;

  /** A number has the level 1 for its coefficient, and 0 for its reference. */
  private record Level(int term, long level) {}

  private final Measure.SegmentRegression measure;
  private final Released released;
  private final SegmentStatistics layout;
  private final WeightedCells cells;
  private final List<long[]> patternLevels;

  /** The level of each coefficient after any intercept. */
  private final List<Level> levels = new ArrayList<>();

  private final List<Level> fittedLevels;
  private final List<Integer> fittedPatterns;
  private final int interceptCount;

  SegmentEstimator(Measure.SegmentRegression measure, Released released) {
    this.measure = measure;
    this.released = released;
    layout = new SegmentStatistics(measure);
    cells = new WeightedCells(released, measure.weight(), 1);
    patternLevels = Tabulation.listCells(layout.listFactors());
    interceptCount = measure.model() == Model.COX ? 0 : 1;
    for (int term = 0; term < measure.covariates().size(); term++) {
      for (long level = 1;
          level <= measure.covariates().get(term).listCoefficientNames().size();
          level++) {
        levels.add(new Level(term, level));
      }
    }
    fittedLevels = levels.stream().filter(x -> isEstimable(countSupport(x))).toList();
    fittedPatterns =
        listPatterns().stream()
            .filter(pattern ->
                levels.stream()
                    .allMatch(
                        x -> isNumber(x.term) || !hasLevel(pattern, x) || fittedLevels.contains(x)))
            .toList();
  }

  void writeCell(ObjectNode cell) {
    List<Integer> allCells = IntStream.range(0, layout.countCells()).boxed().toList();
    cell.put("count", Math.round(cells.sumCells(allCells).count()))
        .set("terms", RegressionFit.formatTerms(measure));
    Optional<String> failure =
        cells.hasFewOtherWeights(allCells)
            ? Optional.of(WeightedCells.EQUAL_WEIGHTS)
            : findRareReference();
    failure
        .or(() -> tryWriteFit(cell))
        .ifPresent(reason ->
            RegressionFit.writeNoFit(cell, RegressionFit.getRatioField(measure.model()), reason));
  }

  private Optional<String> findRareReference() {
    return IntStream.range(0, measure.covariates().size())
        .mapToObj(term -> new Level(term, 0))
        .filter(level -> !isEstimable(countSupport(level)))
        .flatMap(level -> findRareLevel(level).stream())
        .findFirst();
  }

  private Optional<String> tryWriteFit(ObjectNode cell) {
    if (fittedLevels.isEmpty()) {
      return findRareLevel(levels.getFirst());
    }
    Map<List<Long>, List<Integer>> peers =
        fittedPatterns.stream().collect(Collectors.groupingBy(this::coarsenPattern));
    var table =
        new SegmentTable(
            measure,
            cells,
            fittedPatterns.stream()
                .map(x -> createPattern(x, requireNonNull(peers.get(coarsenPattern(x)))))
                .toList());
    var omittedCells = new ArrayList<>(table.listUnfollowedCells());
    omittedCells.addAll(
        listEventCells(listPatterns().stream().filter(x -> !fittedPatterns.contains(x)).toList()));
    Released.NoisyCount events = cells.countUnits(listEventCells(listPatterns()));
    double maxOmittedCount =
        MAX_OMITTED_DEVIATIONS * Math.sqrt(events.value() + events.noiseVariance());
    if (cells.sumCells(omittedCells).count() > maxOmittedCount) {
      return Optional.of(
          "the cohort is too small for this epsilon: the noise hides so many levels or strata that a fit without them would be biased; use fewer of them, or raise epsilon");
    }
    if (cells.sumCells(table.listSingleRiskSetCells()).count() > maxOmittedCount) {
      return Optional.of(
          "the noise hides how the hazard changes over the follow-up, so the bias of the fit has no bound; end bins where follow-up ends, use fewer strata or levels, or raise epsilon");
    }
    Optional<EstimatingEquations.Root> root = table.fitModel();
    Optional<EstimatingEquations.Root> coarse =
        measure.model() == Model.COX ? table.fitCoarseModel() : root;
    if (root.isEmpty() || coarse.isEmpty()) {
      return Optional.of(
          "the terms are collinear with each other or with the strata, at least within the noise; drop or combine some, or raise epsilon");
    }
    boolean protectsPairs = protectsLevelPairs();
    List<Optional<String>> causes = listCauses(root.get(), protectsPairs);
    int[] shownIndexes =
        IntStream.range(0, causes.size())
            .map(x ->
                causes.get(x).isPresent()
                    ? -1
                    : x < interceptCount ? 0 : findColumn(levels.get(x - interceptCount)))
            .toArray();
    RealMatrix jacobian = createJacobian();
    new RegressionFit(
            jacobian.operate(root.get().coefficients()).toArray(),
            jacobian
                .multiply(computeCovariance(root.get(), coarse.get(), events))
                .multiplyTransposed(jacobian),
            shownIndexes)
        .writeFit(
            cell, RegressionFit.getRatioField(measure.model()), x -> causes.get(x).orElseThrow());
    if (!protectsPairs && cell.hasNonNull("covariance")) {
      cell.putNull("covariance");
      Estimates.appendNote(
          cell,
          "covariance is null: some pair of levels or value of a number has too few events; merge levels");
    }
    return Optional.empty();
  }

  /**
   * A baseline that is constant within intervals has a bias that grows at least in proportion to
   * their widths. So the distance from the fit on {@code coarse} intervals of twice the width
   * bounds it.
   */
  private RealMatrix computeCovariance(
      EstimatingEquations.Root root, EstimatingEquations.Root coarse, Released.NoisyCount events) {
    double dispersion = 1;
    if (measure.model() == Model.POISSON) {
      double nonEvents = cells.sumCells(List.of(layout.getNonEventCell(0))).count();
      dispersion =
          SummaryEstimators.boundDispersion(
              Double.POSITIVE_INFINITY, Math.round(events.value()), Math.round(nonEvents));
    }
    double noiseRatio = Estimates.getNoiseQuantile(released) / Estimates.NORMAL_QUANTILE;
    RealMatrix covariance =
        root.sampling()
            .scalarMultiply(dispersion * released.getDesignEffect())
            .add(root.noise().scalarMultiply(noiseRatio * noiseRatio));
    double[] widenings = new double[covariance.getRowDimension()];
    Arrays.fill(widenings, 1);
    for (Level level : fittedLevels) {
      int column = findColumn(level);
      double bias =
          Math.abs(coarse.coefficients().getEntry(column) - root.coefficients().getEntry(column));
      covariance.setEntry(
          column, column, Estimates.addBiasBound(covariance.getEntry(column, column), bias));
      widenings[column] =
          Math.max(
              ThresholdSelection.computeErrorWidening(released, countSupport(level)),
              ThresholdSelection.computeErrorWidening(
                  released, countSupport(new Level(level.term, 0))));
    }
    var widening = new DiagonalMatrix(widenings);
    return widening.multiply(covariance).multiply(widening);
  }

  /** Returns, for each of the result's terms, why it is null. */
  private List<Optional<String>> listCauses(EstimatingEquations.Root root, boolean protectsPairs) {
    var causes = new ArrayList<Optional<String>>();
    if (interceptCount > 0) {
      causes.add(
          levels.stream().flatMap(x -> findRareLevel(new Level(x.term, 0)).stream()).findFirst());
    }
    for (Level level : levels) {
      Optional<String> cause =
          findRareLevel(new Level(level.term, 0)).or(() -> findRareLevel(level));
      int column = findColumn(level);
      // Strata can leave few persons to compare, as a rare pair of levels can.
      if (cause.isEmpty()
          && (!protectsPairs || layout.countStrata() > 1)
          && NullCoefficients.restsOnFewUnits(
              root.sampling().getEntry(column, column), measure.model(), released)) {
        cause = Optional.of(NullCoefficients.NEARLY_COLLINEAR);
      }
      causes.add(cause);
    }
    return causes;
  }

  private Optional<String> findRareLevel(Level level) {
    Released.NoisyCount support = countSupport(level);
    if (support.provesMinimum() && isEstimable(support)) {
      return Optional.empty();
    }
    return Optional.of(
        "the cohort is too small for this epsilon: %s of '%s' must have about %d %s; merge levels, or raise epsilon"
            .formatted(
                isNumber(level.term)
                    ? "the less frequent values"
                    : level.level == 0 ? "the reference level" : "a level",
                measure.covariates().get(level.term).name(),
                (long) Math.ceil(support.threshold()),
                measure.time() == null ? "events and as many non-events" : "events"));
  }

  /** The inverse of the covariance has about the events of each pair of levels. */
  private boolean protectsLevelPairs() {
    for (int first = 0; first < measure.covariates().size(); first++) {
      for (int second = 0; second < (isNumber(first) ? first + 1 : first); second++) {
        Map<List<Long>, List<Integer>> pairs = new HashMap<>();
        for (int pattern : fittedPatterns) {
          long[] values = patternLevels.get(pattern);
          pairs
              .computeIfAbsent(List.of(values[first], values[second]), _ -> new ArrayList<>())
              .add(pattern);
        }
        if (!pairs.values().stream()
            .map(this::countSupport)
            .allMatch(x -> x.provesMinimum() || released.hidesSmallCount(x.noiseVariance()))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * The variance factors are those of {@code peers}, since one value of a number has few events.
   */
  private SegmentTable.Pattern createPattern(int pattern, List<Integer> peers) {
    RealVector design = new ArrayRealVector(interceptCount + fittedLevels.size(), 1);
    fittedLevels.forEach(
        level -> design.setEntry(findColumn(level), getDesignValue(pattern, level)));
    return new SegmentTable.Pattern(
        pattern,
        design,
        cells.estimateVarianceFactor(listEventCells(peers)),
        measure.time() == null ? cells.estimateVarianceFactor(listNonEventCells(peers)) : 1);
  }

  /** A number is mapped to -1/2 to 1/2. */
  private double getDesignValue(int pattern, Level level) {
    if (isNumber(level.term)) {
      return (double) patternLevels.get(pattern)[level.term]
              / measure.covariates().get(level.term).value().range()
          - 0.5;
    }
    return hasLevel(pattern, level) ? 1 : 0;
  }

  /** Returns the map from the coefficients of the design to those in the numbers' own units. */
  private RealMatrix createJacobian() {
    RealMatrix jacobian =
        MatrixUtils.createRealIdentityMatrix(interceptCount + fittedLevels.size());
    for (Level level : fittedLevels) {
      BoundedValue value = measure.covariates().get(level.term).value();
      if (isNumber(level.term)) {
        int column = findColumn(level);
        jacobian.setEntry(column, column, 1 / (value.range() * value.getStepSize()));
        if (interceptCount > 0) {
          jacobian.setEntry(0, column, -0.5 - (double) value.offset() / value.range());
        }
      }
    }
    return jacobian;
  }

  /** Returns the levels of a pattern, with the quarter of its range in place of each number. */
  private List<Long> coarsenPattern(int pattern) {
    long[] values = patternLevels.get(pattern);
    return IntStream.range(0, values.length)
        .mapToObj(x ->
            isNumber(x)
                ? 4 * values[x] / (measure.covariates().get(x).value().range() + 1)
                : values[x])
        .toList();
  }

  private boolean isNumber(int term) {
    return measure.covariates().get(term).isNumber();
  }

  private int findColumn(Level level) {
    return interceptCount + fittedLevels.indexOf(level);
  }

  /** A number's support is that outside its most frequent value. */
  private Released.NoisyCount countSupport(Level level) {
    if (isNumber(level.term)) {
      Map<Long, List<Integer>> byValue =
          listPatterns().stream()
              .collect(
                  Collectors.groupingBy(
                      x -> patternLevels.get(x)[level.term], TreeMap::new, Collectors.toList()));
      return Stream.<Function<List<Integer>, List<Integer>>>of(
              this::listEventCells, this::listNonEventCells)
          .limit(measure.time() == null ? 2 : 1)
          .map(listCells -> {
            List<Integer> mode =
                Collections.max(
                    byValue.values(),
                    Comparator.comparingDouble(x -> cells.sumCells(listCells.apply(x)).count()));
            return cells.countUnits(
                listCells.apply(listPatterns().stream().filter(x -> !mode.contains(x)).toList()));
          })
          .min(Comparator.comparingDouble(Released.NoisyCount::value))
          .orElseThrow();
    }
    return countSupport(listPatterns().stream().filter(x -> hasLevel(x, level)).toList());
  }

  /** Returns the events of {@code patterns} or, if fewer, a logistic model's non-events. */
  private Released.NoisyCount countSupport(List<Integer> patterns) {
    Released.NoisyCount events = cells.countUnits(listEventCells(patterns));
    if (measure.time() != null) {
      return events;
    }
    Released.NoisyCount nonEvents = cells.countUnits(listNonEventCells(patterns));
    return events.value() <= nonEvents.value() ? events : nonEvents;
  }

  private boolean isEstimable(Released.NoisyCount count) {
    return released.isEstimable(count.value(), count.noiseVariance());
  }

  private List<Integer> listEventCells(List<Integer> patterns) {
    return IntStream.range(0, layout.countStrata())
        .boxed()
        .flatMap(stratum -> patterns.stream().map(pattern -> layout.getEventCell(stratum, pattern)))
        .toList();
  }

  private List<Integer> listNonEventCells(List<Integer> patterns) {
    return patterns.stream().map(layout::getNonEventCell).toList();
  }

  private List<Integer> listPatterns() {
    return IntStream.range(0, patternLevels.size()).boxed().toList();
  }

  private boolean hasLevel(int pattern, Level level) {
    return patternLevels.get(pattern)[level.term] == level.level;
  }
}
