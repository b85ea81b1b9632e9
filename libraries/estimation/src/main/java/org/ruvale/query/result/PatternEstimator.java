package org.ruvale.query.result;

import static java.util.Objects.requireNonNull;
import static org.hipparchus.linear.MatrixUtils.createRealIdentityMatrix;
import static org.hipparchus.linear.MatrixUtils.createRealMatrix;
import static org.hipparchus.linear.MatrixUtils.createRealVector;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hipparchus.linear.DiagonalMatrix;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.disclosure.MeasureStatistics;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.result.GeneralizedLinearModel.Row;
import org.ruvale.query.result.GeneralizedLinearModel.Solution;
import org.ruvale.query.result.PatternTable.Cell;
import tools.jackson.databind.node.ObjectNode;

/**
 * The logistic, Poisson or Cox fit of one group. A level whose events the noise hides is left out
 * with its units, and so are a Cox model's intervals after the end of follow-up. A level with too
 * few events to release stays in the fit, and only its coefficient is null.
 */
final class PatternEstimator {
  /** The left-out events, in standard deviations of all events, from which there is no fit. */
  private static final double MAX_OMITTED_DEVIATIONS = 1.5;

  /** A coefficient's information must exceed its noise by this many standard deviations. */
  private static final double MIN_SIGNAL_TO_NOISE = 4;

  /** Fewer units than this many standard deviations of their noise may be none. */
  private static final double MAX_EMPTY_DEVIATIONS = 3;

  /**
   * If more than this share of the units that enter an interval have their event in it, the
   * person-time no longer determines the order of the events, and a Cox estimate is attenuated.
   */
  private static final double MAX_INTERVAL_RISK = 0.85;

  /** The same for an interval's events divided by its mean risk set, whatever its censoring. */
  private static final double MAX_INTERVAL_HAZARD = 4;

  /** The share of all events in such intervals from which there is no fit. */
  private static final double MAX_UNORDERED_SHARE = 0.5;

  /** A note explains a standard error that the bins more than double. */
  private static final double MAX_UNNOTED_VARIANCE_RATIO = 4;

  private static final int NUMBER = -1;

  /** A column of the design after the intercept: a level's indicator, or a number's level. */
  private record Column(int term, int level) {}

  /** The lesser of some cells' events and, in a logistic model, non-events. */
  private record Support(double count, int termCount) {}

  private final Measure.PatternRegression measure;
  private final Released released;
  private final int[] levelCounts;
  private List<Cell> cells;
  private final List<BitSet> omittedLevels = new ArrayList<>();
  private final Set<Cell> emptyCells = Sets.newIdentityHashSet();
  private List<Cell> keptCells;

  PatternEstimator(Measure.PatternRegression measure, Released released) {
    this.measure = measure;
    this.released = released;
    levelCounts = PatternTable.listLevelCounts(measure);
    cells = PatternTable.readCells(measure, levelCounts, released);
    keptCells = cells;
    IntStream.of(levelCounts).forEach(_ -> omittedLevels.add(new BitSet()));
  }

  void writeCell(ObjectNode cell) {
    String ratioField = RegressionFit.getRatioField(measure.model());
    Support total = measureSupport(0, _ -> true);
    double maxOmittedCount =
        MAX_OMITTED_DEVIATIONS
            * Math.sqrt(Math.max(0, total.count) + released.getCountVariance(total.termCount));
    double emptyCount = measure.model() == Model.COX ? omitEmptyPatterns() : 0;
    double lateCount = omitUnfollowedIntervals();
    double omittedCount = emptyCount + lateCount + omitRareLevels();
    boolean describesCohort = omittedCount <= maxOmittedCount && !keptCells.isEmpty();
    // Without the omitted levels, the difference from another count would give their few units.
    double count = countUnits(cells);
    cell.put("count", Math.round(count)).set("terms", RegressionFit.formatTerms(measure));
    if (!describesCohort) {
      RegressionFit.writeNoFit(
          cell,
          ratioField,
          lateCount > maxOmittedCount
              ? Estimates.COARSE_BINS
              : "the cohort is too small for this epsilon: the noise hides the events of so many"
                  + " levels that a fit without them would be biased; use fewer covariates, levels"
                  + " or bins");
      return;
    }
    if (measure.model() == Model.COX
        && countUnorderedEvents() > MAX_UNORDERED_SHARE * total.count) {
      RegressionFit.writeNoFit(cell, ratioField, Estimates.COARSE_BINS);
      return;
    }
    Optional<String> failure = tryWriteFit(cell, ratioField);
    if ((failure.isPresent() || cell.get("coefficients").isNull())
        && measure.model() == Model.COX
        && omitUnfollowedCells(maxOmittedCount - omittedCount)) {
      cell.remove(List.of("warning", "note"));
      failure = tryWriteFit(cell, ratioField);
    }
    failure.ifPresent(reason -> RegressionFit.writeNoFit(cell, ratioField, reason));
  }

