package org.ruvale.query.disclosure;

import static java.util.Objects.requireNonNull;
import static org.ruvale.query.plan.Release.SCALE_ROUNDING_FACTOR;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.query.disclosure.Mechanism.Allocation;
import org.ruvale.query.disclosure.Section.StatisticVector;
import org.ruvale.query.plan.Noise;

/**
 * Chooses the noise of each vector of statistics.
 *
 * <p>With Laplace noise, the vectors' epsilons add up, so the noise of n vectors grows with n.
 * Sections may instead pool their epsilons, and convert that sum and half of delta to one rho. With
 * Gaussian noise, the vectors' rhos add up, so the noise grows with the square root of n. A section
 * is in that pool only if all its vectors get less noise there. A Newton fit and its section are
 * always in it.
 *
 * <p>In a project that accounts in zCDP, the query has a rho, and all noise is Gaussian: Laplace
 * noise of equal rho has at least twice the variance.
 */
final class NoiseAllocation {
  /**
   * The part of delta for the conversion to rho. Rho and the margins grow only with its logarithm.
   */
  private static final double CONVERSION_DELTA_SHARE = 0.5;

  /**
   * The vectors of one section, and their part of the budget.
   *
   * @param l1Factor what one person adds to a vector in the L1 norm, over its unit sensitivity
   * @param l2Factor the same in the L2 norm
   * @param fitShare the part of the budget for a Newton fit that follows the section, or 0
   */
  record Demand(
      String prefix,
      List<StatisticVector> vectors,
      double share,
      double l1Factor,
      double l2Factor,
      double fitShare) {}

  private final Map<StatisticVector, Allocation> allocations = new LinkedHashMap<>();
  private final double thresholdDelta;

  /** The rho of a share of 1 in the pool. */
  private double rhoPerShare;

  /** {@code delta} is for the thresholds and, if {@code rho} is 0, for the conversion. */
  NoiseAllocation(List<Demand> demands, double epsilon, double rho, double delta) {
    if (rho > 0) {
      demands.forEach(x -> allocateGaussian(x, epsilon * x.share, rho * x.share, allocations));
      rhoPerShare = rho;
      thresholdDelta = delta;
    } else {
      thresholdDelta = allocateEpsilon(demands, epsilon, delta);
    }
  }

  /** Returns the delta that is left. */
  private double allocateEpsilon(List<Demand> demands, double epsilon, double delta) {
    demands.forEach(demand -> allocateLaplace(demand, epsilon * demand.share));
    List<Demand> pool = demands;
    while (!pool.isEmpty()) {
      double poolShare = pool.stream().mapToDouble(x -> x.share + x.fitShare).sum();
      double rho =
          ConcentratedPrivacy.computeRho(epsilon * poolShare, CONVERSION_DELTA_SHARE * delta);
      Map<StatisticVector, Allocation> pooled = new HashMap<>();
      pool.forEach(x -> allocateGaussian(x, epsilon * x.share, rho * x.share / poolShare, pooled));
      List<Demand> improved =
          pool.stream()
              .filter(x -> x.fitShare > 0 || x.vectors.stream().allMatch(y -> isSmaller(y, pooled)))
              .toList();
      if (improved.size() == pool.size()) {
        allocations.putAll(pooled);
        rhoPerShare = rho / poolShare;
        break;
      }
      pool = improved;
    }
    return pool.isEmpty() ? delta : (1 - CONVERSION_DELTA_SHARE) * delta;
  }

  /** Returns the delta that is left for all thresholds together. */
  double getThresholdDelta() {
    return thresholdDelta;
  }

  /** Returns the rho of a {@link Demand#fitShare}. */
  double getFitRho(double fitShare) {
    return rhoPerShare * fitShare / SCALE_ROUNDING_FACTOR;
  }

  Noise getNoise(StatisticVector vector) {
    return requireNonNull(allocations.get(vector)).noise();
  }

  List<Allocation> listAllocations() {
    return List.copyOf(allocations.values());
  }

  private boolean isSmaller(StatisticVector vector, Map<StatisticVector, Allocation> pooled) {
    return requireNonNull(pooled.get(vector)).noise().computeVariance()
        < getNoise(vector).computeVariance();
  }

  private void allocateLaplace(Demand demand, double epsilon) {
    double totalWeight = demand.vectors.stream().mapToDouble(x -> x.weight).sum();
    for (StatisticVector vector : demand.vectors) {
      double vectorEpsilon = epsilon * vector.weight / totalWeight;
      double scale = SCALE_ROUNDING_FACTOR * vector.sensitivity * demand.l1Factor / vectorEpsilon;
      allocations.put(
          vector,
          new Allocation(
              demand.prefix + vector.name,
              vectorEpsilon,
              0,
              vector.sensitivity,
              Noise.laplace(scale)));
    }
  }

  /** Squared weights keep the ratios of a section's noise as they are with Laplace noise. */
  private static void allocateGaussian(
      Demand demand, double epsilon, double rho, Map<StatisticVector, Allocation> target) {
    double totalSquare = demand.vectors.stream().mapToDouble(x -> x.weight * x.weight).sum();
    for (StatisticVector vector : demand.vectors) {
      double share = vector.weight * vector.weight / totalSquare;
      double sigma =
          ConcentratedPrivacy.computeSigma(vector.sensitivity * demand.l2Factor, rho * share);
      target.put(
          vector,
          new Allocation(
              demand.prefix + vector.name,
              epsilon * share,
              rho * share,
              vector.sensitivity,
              Noise.gaussian(SCALE_ROUNDING_FACTOR * sigma)));
    }
  }
}
