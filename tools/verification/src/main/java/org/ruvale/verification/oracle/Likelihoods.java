package org.ruvale.verification.oracle;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/** Maximizes the likelihood of a logistic, Poisson or Cox model on exact observations. */
final class Likelihoods {
  private static final int ITERATION_COUNT = 40;

  /** Keeps the fit finite where a level has no events or no units. */
  private static final double RIDGE = 1e-7;

  /**
   * Equal units, each of {@code weight}.
   *
   * @param exposure their years or, in a logistic model, their number
   * @param entry in a Cox model, they are at risk in {@code stratum} after this and up to {@code
   *     time}
   */
  record Observation(
      RealVector design,
      long unitCount,
      boolean hasEvent,
      double exposure,
      double time,
      double entry,
      String stratum,
      double weight) {}

  record Maximum(RealVector coefficients, RealMatrix information) {}

  private Likelihoods() {}

  static Maximum findMaximum(
      List<Observation> observations, int size, boolean isCox, boolean isLogistic) {
    Map<String, CoxLikelihood> strata = new TreeMap<>();
    observations.forEach(
        x -> strata.computeIfAbsent(x.stratum, _ -> new CoxLikelihood()).addObservation(x));
    RealVector coefficients = new ArrayRealVector(size);
    RealMatrix information = MatrixUtils.createRealMatrix(size, size);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      RealVector current = coefficients;
      RealVector score = coefficients.mapMultiply(-RIDGE);
      information = MatrixUtils.createRealIdentityMatrix(size).scalarMultiply(RIDGE);
      for (Fits.Derivatives part :
          isCox
              ? strata.values().stream().map(x -> x.computeDerivatives(current)).toList()
              : List.of(computeDerivatives(observations, current, isLogistic))) {
        score = score.add(part.score());
        information = information.add(part.information());
      }
      RealVector step = new LUDecomposition(information, 0).getSolver().solve(score);
      double change =
          observations.stream()
              .mapToDouble(x -> Math.abs(x.design.dotProduct(step)))
              .max()
              .orElseThrow();
      coefficients = coefficients.add(step.mapDivide(Math.max(1, change / 2)));
      if (change < 1e-10) {
        break;
      }
    }
    return new Maximum(coefficients, information);
  }

  private static Fits.Derivatives computeDerivatives(
      List<Observation> observations, RealVector coefficients, boolean isLogistic) {
    int size = coefficients.getDimension();
    RealVector score = new ArrayRealVector(size);
    RealMatrix information = MatrixUtils.createRealMatrix(size, size);
    for (Observation next : observations) {
      double rate = Math.exp(next.design.dotProduct(coefficients));
      double mean = isLogistic ? rate / (1 + rate) : rate;
      double slope = next.weight * next.exposure * (isLogistic ? mean * (1 - mean) : mean);
      score.combineToSelf(
          1,
          next.weight * ((next.hasEvent ? next.unitCount : 0) - next.exposure * mean),
          next.design);
      information = information.add(next.design.outerProduct(next.design.mapMultiply(slope)));
    }
    return new Fits.Derivatives(score, information);
  }
}
