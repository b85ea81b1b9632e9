package org.ruvale.query.result;

import static org.hipparchus.linear.MatrixUtils.createRealIdentityMatrix;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hipparchus.linear.RealMatrix;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.result.GeneralizedLinearModel.Row;
import org.ruvale.query.result.GeneralizedLinearModel.Solution;
import org.ruvale.query.result.PatternTable.Cell;
import tools.jackson.databind.node.ObjectNode;

/**
 * The logistic, Poisson or Cox fit of one group; a Cox model is a Poisson model with one level for
 * each interval. A level whose events the noise hides is left out with its units. A level with too
 * few events to release stays in the fit, and only its coefficient is null.
 */
final class PatternEstimator {
  /** The left-out events, in standard deviations of all events, from which there is no fit. */
  private static final double MAX_OMITTED_DEVIATIONS = 1.5;

  /** A coefficient's information must exceed its noise by this many standard deviations. */
  private static final double MIN_SIGNAL_TO_NOISE = 4;

  private static final int NUMBER = -1;

  /** A column of the design after the intercept: a level's indicator, or a number's level. */
  private record Column(int term, int level) {}

  /** The lesser of some cells' events and, in a logistic model, non-events. */
  private record Support(double count, int termCount) {}

  private final Measure.PatternRegression measure;
  private final Released released;
  private final int[] levelCounts;
  private final List<Cell> cells;
  private final List<BitSet> omittedLevels = new ArrayList<>();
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
    boolean describesCohort = omitRareLevels() <= maxOmittedCount && !keptCells.isEmpty();
    // Without the omitted levels, the difference from another count would give their few units.
    double count = cells.stream().mapToDouble(x -> x.countUnits(0) + x.countUnits(1)).sum();
    cell.put("count", Math.round(count)).set("terms", RegressionFit.formatTerms(measure));
    if (!describesCohort) {
      RegressionFit.writeNoFit(
          cell,
          ratioField,
          "the cohort is too small for this epsilon: the noise hides the events of so many levels"
              + " that a fit without them would be biased; use fewer covariates, levels or bins");
      return;
    }
    List<Column> columns = listColumns();
    var model =
        new GeneralizedLinearModel(
            cells.stream().map(x -> new Row(x, createDesignRow(x, columns))).toList(),
            measure.model() == Model.LOGISTIC);
    Optional<Solution> solution = model.fitCoefficients();
    if (solution.isEmpty()) {
      RegressionFit.writeNoFit(cell, ratioField, Estimates.UNSTABLE_FIT);
      return;
    }
    summarizeFit(model, solution.get(), columns).writeFit(cell, ratioField);
  }

  /** Leaves out levels until all others are estimable, and returns the events that they had. */
  private double omitRareLevels() {
    double omittedCount = 0;
    int previousSize;
    do {
      previousSize = keptCells.size();
      for (int term = 0; term < levelCounts.length; term++) {
        for (int level = 0; level < levelCounts[term] && !isNumber(term); level++) {
          Support support = measureLevel(term, level);
          if (support.termCount > 0 && !isEstimable(support)) {
            omittedLevels.get(term).set(level);
            // Partial likelihood does not depend on which intervals it covers.
            omittedCount += term < measure.covariates().size() ? Math.max(0, support.count) : 0;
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
    for (int term = 0; term < levelCounts.length; term++) {
      BitSet omitted = omittedLevels.get(term);
      if (isNumber(term)) {
        if (isEstimable(measureVariation(term))) {
          columns.add(new Column(term, NUMBER));
        }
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
      GeneralizedLinearModel model, Solution solution, List<Column> columns) {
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
    double binningBias = PatternTable.estimateBinningBias(cells);
    for (int index = 1; index <= columns.size(); index++) {
      double bias = binningBias * solution.coefficients()[index];
      covariance.addToEntry(index, index, bias * bias);
    }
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
        jacobian.multiply(covariance).multiplyTransposed(jacobian),
        Arrays.stream(listReleasableIndexes(columns))
            .map(i -> isStable.test(i) ? i : -1)
            .toArray());
  }

  /** A coefficient and its standard error give the counts of its level and of the reference. */
  private int[] listReleasableIndexes(List<Column> columns) {
    var indexes = new ArrayList<Integer>();
    boolean hasIntercept = true;
    for (int term = 0; term < measure.covariates().size(); term++) {
      if (isNumber(term)) {
        boolean isShown = provesMinimum(measureVariation(term));
        indexes.add(isShown ? findIndex(columns, new Column(term, NUMBER)) : -1);
        hasIntercept &= isShown;
        continue;
      }
      boolean hasReference = provesMinimum(measureLevel(term, 0));
      hasIntercept &= hasReference;
      for (int level = 1; level < levelCounts[term]; level++) {
        boolean isShown = hasReference && provesMinimum(measureLevel(term, level));
        indexes.add(isShown ? findIndex(columns, new Column(term, level)) : -1);
      }
    }
    if (measure.model() != Model.COX) {
      indexes.addFirst(hasIntercept ? 0 : -1);
    }
    return indexes.stream().mapToInt(Integer::intValue).toArray();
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
    return IntStream.range(0, termCount).noneMatch(x -> omittedLevels.get(x).get(cell.levels()[x]));
  }

  private boolean isNumber(int term) {
    return term < measure.covariates().size() && measure.covariates().get(term).isNumber();
  }
}
