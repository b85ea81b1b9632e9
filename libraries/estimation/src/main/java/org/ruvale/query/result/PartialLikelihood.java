package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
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

  private static final int MAX_REFIT_COUNT = 3;

  /** A refit that moves a log hazard ratio by less leaves the peaks as they are. */
  private static final double MAX_FINAL_CHANGE = 0.1;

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

  /** One for each interval, or none if they are estimated from {@link #rows}. */
  private final List<Shift> fixedShifts;

  PartialLikelihood(List<Row> rows, FollowUp followUp) {
    this(rows, followUp, List.of());
  }

  private PartialLikelihood(List<Row> rows, FollowUp followUp, List<Shift> fixedShifts) {
    this.fixedShifts = fixedShifts;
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

  /** Returns each coefficient's allowance for the unknown times within intervals and time steps. */
  double[] estimateBias(Solution solution) {
    double[] coefficients = solution.coefficients();
    List<RiskSet> riskSets = listRiskSets(coefficients);
    double[] biases = new double[coefficients.length];
    double[] hazards = new double[intervalCount];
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
    }
    double[] events = riskSets.stream().mapToDouble(RiskSet::events).toArray();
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

  /**
   * Returns how far each coefficient moves in the two extreme orders of the censorings and the
   * events of {@link HazardPeaks}, or nothing if such an order has no fit.
   *
   * @param countVariance the noise variance of one statistic, in units
   */
  Optional<double[]> boundPeakBias(Solution solution, double countVariance) {
    double[] estimates = solution.coefficients();
    double[] bounds = new double[estimates.length];
    for (int column = 1; column < estimates.length; column++) {
      for (int sign : List.of(-1, 1)) {
        RealVector direction = solution.inverseInformation().getRowVector(column).mapMultiply(sign);
        double[] coefficients = estimates;
        double change = Double.POSITIVE_INFINITY;
        // A biased fit distorts the baseline hazard, so its peaks are found again after a refit.
        for (int round = 0; round < MAX_REFIT_COUNT && change > MAX_FINAL_CHANGE; round++) {
          Optional<double[]> extreme = fitExtremeOrder(coefficients, direction, countVariance);
          if (extreme.isEmpty() && round == 0) {
            return Optional.empty();
          }
          double previous = coefficients[column];
          coefficients = extreme.orElse(coefficients);
          change = Math.abs(coefficients[column] - previous);
        }
        bounds[column] =
            Math.max(bounds[column], Math.abs(coefficients[column] - estimates[column]));
      }
    }
    return Optional.of(bounds);
  }

  private Optional<double[]> fitExtremeOrder(
      double[] coefficients, RealVector direction, double countVariance) {
    List<RiskSet> riskSets = listRiskSets(coefficients);
    List<PeakRiskSet> peaks = listPeaks(riskSets, coefficients, countVariance);
    if (peaks.stream().allMatch(peak -> peak.share() == 0)) {
      return Optional.of(coefficients);
    }
    var reordered = new ArrayList<>(rows);
    for (int interval = 0; interval < intervalCount; interval++) {
      reorderCensorings(
          interval,
          riskSets.get(interval),
          peaks.get(interval),
          coefficients,
          direction,
          reordered);
    }
    List<Shift> shifts = riskSets.stream().map(RiskSet::shift).toList();
    return new GeneralizedLinearModel(reordered, false)
        .fitCoefficients(new PartialLikelihood(reordered, followUp, shifts)::profileBaseline)
        .map(Solution::coefficients);
  }

  private List<PeakRiskSet> listPeaks(
      List<RiskSet> riskSets, double[] coefficients, double countVariance) {
    double[] events = riskSets.stream().mapToDouble(RiskSet::events).toArray();
    double[] sizes = new double[intervalCount];
    for (int interval = 0; interval < intervalCount; interval++) {
      for (Row row : listRows(interval)) {
        double risk = computeRisk(row.design(), coefficients) / StrictMath.exp(coefficients[0]);
        sizes[interval] += risk * row.cell().exposure() / row.cell().fullExposure();
      }
    }
    double noiseVariance = 2 * countVariance * listRows(0).size();
    double[] shares =
        HazardPeaks.estimateExcessShares(followUp.widths(), events, sizes, noiseVariance);
    var peaks = new ArrayList<PeakRiskSet>();
    for (int interval = 0; interval < intervalCount; interval++) {
      Shift shift = riskSets.get(interval).shift;
      double share = shares[interval];
      // The peak's time is unknown by the error of the events' mean time, with two standard
      // deviations of its sampling and noise, divided by the peak's share.
      double count = Math.max(1, events[interval]);
      double error = shift.error + Math.sqrt(count / 12 + noiseVariance) / count * 2;
      peaks.add(
          new PeakRiskSet(
              share, 0.5 + (shift.value - error) / share, 0.5 + (shift.value + error) / share));
    }
    return peaks;
  }

  /**
   * Replaces the rows of {@code interval} in {@code reordered}. Censored units are at risk at the
   * peak as far as possible if their design row exceeds the mean in {@code direction}, and else as
   * little as possible.
   */
  private void reorderCensorings(
      int interval,
      RiskSet riskSet,
      PeakRiskSet peak,
      double[] coefficients,
      RealVector direction,
      List<Row> reordered) {
    if (peak.share() == 0) {
      return;
    }
    var peakExposures = new LinkedHashMap<Integer, Double>();
    double total = 0;
    double peakTotal = 0;
    for (int index = interval; index < rows.size(); index += intervalCount) {
      Row row = rows.get(index);
      if (row.design()[0] != 0) {
        double influence =
            direction.dotProduct(new ArrayRealVector(row.design()).subtract(riskSet.mean));
        double exposure = peak.boundExposure(row.cell(), influence > 0);
        double risk = computeRisk(row.design(), coefficients);
        peakExposures.put(index, exposure);
        total += risk * row.cell().exposure();
        peakTotal += risk * exposure;
      }
    }
    // The peak keeps its share of the expected events, whoever is at risk.
    double peakWeight = peak.share() * (peakTotal > 0 ? total / peakTotal : 1);
    // These exposures replace the part of the censorings' shift that the peak can have caused.
    double peakShift = Math.clamp(riskSet.shift.value, -peak.share() / 2, peak.share() / 2);
    peakExposures.forEach((index, peakExposure) -> {
      Row row = rows.get(index);
      double exposure =
          (1 - peak.share()) * row.cell().exposure()
              + peakWeight * peakExposure
              + peakShift * getCensoredWeight(row.cell());
      reordered.set(index, new Row(row.cell().withExposure(exposure), row.design()));
    });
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
        .mapToObj(interval -> createRiskSet(interval, coefficients))
        .toList();
  }

  /** Returns the rows of {@code interval} that are not left out. */
  private List<Row> listRows(int interval) {
    return IntStream.iterate(interval, i -> i < rows.size(), i -> i + intervalCount)
        .mapToObj(rows::get)
        .filter(row -> row.design()[0] != 0)
        .toList();
  }

  /** The hazard is NaN if the noise leaves {@code interval} without a positive weight. */
  private RiskSet createRiskSet(int interval, double[] coefficients) {
    List<Row> members = listRows(interval);
    Shift shift =
        fixedShifts.isEmpty() ? estimateShift(members, coefficients) : fixedShifts.get(interval);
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
    return cell.fullExposure() * cell.countUnits(1) + getCensoredWeight(cell);
  }

  private static double getCensoredWeight(Cell cell) {
    return cell.fullExposure() * 12 * estimateCensoredMoment(cell);
  }

  private static double computeRisk(double[] design, double[] coefficients) {
    double predictor = 0;
    for (int i = 0; i < coefficients.length; i++) {
      predictor += design[i] * coefficients[i];
    }
    return StrictMath.exp(predictor);
  }
}
