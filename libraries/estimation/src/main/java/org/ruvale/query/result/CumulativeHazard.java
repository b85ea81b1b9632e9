package org.ruvale.query.result;

import static org.ruvale.query.result.Estimates.computeHalfWidth;

import java.util.List;
import org.ruvale.query.disclosure.Released;

/**
 * The actuarial estimate of a cumulative hazard, with its variance, and with bounds for the unknown
 * order of the events and censorings inside each subinterval.
 */
final class CumulativeHazard {
  /**
   * Noisy counts of one subinterval.
   *
   * @param width its time steps
   * @param atRisk the units at its start
   * @param maxSurplus how many of them may have been censored earlier
   */
  record Subinterval(long width, double atRisk, double events, double censored, double maxSurplus) {
    /** A unit is at risk in the time step in which it is censored. */
    double getMeanLoss() {
      return censored * (width - 1) / (2 * width);
    }

    /** All units may have been censored in the first time step, before any event. */
    double getMaxLoss() {
      return width > 1 ? Math.max(0, censored) : 0;
    }
  }

  private double estimate;
  private double min;
  private double max;
  private double samplingVariance;
  private double gradientSquares;
  private double riskGradient;

  /** Adds consecutive subintervals that share one hazard. */
  void addSubintervals(List<Subinterval> subintervals) {
    Subinterval first = subintervals.getFirst();
    double events = 0;
    double exposure = 0;
    double minExposure = 0;
    double length = 0;
    for (Subinterval next : subintervals) {
      double weight = (double) next.width / first.width;
      events += next.events;
      exposure += weight * Math.max(0, next.atRisk - next.getMeanLoss());
      minExposure += weight * (next.atRisk - next.getMaxLoss() - next.maxSurplus);
      length += weight;
    }
    double hazard = computeHazard(events, exposure, length);
    estimate += hazard;
    min += Math.min(hazard, computeHazard(events, first.atRisk, 1));
    max += Math.max(hazard, computeHazard(events, minExposure, length));
    double eventGradient = length / (exposure - events);
    samplingVariance += eventGradient * length * events / exposure;
    riskGradient += eventGradient * length * events / exposure;
    // A count also changes the risk set of every earlier subinterval.
    gradientSquares +=
        subintervals.size() * (eventGradient * eventGradient + 3 * riskGradient * riskGradient);
  }

  double getEstimate() {
    return estimate;
  }

  /**
   * Returns the lower and upper 95% bounds, which are symmetric on the logarithmic scale.
   *
   * @param laterTermCount the statistics of later times
   */
  double[] computeInterval(Released released, int laterTermCount) {
    double noise =
        released.getCountVariance(1)
            * (gradientSquares + laterTermCount * riskGradient * riskGradient);
    double sampling = Math.max(0, samplingVariance) * released.getDesignEffect();
    double factor = StrictMath.exp(computeHalfWidth(released, sampling, noise) / estimate);
    return new double[] {Math.max(0, min) / factor, max * factor};
  }

  private static double computeHazard(double events, double exposure, double length) {
    return events < exposure
        ? -length * StrictMath.log1p(-events / exposure)
        : Double.POSITIVE_INFINITY;
  }
}
