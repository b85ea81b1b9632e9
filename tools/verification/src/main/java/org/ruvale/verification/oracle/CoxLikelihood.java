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
  private record Exit(RealVector design, long unitCount, boolean hasEvent) {}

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

  void addExit(double time, RealVector design, long unitCount, boolean hasEvent) {
    exitsByTime
        .computeIfAbsent(time, _ -> new ArrayList<>())
        .add(new Exit(design, unitCount, hasEvent));
  }

  Fits.Derivatives computeDerivatives(RealVector coefficients) {
    int size = coefficients.getDimension();
    RealVector score = new ArrayRealVector(size);
    RealMatrix information = MatrixUtils.createRealMatrix(size, size);
    Moments atRisk = Moments.createEmpty(size);
    for (List<Exit> exits : exitsByTime.values()) {
      Moments events = Moments.createEmpty(size);
      long eventCount = 0;
      for (Exit exit : exits) {
        double weight = exit.unitCount * Math.exp(exit.design.dotProduct(coefficients));
        atRisk = atRisk.addUnits(exit.design, weight);
        if (exit.hasEvent) {
          events = events.addUnits(exit.design, weight);
          eventCount += exit.unitCount;
          score.combineToSelf(1, (double) exit.unitCount, exit.design);
        }
      }
      for (long tie = 0; tie < eventCount; tie++) {
        Moments remaining = atRisk.addMoments(events, (double) -tie / eventCount);
        RealVector mean = remaining.first.mapDivide(remaining.total);
        score = score.subtract(mean);
        information =
            information
                .add(remaining.second.scalarMultiply(1 / remaining.total))
                .subtract(mean.outerProduct(mean));
      }
    }
    return new Fits.Derivatives(score, information);
  }
}