  /** Writes the fit of {@link #keptCells} to {@code cell}, or returns why there is none. */
  private Optional<String> tryWriteFit(ObjectNode cell, String ratioField) {
    // Without its column, a number would confound the other coefficients.
    for (int term = 0; term < measure.covariates().size(); term++) {
      if (isNumber(term) && !isEstimable(measureVariation(term))) {
        return Optional.of(
            NullCoefficients.describeHiddenNumber(measure.covariates().get(term).name()));
      }
    }
    List<Column> columns = listColumns();
    var model =
        new GeneralizedLinearModel(
            cells.stream().map(x -> new Row(x, createDesignRow(x, columns))).toList(),
            measure.model() == Model.LOGISTIC);
    Optional<PartialLikelihood> cox =
        Optional.ofNullable(measure.followUp())
            .filter(_ -> measure.model() == Model.COX)
            .map(followUp -> new PartialLikelihood(model.rows(), followUp));
    Function<double[], GeneralizedLinearModel> modelAt =
        coefficients -> cox.map(x -> x.profileBaseline(coefficients)).orElse(model);
    Optional<Solution> solution = model.fitCoefficients(modelAt);
    if (solution.isEmpty()) {
      return Optional.of(
          listRareLevelCauses().stream()
              .flatMap(Optional::stream)
              .findFirst()
              .orElseGet(() -> explainInstability(columns)));
    }
    double[] coefficients = solution.get().coefficients();
    double[] biases =
        cox.map(x -> x.estimateBias(solution.get())).orElse(new double[coefficients.length]);
    Optional<double[]> peakBiases =
        cox.map(x -> x.boundPeakBias(solution.get(), released.getCountVariance(1)))
            .orElse(Optional.of(new double[coefficients.length]));
    if (peakBiases.isEmpty()) {
      return Optional.of(Estimates.UNORDERED_CENSORINGS);
    }
    List<Optional<String>> causes = listRareLevelCauses();
    GeneralizedLinearModel fitted = modelAt.apply(coefficients);
    RegressionFit fit = summarizeFit(fitted, solution.get(), columns, biases, peakBiases.get());
    int[] indexes = listReleasableIndexes(columns);
    fit.writeFit(
        cell,
        ratioField,
        x ->
            causes
                .get(x)
                .orElseGet(() ->
                    restsOnFewUnits(indexes[x], solution.get(), columns)
                        ? NullCoefficients.NEARLY_COLLINEAR
                        : explainInstability(columns)));
    if (cox.isPresent()) {
      double[] noBiases = new double[biases.length];
      RealMatrix unbinned =
          summarizeFit(fitted, solution.get(), columns, noBiases, noBiases).covariance();
      if (IntStream.of(fit.shownIndexes())
          .anyMatch(x ->
              x >= 0
                  && fit.covariance().getEntry(x, x)
                      > MAX_UNNOTED_VARIANCE_RATIO * unbinned.getEntry(x, x))) {
        Estimates.appendNote(
            cell,
            "most of some standard_errors allows for the unknown order of the exits within a bin;"
                + " add edges where events cluster or a level's follow-up ends");
      }
    }
    if (cell.hasNonNull("covariance") && !protectsLevelPairs()) {
      cell.putNull("covariance");
      Estimates.appendNote(
          cell,
          "covariance is null: some pair of levels or value of a number has too few persons; merge levels");
    }
    return Optional.empty();
  }

  /** Whether the standard error at {@code index} could count the few units of a pair of levels. */
  private boolean restsOnFewUnits(int index, Solution solution, List<Column> columns) {
    return index > 0
        && columns.get(index - 1).level != NUMBER
        && NullCoefficients.restsOnFewUnits(
            solution.inverseInformation().getEntry(index, index), measure.model(), released)
        && !protectsLevelPairs();
  }

