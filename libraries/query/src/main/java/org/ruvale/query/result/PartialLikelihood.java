package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.fit.BinningBias;
import org.ruvale.query.fit.HazardPeaks;
import org.ruvale.query.fit.OrderingBias;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.result.GeneralizedLinearModel.Row;
import org.ruvale.query.result.GeneralizedLinearModel.Solution;
import org.ruvale.query.result.PatternTable.Cell;

/**
 * Cox's partial likelihood on a {@link PatternTable}. Each interval's events are compared with its
 * own risk set, so the score is linear in the events, and an interval needs no minimum of them.
 *
 * <p>The risk set is the interval's exposure. If the hazard falls within the interval, the events
 * are earlier than the exposure on average, and the units that leave were at risk for more of them.
 * So each exit is shifted by the difference of the two mean times.
 */
final class PartialLikelihood {
  /** The allowance for the error of a shift, relative to the shift. */
  private static final double RELATIVE_SHIFT_ERROR = 0.5;

  /**
   * The allowance, in interval widths, for changes of the hazard that leave the mean time equal.
   */
  private static final double ABSOLUTE_SHIFT_ERROR = 0.015;

  /** The same for the censorings' moment, which is 1.5 times as large if they are simultaneous. */
  private static final double RELATIVE_MOMENT_ERROR = 0.5;

  /** The allowance, in interval widths, for the order of censorings and {@link HazardPeaks}. */
  private static final double PEAK_SHIFT_ERROR = 0.9;

  /** A censoring with a smaller moment is near an edge, and counts only in part for a peak. */
  private static final double MIN_INNER_MOMENT = 0.04;

  /** A larger shift would give an early exit a negative exposure. */
  private static final double MAX_SHIFT = 0.2;

  /** The mean time of an interval's events minus that of its exposure, in interval widths. */
  private record Shift(double value, double error) {}

  /**
   * One interval at given coefficients.
   *
   * @param hazard the events divided by the shifted exposure, weighted by relative risk
   * @param mean of the design rows, with the same weights
   */
  private record RiskSet(double events, Shift shift, double hazard, RealVector mean) {}

  private final List<Row> rows;
  private final FollowUp followUp;
  private final int intervalCount;

  PartialLikelihood(List<Row> rows, FollowUp followUp) {
    this.rows = rows;
    this.followUp = followUp;
    intervalCount = followUp.widths().size();
  }

  /**
   * Returns the Poisson model whose score and information at {@code coefficients} are those of the
   * partial likelihood: its rows are centred, and its exposures include the baseline hazard.
   */
  GeneralizedLinearModel profileBaseline(double[] coefficients) {
    List<RiskSet> riskSets = listRiskSets(coefficients);
    var profiled = new ArrayList<Row>();
    for (Row row : rows) {
      RiskSet riskSet = riskSets.get(profiled.size() % intervalCount);
      Cell cell = row.cell();
      if (row.design()[0] == 0) {
        profiled.add(row);
        continue;
      }
      double[] centred = new ArrayRealVector(row.design()).subtract(riskSet.mean).toArray();
      centred[0] = 1;
      double factor =
          riskSet.hazard
              * computeRisk(row.design(), coefficients)
              / computeRisk(centred, coefficients);
      profiled.add(
          new Row(
              new Cell(
                  cell.levels(),
                  factor * cell.fullExposure(),
                  factor * cell.exitExposure(),
                  cell.exitCounts(),
                  cell.completedRows(),
                  factor * shiftExposure(cell, riskSet.shift)),
              centred));
    }
    return new GeneralizedLinearModel(profiled, false);
  }

