package org.ruvale.query.result;

import static org.ruvale.query.measure.FollowUp.DAYS_PER_YEAR;
import static org.ruvale.query.result.Estimates.NORMAL_QUANTILE;
import static org.ruvale.query.result.Estimates.computeHalfWidth;
import static org.ruvale.query.result.Estimates.formatNumber;
import static org.ruvale.query.result.Estimates.formatNumbers;
import static org.ruvale.query.result.Estimates.getNoiseQuantile;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.disclosure.MeasureStatistics;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.measure.BoundedValue;
import tools.jackson.databind.node.ObjectNode;

/** Post-processing of rates, standardized rates and incidence. */
final class SummaryEstimators {
  /** A stratum counts fully towards a standardized rate's threshold from this relative weight. */
  private static final double MIN_RELATIVE_UNIT_WEIGHT = 0.1;

  /** With a higher bound, most units have the event, and their own times offset its variance. */
  private static final double MAX_DISPERSION = 4;

  private SummaryEstimators() {}

  static void writeRate(Released released, ObjectNode cell) {
    long nonEvents = released.values()[0];
    long events = released.values()[1];
    cell.put("count", nonEvents + events).put("events", events);
    cell.set(
        "rate",
        formatNumber(Math.clamp(events / Math.max(1.0, (double) (nonEvents + events)), 0, 1)));
    cell.set(
        "confidence_interval",
        formatNumbers(
            findLowerBound(
                ThresholdSelection.getLowestPlausibleCount(released, 1), nonEvents, released),
            1
                - findLowerBound(
                    ThresholdSelection.getLowestPlausibleCount(released, 0), events, released)));
  }

  /** Wilson's score bound, with the noise of both counts added to the binomial variance. */
  private static double findLowerBound(long events, long nonEvents, Released released) {
    double n = (double) Math.max(1, events + nonEvents);
    double rate = Math.clamp(events / n, 0, 1);
    double sampling = NORMAL_QUANTILE * NORMAL_QUANTILE * released.getDesignEffect() / n;
    double quantile = getNoiseQuantile(released);
    double noise = quantile * quantile * released.getNoiseVariance(0) / (n * n);
    // The bound solves (rate - p)^2 = sampling * p (1 - p) + noise * (p^2 + (1 - p)^2).
    double a = 1 + sampling - 2 * noise;
    double b = rate + sampling / 2 - noise;
    double root = Math.sqrt(Math.max(0, b * b - a * (rate * rate - noise)));
    return a <= 0 ? 0 : Math.max(0, (b - root) / a);
  }

  /** Direct standardization, with an interval on the logit scale. */
  static void writeStandardizedRate(List<Double> weights, Released released, ObjectNode cell) {
    long count = 0;
    long events = 0;
    double rate = 0;
    double sampling = 0;
    double noise = 0;
    boolean hasAllStrata = true;
    for (int stratum = 0; stratum < weights.size(); stratum++) {
      long size = released.sumValues(2 * stratum, 2 * stratum + 2);
      double p = (double) released.values()[2 * stratum + 1] / size;
      double weight = weights.get(stratum);
      count += size;
      events += released.values()[2 * stratum + 1];
      hasAllStrata &= released.provesMinimum((double) size, 2);
      rate += weight * p;
      // Half an event keeps the variance of a stratum without events above zero.
      double smoothed = (Math.clamp(p, 0, 1) * size + 0.5) / (size + 1);
      sampling += weight * weight * smoothed * (1 - smoothed) / size;
      noise += weight * weight * (p * p + (1 - p) * (1 - p)) / size / size;
    }
    cell.put("count", count).put("events", events);
    cell.set("crude_rate", formatNumber(Math.clamp(events / Math.max(1.0, (double) count), 0, 1)));
    if (!hasAllStrata || rate <= 0 || rate >= 1) {
      cell.putNull("rate").putNull("confidence_interval");
      cell.put("warning", "a stratum has too few persons for this epsilon; use wider strata");
      return;
    }
    Released.NoisyCount nonEventSupport = countWeightedUnits(weights, 0, released);
    Released.NoisyCount eventSupport = countWeightedUnits(weights, 1, released);
    if (!nonEventSupport.provesMinimum() || !eventSupport.provesMinimum()) {
      cell.putNull("rate").putNull("confidence_interval");
      cell.put(
          "warning",
          "the strata with the most weight for each person have too few events or non-events for"
              + " this epsilon; use wider strata");
      return;
    }
    double lowerFactor =
        Math.min(
            ThresholdSelection.getSelectionFactor(released, 1),
            ThresholdSelection.getSelectionFactor(released, eventSupport));
    double upperFactor =
        Math.min(
            ThresholdSelection.getSelectionFactor(released, 0),
            ThresholdSelection.getSelectionFactor(released, nonEventSupport));
    double halfWidth =
        computeHalfWidth(
            released, sampling * released.getDesignEffect(), noise * released.getCountVariance(1));
    double factor = StrictMath.exp(halfWidth / (rate * (1 - rate)));
    double inverseOdds = (1 - rate) / rate;
    double lower = 1 / (1 + inverseOdds * factor / lowerFactor);
    double upper = 1 / (1 + inverseOdds / factor * upperFactor);
    if (IntStream.range(0, 2 * weights.size())
        .allMatch(row -> released.provesMinimum((double) released.values()[row], 1))) {
      cell.set("rate", formatNumber(rate));
      cell.set("confidence_interval", formatNumbers(lower, upper));
      return;
    }
    Estimates.writeRounded(cell, "rate", "confidence_interval", rate, lower, upper);
  }