  private String explainInstability(List<Column> columns) {
    RealMatrix gram = createRealMatrix(1 + columns.size(), 1 + columns.size());
    for (Cell cell : keptCells) {
      RealVector row = createRealVector(createDesignRow(cell, columns));
      gram = gram.add(row.outerProduct(row).scalarMultiply(countUnits(List.of(cell))));
    }
    return NullCoefficients.explainInstability(
        gram, columns.stream().map(x -> measure.covariates().get(x.term).name()).toList());
  }

  /**
   * The inverse of the covariance has the weighted units of each two terms' pairs of levels, and
   * the moments of a number, which can give the units of each of its values.
   */
  private boolean protectsLevelPairs() {
    return IntStream.range(0, measure.covariates().size())
        .allMatch(first ->
            IntStream.range(0, isNumber(first) ? first + 1 : first)
                .allMatch(second -> protectsCells(first, second)));
  }

  /** Whether each cell of two terms' table has enough units, or a noise that hides them. */
  private boolean protectsCells(int first, int second) {
    int rowsPerCell = 2 * cells.getFirst().exitCounts()[0].length;
    return keptCells.stream()
        .collect(Collectors.groupingBy(x -> List.of(x.levels()[first], x.levels()[second])))
        .values()
        .stream()
        .allMatch(members ->
            released.provesMinimum(countUnits(members), rowsPerCell * members.size())
                || released.hidesSmallCount(
                    released.getCountVariance(rowsPerCell * members.size())));
  }

  /**
   * Ends each pattern's follow-up at the first interval whose entrants the noise hides. A high
   * relative risk multiplies the noise of such a cell, which can make its risk set negative.
   *
   * @return false, without a change, if no cell qualifies or their events exceed {@code
   *     maxEventCount}
   */
  private boolean omitUnfollowedCells(double maxEventCount) {
    int intervalCount = levelCounts[levelCounts.length - 1];
    var members = new ArrayList<Cell>();
    for (List<Cell> pattern : Lists.partition(cells, intervalCount)) {
      IntStream.range(1, intervalCount)
          .mapToObj(interval -> pattern.subList(interval, intervalCount))
          .filter(later ->
              countUnits(later)
                  < MAX_EMPTY_DEVIATIONS
                      * Math.sqrt(released.getCountVariance(4 * later.size() + 1)))
          .findFirst()
          .ifPresent(members::addAll);
    }
    members.removeIf(x -> !hasKeptLevels(x, levelCounts.length));
    double eventCount = members.stream().mapToDouble(x -> x.countUnits(1)).sum();
    double deviation = Math.sqrt(released.getCountVariance(2 * members.size()));
    if (members.isEmpty() || eventCount - deviation > maxEventCount) {
      return false;
    }
    emptyCells.addAll(members);
    // The noise of those cells also leaves the risk sets of the earlier intervals.
    cells =
        Lists.partition(cells, intervalCount).stream()
            .flatMap(pattern -> {
              double count = countUnits(pattern.stream().filter(emptyCells::contains).toList());
              return pattern.stream()
                  .map(x ->
                      emptyCells.contains(x)
                          ? x
                          : x.withExposure(x.exposure() - count * x.fullExposure()));
            })
            .toList();
    keptCells = cells.stream().filter(x -> hasKeptLevels(x, levelCounts.length)).toList();
    return true;
  }

  /**
   * Leaves out the patterns that the noise does not distinguish from empty ones, each alone and all
   * together, and returns a low estimate of their events. An impossible pattern, such as two stages
   * at once, has a high predicted risk that multiplies its noise in every risk set.
   */
  private double omitEmptyPatterns() {
    int intervalCount = levelCounts[levelCounts.length - 1];
    double deviation = Math.sqrt(released.getCountVariance(4 * intervalCount + 1));
    List<List<Cell>> patterns =
        Lists.partition(cells, intervalCount).stream()
            .filter(pattern -> countUnits(pattern) < MAX_EMPTY_DEVIATIONS * deviation)
            .toList();
    List<Cell> members = patterns.stream().flatMap(List::stream).toList();
    double totalDeviation = deviation * Math.sqrt(patterns.size());
    if (countUnits(members) >= MAX_EMPTY_DEVIATIONS * totalDeviation) {
      return 0;
    }
    emptyCells.addAll(members);
    keptCells = cells.stream().filter(x -> hasKeptLevels(x, levelCounts.length)).toList();
    return Math.max(0, members.stream().mapToDouble(x -> x.countUnits(1)).sum() - totalDeviation);
  }

