package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.DiagonalMatrix;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.disclosure.SegmentStatistics;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.plan.Tabulation;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fit of a {@link Measure.SegmentRegression}. As in {@link PatternEstimator}, a level whose
 * events the noise hides is left out, and one with too few to release has a null coefficient.
 */
final class SegmentEstimator {
  /** The left-out events, in standard deviations of all events, from which there is no fit. */
  private static final double MAX_OMITTED_DEVIATIONS = 1.5;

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
      for (long level = 1; level <= measure.covariates().get(term).value().range(); level++) {
        levels.add(new Level(term, level));
      }
    }
    fittedLevels = levels.stream().filter(x -> isEstimable(countSupport(x))).toList();
    fittedPatterns =
        listPatterns().stream()
            .filter(pattern ->
                levels.stream().allMatch(x -> !hasLevel(pattern, x) || fittedLevels.contains(x)))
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
    var table =
        new SegmentTable(measure, cells, fittedPatterns.stream().map(this::createPattern).toList());
    var omittedCells = new ArrayList<>(table.listUnfollowedCells());
    omittedCells.addAll(
        listEventCells(listPatterns().stream().filter(x -> !fittedPatterns.contains(x)).toList()));
    Released.NoisyCount events = cells.countUnits(listEventCells(listPatterns()));
    if (cells.sumCells(omittedCells).count()
        > MAX_OMITTED_DEVIATIONS * Math.sqrt(events.value() + events.noiseVariance())) {
      return Optional.of(
          "the cohort is too small for this epsilon: the noise hides so many levels or strata that a fit without them would be biased; use fewer of them, or raise epsilon");
    }
    Optional<EstimatingEquations.Root> root = table.fitModel(1);
    Optional<EstimatingEquations.Root> coarse =
        measure.model() == Model.COX ? table.fitModel(2) : root;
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
    new RegressionFit(
            root.get().coefficients().toArray(),
            computeCovariance(root.get(), coarse.get(), events),
            shownIndexes)
        .writeFit(
            cell, RegressionFit.getRatioField(measure.model()), x -> causes.get(x).orElseThrow());
    if (!protectsPairs && cell.hasNonNull("covariance")) {
      cell.putNull("covariance");
      Estimates.appendNote(
          cell, "covariance is null: some pair of levels has too few events; merge levels");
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
                level.level == 0 ? "the reference level" : "a level",
                measure.covariates().get(level.term).name(),
                (long) Math.ceil(support.threshold()),
                measure.time() == null ? "events and as many non-events" : "events"));
  }

  /** The inverse of the covariance has about the events of each pair of levels. */
  private boolean protectsLevelPairs() {
    for (int first = 0; first < measure.covariates().size(); first++) {
      for (int second = 0; second < first; second++) {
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

  private SegmentTable.Pattern createPattern(int pattern) {
    RealVector design = new ArrayRealVector(interceptCount + fittedLevels.size(), 1);
    fittedLevels.forEach(
        level -> design.setEntry(findColumn(level), hasLevel(pattern, level) ? 1 : 0));
    return new SegmentTable.Pattern(
        pattern, design, cells.estimateVarianceFactor(listEventCells(List.of(pattern))));
  }

  private int findColumn(Level level) {
    return interceptCount + fittedLevels.indexOf(level);
  }

  private Released.NoisyCount countSupport(Level level) {
    return countSupport(listPatterns().stream().filter(x -> hasLevel(x, level)).toList());
  }

  /** Returns the events of {@code patterns} or, if fewer, a logistic model's non-events. */
  private Released.NoisyCount countSupport(List<Integer> patterns) {
    Released.NoisyCount events = cells.countUnits(listEventCells(patterns));
    if (measure.time() != null) {
      return events;
    }
    Released.NoisyCount nonEvents =
        cells.countUnits(patterns.stream().map(layout::getNonEventCell).toList());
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

  private List<Integer> listPatterns() {
    return IntStream.range(0, patternLevels.size()).boxed().toList();
  }

  private boolean hasLevel(int pattern, Level level) {
    return patternLevels.get(pattern)[level.term] == level.level;
  }
}
