package org.ruvale.verification.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/** Cox's partial likelihood on exact times, with Efron's method for ties, as in R's coxph. */
final class CoxLikelihood {
  /** An entry is an exit of a negative number of units. */
  private record Exit(RealVector design, long unitCount, double weight, boolean hasEvent) {}

  /** The sums of 1, x and x x' over some units, weighted by their relative risk. */
  private record Moments(double total, RealVector first, RealMatrix second) {
    static Moments createEmpty(int size) {
      return new Moments(0, new ArrayRealVector(size), MatrixUtils.createRealMatrix(size, size));
    }

    Moments addUnits(RealVector design, double weight) {
      return addMoments(new Moments(1, design, design.outerProduct(design)), weight);
    }

    Moments addMoments(Moments other, double factor) {
      return new Moments(
          total + factor * other.total,
          first.combine(1, factor, other.first),
          second.add(other.second.scalarMultiply(factor)));
    }
  }

  private final NavigableMap<Double, List<Exit>> exitsByTime =
      new TreeMap<>(Comparator.<Double>reverseOrder());

  void addObservation(Likelihoods.Observation units) {
    addExit(
        units.time(),
        new Exit(units.design(), units.unitCount(), units.weight(), units.hasEvent()));
    if (Double.isFinite(units.entry())) {
      addExit(units.entry(), new Exit(units.design(), -units.unitCount(), units.weight(), false));
    }
  }

  private void addExit(double time, Exit exit) {
    exitsByTime.computeIfAbsent(time, _ -> new ArrayList<>()).add(exit);
  }

  Fits.Derivatives computeDerivatives(RealVector coefficients) {
    int size = coefficients.getDimension();
    RealVector score = new ArrayRealVector(size);
    RealMatrix information = MatrixUtils.createRealMatrix(size, size);
    Moments atRisk = Moments.createEmpty(size);
    for (List<Exit> exits : exitsByTime.values()) {
      Moments events = Moments.createEmpty(size);
      long eventCount = 0;
      double eventWeight = 0;
      for (Exit exit : exits) {
        double weight =
            exit.weight * exit.unitCount * Math.exp(exit.design.dotProduct(coefficients));
        atRisk = atRisk.addUnits(exit.design, weight);
        if (exit.hasEvent) {
          events = events.addUnits(exit.design, weight);
          eventCount += exit.unitCount;
          eventWeight += exit.weight * exit.unitCount;
          score.combineToSelf(1, exit.weight * exit.unitCount, exit.design);
        }
      }
      for (long tie = 0; tie < eventCount; tie++) {
        Moments remaining = atRisk.addMoments(events, (double) -tie / eventCount);
        RealVector mean = remaining.first.mapDivide(remaining.total);
        double share = eventWeight / eventCount;
        score = score.combine(1, -share, mean);
        information =
            information
                .add(remaining.second.scalarMultiply(share / remaining.total))
                .subtract(mean.outerProduct(mean.mapMultiply(share)));
      }
    }
    return new Fits.Derivatives(score, information);
  }
}