  /**
   * Returns each coefficient's allowance for the unknown times within intervals and time steps.
   *
   * @param countVariance the noise variance of one statistic, in units
   */
  double[] estimateBias(Solution solution, double countVariance) {
    double[] coefficients = solution.coefficients();
    List<RiskSet> riskSets = listRiskSets(coefficients);
    double[] biases = new double[coefficients.length];
    double[] hazards = new double[intervalCount];
    double[] exposures = new double[intervalCount];
    for (int interval = 0; interval < intervalCount; interval++) {
      RiskSet riskSet = riskSets.get(interval);
      RealVector gradient = new ArrayRealVector(coefficients.length);
      double exposure = 0;
      for (Row row : listRows(interval)) {
        double weight =
            riskSet.hazard * computeRisk(row.design(), coefficients) * getExitWeight(row.cell());
        gradient.combineToSelf(1, weight, new ArrayRealVector(row.design()).subtract(riskSet.mean));
        exposure += row.cell().exposure() / row.cell().fullExposure();
      }
      RealVector influence = solution.inverseInformation().operate(gradient);
      Arrays.setAll(biases, i -> biases[i] + riskSet.shift.error * Math.abs(influence.getEntry(i)));
      hazards[interval] = exposure > 0 ? riskSet.events / exposure : 0;
      exposures[interval] = exposure;
    }
    double[] events = riskSets.stream().mapToDouble(RiskSet::events).toArray();
    double[] excessShares =
        HazardPeaks.estimateExcessShares(
            followUp.widths(), events, exposures, 2 * countVariance * listRows(0).size());
    for (int interval = 0; interval < intervalCount; interval++) {
      double error = PEAK_SHIFT_ERROR * excessShares[interval];
      RealVector influence =
          solution
              .inverseInformation()
              .operate(computeCensoringGradient(interval, riskSets.get(interval), coefficients));
      Arrays.setAll(biases, i -> biases[i] + error * Math.abs(influence.getEntry(i)));
    }
    double tieBias =
        BinningBias.estimateTieBias(
            followUp.widths().stream().mapToDouble(x -> x).toArray(), hazards, events);
    OrderingBias ordering =
        OrderingBias.estimateBias(followUp.widths(), events, countEntrants(), hazards);
    Arrays.setAll(
        biases,
        i ->
            Math.hypot(
                biases[i] + tieBias * Math.abs(coefficients[i]),
                ordering.computeAllowance(
                    coefficients[i], solution.inverseInformation().getEntry(i, i))));
    return biases;
  }

  /** Returns the derivative of the score with respect to a shift of the interval's censorings. */
  private RealVector computeCensoringGradient(
      int interval, RiskSet riskSet, double[] coefficients) {
    RealVector gradient = new ArrayRealVector(coefficients.length);
    for (Row row : listRows(interval)) {
      Cell cell = row.cell();
      double count = cell.countUnits(0) - cell.countCompleted();
      double weight =
          Math.min(Math.abs(count), Math.abs(estimateCensoredMoment(cell)) / MIN_INNER_MOMENT);
      double exposure = Math.copySign(weight, count) * cell.fullExposure();
      gradient.combineToSelf(
          1,
          riskSet.hazard * computeRisk(row.design(), coefficients) * exposure,
          new ArrayRealVector(row.design()).subtract(riskSet.mean));
    }
    return gradient;
  }

  /** Returns the units at risk at the start of each interval. */
  private double[] countEntrants() {
    double[] entrants = new double[intervalCount];
    double count = 0;
    for (int interval = intervalCount - 1; interval >= 0; interval--) {
      for (Row row : listRows(interval)) {
        count += row.cell().countUnits(0) + row.cell().countUnits(1);
      }
      entrants[interval] = count;
    }
    return entrants;
  }

  private List<RiskSet> listRiskSets(double[] coefficients) {
    return IntStream.range(0, intervalCount)
        .mapToObj(interval -> createRiskSet(listRows(interval), coefficients))
        .toList();
  }

  /** Returns the rows of {@code interval} that are not left out. */
  private List<Row> listRows(int interval) {
    return IntStream.iterate(interval, i -> i < rows.size(), i -> i + intervalCount)
        .mapToObj(rows::get)
        .filter(row -> row.design()[0] != 0)
        .toList();
  }