  /**
   * Counts the non-events (0) or the events (1) on which a standardized rate rests. If one stratum
   * had nearly all the weight, the rate would otherwise show that stratum's few events.
   */
  private static Released.NoisyCount countWeightedUnits(
      List<Double> weights, int outcome, Released released) {
    double[] unitWeights = new double[weights.size()];
    Arrays.setAll(unitWeights, x -> weights.get(x) / released.sumValues(2 * x, 2 * x + 2));
    double fullWeight = MIN_RELATIVE_UNIT_WEIGHT * Doubles.max(unitWeights);
    var coefficients = new HashMap<Integer, Double>();
    for (int stratum = 0; stratum < unitWeights.length; stratum++) {
      coefficients.put(2 * stratum + outcome, Math.min(1, unitWeights[stratum] / fullWeight));
    }
    return released.combineStatistics(coefficients);
  }

  /**
   * An overdispersed Poisson interval on the logarithmic scale, with the noise of events and time.
   */
  static void writeIncidence(BoundedValue days, Released released, ObjectNode cell) {
    long events = released.values()[1];
    long count = released.values()[0] + events;
    double yearsPerStatistic = days.getStepSize() / days.getSlope() / DAYS_PER_YEAR;
    double yearsPerUnit = (days.getRadius() + days.getSlope() * days.offset()) * yearsPerStatistic;
    double years = Math.max(0, released.values()[2] * yearsPerStatistic + count * yearsPerUnit);
    cell.put("count", count).put("events", events);
    // A time with few values can count the units with one of them, at either bound.
    boolean hasDistance = released.provesDistance(2, 1, days.getRadius(), 0, 1);
    boolean hasTime = events > 0 && years > 0 && (days.offset() > 0 || hasDistance);
    boolean hasVariation =
        MeasureStatistics.listCountedValues(days).isEmpty()
            || dependsOnPeriodAlone(days.steps())
            || (hasDistance && released.provesDistance(2, -1, days.getRadius(), 0, 1));
    if (!hasTime || !hasVariation) {
      cell.putNull("person_years").putNull("rate").putNull("confidence_interval");
      cell.put(
          "warning",
          hasTime
              ? "nearly all persons have the same time, so person_years would count the others; use"
                  + " a rate"
              : "the person time is too small for this epsilon; lower max");
      return;
    }
    cell.set("person_years", formatNumber(years));
    double noise =
        released.propagateNoise(
            -yearsPerUnit / years, 1.0 / events - yearsPerUnit / years, yearsPerStatistic / years);
    double rate = events / years;
    double maxYears = (days.offset() + days.range()) * days.getStepSize() / DAYS_PER_YEAR;
    double dispersion = boundDispersion(rate * maxYears, events, count - events);
    double factor =
        StrictMath.exp(
            computeHalfWidth(released, dispersion * released.getDesignEffect() / events, noise));
    cell.set("rate", formatNumber(rate));
    double lowestRate = ThresholdSelection.getLowestPlausibleCount(released, 1) / years;
    cell.set("confidence_interval", formatNumbers(lowestRate / factor, rate * factor));
  }

  /** Such a time, as the length of the period, is the same for all units of a cell. */
  private static boolean dependsOnPeriodAlone(Expression time) {
    return Expression.listInputs(List.of(time)).stream()
        .allMatch(input -> input.getInput() instanceof Input.PeriodIndex);
  }

  /**
   * Returns the variance of the events minus the rate times the person time, relative to a Poisson
   * count's. The times of the events are not released, so this is the worst case: all events are at
   * time 0, and the censored times are exponential or, if that gives less, as unequal as {@code
   * max} allows.
   *
   * @param maxHazard the rate times {@code max}
   */
  static double boundDispersion(double maxHazard, long events, long nonEvents) {
    double excess = Math.min(maxHazard, 2.0 * events / Math.max(1, nonEvents));
    return Math.min(MAX_DISPERSION, 1 + excess);
  }
}