  private static double countUnits(List<Cell> members) {
    return members.stream().mapToDouble(x -> x.countUnits(0) + x.countUnits(1)).sum();
  }

  /**
   * Ends a Cox model's follow-up at the first interval whose mean risk set the noise hides, and
   * returns a low estimate of the events from there on.
   */
  private double omitUnfollowedIntervals() {
    int term = levelCounts.length - 1;
    for (int interval = 0;
        interval < levelCounts[term] && measure.model() == Model.COX;
        interval++) {
      int first = interval;
      double meanAtRisk =
          keptCells.stream()
              .filter(x -> x.levels()[term] == first)
              .mapToDouble(x -> x.exposure() / x.fullExposure())
              .sum();
      Support later = measureSupport(term, other -> other >= first);
      double deviation = Math.sqrt(released.getCountVariance(later.termCount));
      if (meanAtRisk <= MIN_SIGNAL_TO_NOISE * deviation) {
        omittedLevels.get(term).set(first, levelCounts[term]);
        keptCells = cells.stream().filter(x -> hasKeptLevels(x, levelCounts.length)).toList();
        return Math.max(0, later.count - deviation);
      }
    }
    return 0;
  }

  /**
   * Returns the events of the intervals that exceed {@link #MAX_INTERVAL_RISK} or {@link
   * #MAX_INTERVAL_HAZARD}. An interval of one step of the query's time has only ties.
   */
  private double countUnorderedEvents() {
    List<Long> widths = requireNonNull(measure.followUp()).widths();
    int term = levelCounts.length - 1;
    double unorderedCount = 0;
    double entrantCount = 0;
    for (int interval = widths.size() - 1; interval >= 0; interval--) {
      int current = interval;
      List<Cell> members = keptCells.stream().filter(x -> x.levels()[term] == current).toList();
      entrantCount += countUnits(members);
      double eventCount = members.stream().mapToDouble(x -> x.countUnits(1)).sum();
      double meanAtRisk = members.stream().mapToDouble(x -> x.exposure() / x.fullExposure()).sum();
      if (widths.get(interval) > FollowUp.COX_STEP_DIVISOR
          && (eventCount > MAX_INTERVAL_RISK * entrantCount
              || eventCount > MAX_INTERVAL_HAZARD * meanAtRisk)) {
        unorderedCount += eventCount;
      }
    }
    return unorderedCount;
  }

  /** Leaves out levels until all others are estimable, and returns the events that they had. */
  private double omitRareLevels() {
    double omittedCount = 0;
    int previousSize;
    do {
      previousSize = keptCells.size();
      for (int term = 0; term < measure.covariates().size(); term++) {
        for (int level = 0; level < levelCounts[term] && !isNumber(term); level++) {
          Support support = measureLevel(term, level);
          if (!omittedLevels.get(term).get(level) && !isEstimable(support)) {
            omittedLevels.get(term).set(level);
            omittedCount += Math.max(0, support.count);
            keptCells = cells.stream().filter(x -> hasKeptLevels(x, levelCounts.length)).toList();
          }
        }
      }
    } while (keptCells.size() < previousSize);
    return omittedCount;
  }

  /** The first level of a term that is not left out is the reference of the fit. */
  private List<Column> listColumns() {
    var columns = new ArrayList<Column>();
    for (int term = 0; term < measure.covariates().size(); term++) {
      BitSet omitted = omittedLevels.get(term);
      if (isNumber(term)) {
        columns.add(new Column(term, NUMBER));
        continue;
      }
      for (int level = omitted.nextClearBit(0) + 1; level < levelCounts[term]; level++) {
        if (!omitted.get(level)) {
          columns.add(new Column(term, level));
        }
      }
    }
    return columns;
  }

  private double[] createDesignRow(Cell cell, List<Column> columns) {
    double[] row = new double[1 + columns.size()];
    if (hasKeptLevels(cell, levelCounts.length)) {
      row[0] = 1;
      for (int index = 1; index < row.length; index++) {
        Column column = columns.get(index - 1);
        int level = cell.levels()[column.term];
        row[index] = column.level == NUMBER ? level : level == column.level ? 1 : 0;
      }
    }
    return row;
  }