  /** The hazard is NaN if the noise leaves {@code members} without a positive weight. */
  private static RiskSet createRiskSet(List<Row> members, double[] coefficients) {
    Shift shift = estimateShift(members, coefficients);
    RealVector sum = new ArrayRealVector(coefficients.length);
    double events = 0;
    for (Row row : members) {
      double weight = computeRisk(row.design(), coefficients) * shiftExposure(row.cell(), shift);
      sum.combineToSelf(1, weight, new ArrayRealVector(row.design(), false));
      events += row.cell().countUnits(1);
    }
    double total = sum.getEntry(0);
    return new RiskSet(
        events, shift, total > 0 ? events / total : Double.NaN, sum.mapDivide(total));
  }

  private static Shift estimateShift(List<Row> members, double[] coefficients) {
    double events = 0;
    double eventTime = 0;
    double[] weightedEvents = new double[2];
    double censoredMoment = 0;
    double exposure = 0;
    for (Row row : members) {
      Cell cell = row.cell();
      double risk = computeRisk(row.design(), coefficients);
      events += cell.countUnits(1);
      eventTime += cell.exitCounts()[1][1];
      Arrays.setAll(weightedEvents, i -> weightedEvents[i] + risk * cell.exitCounts()[1][i]);
      censoredMoment += risk * estimateCensoredMoment(cell);
      exposure += risk * cell.exposure() / cell.fullExposure();
    }
    if (events < 1 || exposure <= 0) {
      return new Shift(0, 0);
    }
    double moment = censoredMoment + estimateMoment(weightedEvents[0], weightedEvents[1]);
    Cell first = members.getFirst().cell();
    double shift =
        Math.clamp(eventTime / events * first.exitExposure() / first.fullExposure(), 0, 1)
            - Math.clamp(0.5 - moment / exposure, 0, 0.5);
    double error =
        Math.hypot(
            Math.hypot(RELATIVE_SHIFT_ERROR * shift, ABSOLUTE_SHIFT_ERROR),
            RELATIVE_MOMENT_ERROR * Math.clamp(censoredMoment / exposure, 0, 0.5));
    return new Shift(Math.min(shift, MAX_SHIFT), error);
  }

  /**
   * Returns the sum of t(1 - t) / 2 over exits at the fractions t of an interval, given the sums of
   * 1 - t and of t, for a truncated exponential distribution. The function is odd, so noise does
   * not bias it in an empty cell.
   */
  private static double estimateMoment(double remaining, double elapsed) {
    if (remaining * elapsed <= 0) {
      return 0;
    }
    double count = remaining + elapsed;
    double spread = remaining * elapsed / (count * count);
    return count * (spread - spread * spread / (1 - spread)) / 2;
  }

  private static double estimateCensoredMoment(Cell cell) {
    double[] counts = cell.exitCounts()[0];
    double elapsed = cell.countCompleted() * cell.fullExposure() / cell.exitExposure();
    return estimateMoment(counts[0] - (cell.countCompleted() - elapsed), counts[1] - elapsed);
  }

  private static double shiftExposure(Cell cell, Shift shift) {
    return cell.exposure() - shift.value * getExitWeight(cell);
  }

  /**
   * Returns the exposure that {@code cell} loses to a shift of 1. A censoring counts as one event
   * if it is uniform in the interval, where its moment is 1/12, and not at all at an edge.
   */
  private static double getExitWeight(Cell cell) {
    return cell.fullExposure() * (cell.countUnits(1) + 12 * estimateCensoredMoment(cell));
  }

  private static double computeRisk(double[] design, double[] coefficients) {
    double predictor = 0;
    for (int i = 0; i < coefficients.length; i++) {
      predictor += design[i] * coefficients[i];
    }
    return StrictMath.exp(predictor);
  }
}
