package org.ruvale.mpc.noise;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.mpc.noise.GaussianTable.MAX_VARIANCE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.mpc.noise.NoiseKeys.RandomBits;
import org.ruvale.mpc.party.Party;

/**
 * Samples integers with P(x) proportional to {@code exp(-x^2 / (2 sigma^2))}, on shares.
 *
 * <p>A sample is an integer combination of narrow discrete Gaussians from a {@link GaussianTable}.
 * Let y and w be independent discrete Gaussians, and {@code sigma^2 = c^2 sigma_y^2 + sigma_w^2}.
 * Given {@code c y + w}, y is a discrete Gaussian of parameter {@code s = sigma_y sigma_w / sigma}
 * with a real centre. By Poisson summation, the sum of its weights is within a factor of {@code 1
 * +- 2.01 exp(-2 pi^2 s^2)} of a constant, so {@code c y + w} is that close to the discrete
 * Gaussian of parameter sigma. Each step keeps {@code s >= MIN_SMOOTHING}, and then splits w again.
 *
 * <p>A step, a table's end and its rounding together cost a total variation distance below 2^-120.
 * A sample has at most 44 addends, so it is within 2^-114 of the ideal distribution.
 */
public final class DiscreteGaussian {
  public static final double MAX_SIGMA = 1.5e15;

  /** The s at which {@code 2 exp(-2 pi^2 s^2)} is below 2^-122. */
  static final double MIN_SMOOTHING = 2.08;

  /** The largest {@code c / sigma} that keeps {@link #MIN_SMOOTHING} with the widest table. */
  private static final double MAX_RELATIVE_FACTOR =
      Math.sqrt(MAX_VARIANCE.doubleValue() - MIN_SMOOTHING * MIN_SMOOTHING)
          / MAX_VARIANCE.doubleValue();

  /** The comparisons of one addend need about 2 KB. */
  private static final int MAX_ADDENDS_PER_PASS = 1 << 14;

  /** {@code factor} times a discrete Gaussian whose sigma^2 is {@code variance}. */
  record Addend(long factor, BigDecimal variance) {}

  private record Lane(int statistic, int cell, long factor, GaussianTable table) {}

  private DiscreteGaussian() {}

  /**
   * Returns additive shares modulo 2^64 of independent samples, at {@code [statistic][cell]}. The
   * samples are a function of {@code noiseKeys}, {@code sigmas} and {@code cellCount} alone.
   *
   * @param noiseKeys keys for this one set of statistics; each party lacks one of the three keys
   */
  public static long[][] sample(Party party, NoiseKeys noiseKeys, double[] sigmas, int cellCount) {
    List<Lane> lanes = new ArrayList<>();
    Map<Double, List<Addend>> addendsBySigma = new HashMap<>();
    for (int statistic = 0; statistic < sigmas.length; statistic++) {
      for (Addend addend :
          addendsBySigma.computeIfAbsent(sigmas[statistic], DiscreteGaussian::listAddends)) {
        GaussianTable table = GaussianTable.getTable(addend.variance);
        for (int cell = 0; cell < cellCount; cell++) {
          lanes.add(new Lane(statistic, cell, addend.factor, table));
        }
      }
    }
    RandomBits randomBits = noiseKeys.openStream();
    long[][] samples = new long[sigmas.length][cellCount];
    for (List<Lane> pass : Lists.partition(lanes, MAX_ADDENDS_PER_PASS)) {
      GaussianTable[] tables = pass.stream().map(Lane::table).toArray(GaussianTable[]::new);
      long[] addends = TableSampler.sampleTables(party, tables, randomBits);
      for (int index = 0; index < addends.length; index++) {
        Lane lane = pass.get(index);
        samples[lane.statistic][lane.cell] += lane.factor * addends[index];
      }
    }
    return samples;
  }

  /** Like {@link #sample}, with one sample for each of {@code sigmas}. */
  public static long[] sampleEach(Party party, NoiseKeys noiseKeys, double[] sigmas) {
    return Longs.concat(sample(party, noiseKeys, sigmas, 1));
  }

  /** Returns addends whose variances add up to exactly {@code sigma^2}, the widest first. */
  static List<Addend> listAddends(double sigma) {
    checkArgument(sigma > 0 && sigma <= MAX_SIGMA, "sigma %s is outside (0, %s]", sigma, MAX_SIGMA);
    List<Addend> addends = new ArrayList<>();
    BigDecimal remainder = new BigDecimal(sigma).pow(2);
    while (remainder.compareTo(MAX_VARIANCE) > 0) {
      long factor = Math.max(1, (long) (MAX_RELATIVE_FACTOR * Math.sqrt(remainder.doubleValue())));
      // Under twice the widest table, two equal halves keep the smoothing.
      BigDecimal variance = MAX_VARIANCE.min(remainder.divide(BigDecimal.TWO));
      addends.add(new Addend(factor, variance));
      remainder = remainder.subtract(variance.multiply(BigDecimal.valueOf(factor).pow(2)));
    }
    addends.add(new Addend(1, remainder));
    return addends;
  }
}