  /** Adds the noise to the covariance, and converts levels to the numbers' own units. */
  private RegressionFit summarizeFit(
      GeneralizedLinearModel model,
      Solution solution,
      List<Column> columns,
      double[] biases,
      double[] peakBiases) {
    RealMatrix inverse = solution.inverseInformation();
    double noise = released.getCountVariance(1);
    double dispersion =
        measure.model() == Model.POISSON ? PatternTable.estimateDispersion(cells) : 1;
    RealMatrix covariance =
        inverse
            .scalarMultiply(dispersion * released.getDesignEffect())
            .add(
                inverse
                    .multiply(model.computeScoreNoise(solution.coefficients()))
                    .multiply(inverse)
                    .scalarMultiply(noise));
    for (int index = 1; index <= columns.size(); index++) {
      double excessDispersion =
          Math.max(0, estimateDispersion(columns.get(index - 1)) - dispersion);
      covariance.addToEntry(
          index,
          index,
          biases[index] * biases[index]
              + excessDispersion * released.getDesignEffect() * inverse.getEntry(index, index));
      covariance.setEntry(
          index,
          index,
          Estimates.addBiasBound(covariance.getEntry(index, index), peakBiases[index]));
    }
    RealMatrix widening = new DiagonalMatrix(listSelectionWidenings(columns));
    RealMatrix jacobian = createRealIdentityMatrix(1 + columns.size());
    for (int index = 1; index <= columns.size(); index++) {
      Column column = columns.get(index - 1);

      if (column.level == NUMBER) {
        RegressionTerm term = measure.covariates().get(column.term);
        BoundedValue value = term.value();
        jacobian.setEntry(index, index, 1 / value.getStepSize());
        jacobian.setEntry(0, index, (double) -value.offset());
      }
    }
    double[] informationNoise = model.computeInformationNoise(solution);
    IntPredicate isStable =
        i ->
            i >= 0
                && inverse.getEntry(i, i)
                    > MIN_SIGNAL_TO_NOISE * Math.sqrt(noise * informationNoise[i]);
    return new RegressionFit(
        jacobian.operate(solution.coefficients()),
        widening
            .multiply(jacobian)
            .multiply(covariance)
            .multiplyTransposed(jacobian)
            .multiply(widening),
        Arrays.stream(listReleasableIndexes(columns))
            .map(i -> isStable.test(i) && !restsOnFewUnits(i, solution, columns) ? i : -1)
            .toArray());
  }

  /** Returns the larger dispersion of a Poisson model's level and of its reference, or else 1. */
  private double estimateDispersion(Column column) {
    if (measure.model() != Model.POISSON || column.level == NUMBER) {
      return 1;
    }
    return IntStream.of(0, column.level)
        .mapToObj(level -> keptCells.stream().filter(x -> x.levels()[column.term] == level))
        .mapToDouble(members -> PatternTable.estimateDispersion(members.toList()))
        .max()
        .orElseThrow();
  }

  /**
   * Returns the factor of each standard error, with the intercept's first. A coefficient is shown
   * if its level and the reference pass a threshold, so near it chance has often raised them.
   */
  private double[] listSelectionWidenings(List<Column> columns) {
    double[] widenings = new double[1 + columns.size()];
    widenings[0] = computeSelectionWidening(measureSupport(0, _ -> true));
    for (int index = 1; index < widenings.length; index++) {
      Column column = columns.get(index - 1);
      double reference =
          computeSelectionWidening(
              column.level == NUMBER
                  ? measureVariation(column.term)
                  : measureLevel(column.term, 0));
      widenings[0] = Math.max(widenings[0], reference);
      widenings[index] =
          column.level == NUMBER
              ? reference
              : Math.max(
                  reference, computeSelectionWidening(measureLevel(column.term, column.level)));
    }
    return widenings;
  }

  private double computeSelectionWidening(Support support) {
    return ThresholdSelection.computeErrorWidening(
        released,
        new Released.NoisyCount(
            support.count,
            released.getCountVariance(support.termCount),
            released.getThreshold(support.termCount)));
  }

  /** Returns the index in the fit of each of the result's terms, or -1 if it may not be shown. */
  private int[] listReleasableIndexes(List<Column> columns) {
    var indexes = new ArrayList<Integer>(measure.model() == Model.COX ? List.of() : List.of(0));
    for (int term = 0; term < measure.covariates().size(); term++) {
      for (int level = 1; level < (isNumber(term) ? 2 : levelCounts[term]); level++) {
        indexes.add(findIndex(columns, new Column(term, isNumber(term) ? NUMBER : level)));
      }
    }
    List<Optional<String>> causes = listRareLevelCauses();
    return IntStream.range(0, indexes.size())
        .map(index -> causes.get(index).isEmpty() ? indexes.get(index) : -1)
        .toArray();
  }

  /**
   * Returns, for each of the result's terms, the threshold that it fails. A coefficient and its
   * standard error give the counts of its level and of the reference.
   */
  private List<Optional<String>> listRareLevelCauses() {
    var causes = new ArrayList<Optional<String>>();
    Optional<String> interceptCause = Optional.empty();
    for (int term = 0; term < measure.covariates().size(); term++) {
      String name = "'" + measure.covariates().get(term).name() + "'";
      Optional<String> referenceCause =
          isNumber(term)
              ? findNumberCause(term, name)
              : findCause(measureLevel(term, 0), "the reference level of " + name);
      interceptCause = interceptCause.or(() -> referenceCause);
      for (int level = 1; level < (isNumber(term) ? 2 : levelCounts[term]); level++) {
        causes.add(
            isNumber(term) || referenceCause.isPresent()
                ? referenceCause
                : findCause(measureLevel(term, level), "a level"));
      }
    }
    if (measure.model() != Model.COX) {
      causes.addFirst(interceptCause);
    }
    return causes;
  }

  /** The count and two standard errors give the units of each of three values. */
  private Optional<String> findNumberCause(int term, String name) {
    Optional<String> cause =
        findCause(measureVariation(term), "the less frequent values of " + name);
    return cause.isEmpty()
            && levelCounts[term] == MeasureStatistics.MOMENT_COUNT
            && !protectsCells(term, term)
        ? Optional.of(
            "one of the three values of " + name + " has too few persons; give it two bins")
        : cause;
  }

  private Optional<String> findCause(Support support, String subject) {
    if (provesMinimum(support)) {
      return Optional.empty();
    }
    return Optional.of(
        ("the cohort is too small for this epsilon: %s must have about %d %s; merge levels, or raise"
                + " epsilon")
            .formatted(
                subject,
                (long) Math.ceil(released.getThreshold(support.termCount)),
                measure.model() == Model.LOGISTIC ? "events and as many non-events" : "events"));
  }

  private static int findIndex(List<Column> columns, Column column) {
    return columns.contains(column) ? 1 + columns.indexOf(column) : -1;
  }

  private Support measureLevel(int term, int level) {
    return measureSupport(term, other -> other == level);
  }

  /** Returns the support outside a number's most frequent level. */
  private Support measureVariation(int term) {
    return IntStream.range(0, levelCounts[term])
        .mapToObj(level -> measureSupport(term, other -> other != level))
        .reduce((a, b) -> a.count <= b.count ? a : b)
        .orElseThrow();
  }

  private Support measureSupport(int term, IntPredicate levels) {
    double[] counts = new double[2];
    int termCount = 0;
    for (Cell cell : keptCells) {
      if (levels.test(cell.levels()[term])) {
        Arrays.setAll(counts, event -> counts[event] + cell.countUnits(event));
        termCount += cell.exitCounts()[1].length;
      }
    }
    return new Support(
        measure.model() == Model.LOGISTIC ? Math.min(counts[0], counts[1]) : counts[1], termCount);
  }

  private boolean isEstimable(Support support) {
    return released.isEstimable(support.count, released.getCountVariance(support.termCount));
  }

  private boolean provesMinimum(Support support) {
    return released.provesMinimum(support.count, support.termCount);
  }

  private boolean hasKeptLevels(Cell cell, int termCount) {
    return !emptyCells.contains(cell)
        && IntStream.range(0, termCount).noneMatch(x -> omittedLevels.get(x).get(cell.levels()[x]));
  }

  private boolean isNumber(int term) {
    return term < measure.covariates().size() && measure.covariates().get(term).isNumber();
  }
}
