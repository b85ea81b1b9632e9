package org.ruvale.query.simulation;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.ruvale.query.fit.FitBackend;
import org.ruvale.query.fit.PlanFits;
import org.ruvale.query.fit.WeightedRows;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;

/**
 * Adds noise to plaintext totals and applies the thresholds, as the aggregators do on shares. An
 * interrupt ends a release with a {@link CancellationException}.
 */
public final class PlaintextRelease {
  private PlaintextRelease() {}

  /**
   * Returns the output for persons, each a list of records with the values of the plan's columns.
   */
  public static long[] releasePersons(
      Plan plan, Iterable<List<long[]>> persons, RandomGenerator random) {
    long[] totals = new long[plan.tabulation().getGroupCount() * plan.tabulation().getTotalCount()];
    WeightedRows rows = tallyPersons(plan, persons, totals);
    return releaseCohort(plan, totals, rows, random);
  }

  /** Adds {@code persons} to {@code totals}, and returns their units' fit columns. */
  public static WeightedRows tallyPersons(
      Plan plan, Iterable<List<long[]>> persons, long[] totals) {
    List<long[]> rows = new ArrayList<>();
    var tally = new PlaintextTally(plan);
    var sink =
        new PlaintextTally.Sink() {
          @Override
          public void addToTotal(int totalIndex, long addend) {
            totals[totalIndex] += addend;
          }

          @Override
          public void addUnit(long[] fitColumns) {
            rows.add(fitColumns);
          }
        };
    for (List<long[]> records : persons) {
      checkNotInterrupted();
      tally.addPerson(records, sink);
    }
    return WeightedRows.of(rows);
  }

  /** Returns the output in the layout that {@link Plan} describes. */
  public static long[] releaseCohort(
      Plan plan, long[] totals, WeightedRows units, RandomGenerator random) {
    long[] released = releaseTotals(plan, totals, random);
    long[] fits = PlanFits.fitModels(plan, new Backend(released, totals, units, random));
    return PlanFits.appendFits(plan, released, fits);
  }

  /** The data of the model fits; {@code released} is from {@link #releaseTotals}. */
  public record Backend(long[] released, long[] totals, WeightedRows units, RandomGenerator random)
      implements FitBackend {
    @Override
    public long[] openReleasedWords(int[] indexes) {
      return IntStream.of(indexes).mapToLong(index -> released[index]).toArray();
    }

    @Override
    public long[] evaluateOnUnits(FitPass pass) {
      return addNoise(pass, units.computeTotals(pass));
    }

    @Override
    public long[] evaluateOnTotals(FitPass pass, UnaryOperator<long[]> computeTotals) {
      return addNoise(pass, computeTotals.apply(totals));
    }

    private long[] addNoise(FitPass pass, long[] passTotals) {
      long[] statistics = pass.computeStatistics(passTotals);
      double[] sigmas = pass.listSigmas();
      for (int index = 0; index < sigmas.length; index++) {
        statistics[index] += sampleNoise(Noise.gaussian(sigmas[index]), random);
      }
      return statistics;
    }
  }

  /** Returns the output without the model fits. */
  public static long[] releaseTotals(Plan plan, long[] totals, RandomGenerator random) {
    int totalCount = plan.tabulation().getTotalCount();
    List<Double> secretScales = Release.listSecretNoiseScales(plan.releases());
    LongStream.Builder output = LongStream.builder();
    for (int group = 0; group < plan.tabulation().getGroupCount(); group++) {
      long[] tested = {};
      LongBuffer secretNoise =
          LongBuffer.wrap(
              secretScales.isEmpty()
                  ? new long[0]
                  : sampleCubeNoise(secretScales.size(), secretScales.getFirst(), random));
      for (Release release : plan.releases()) {
        long[] noisy = new long[release.statistics().size()];
        for (int index = 0; index < noisy.length; index++) {
          Release.Statistic statistic = release.statistics().get(index);
          noisy[index] =
              release.sumTerms(statistic.terms(), totals, totalCount, group)
                  + sampleNoise(statistic.noise(), random);
        }
        tested = noisy.length > 0 ? noisy : tested;
        boolean passed = true;
        boolean hasSecretNoise = release.secretNoiseScale() != null;
        long secretSample = hasSecretNoise ? secretNoise.get() : 0;
        for (Release.Threshold threshold : release.thresholds()) {
          long exactSum = release.sumTerms(threshold.exactValue(), totals, totalCount, group);
          long noisySum =
              hasSecretNoise ? exactSum + secretSample : threshold.sumStatistics(tested, 0);
          passed &=
              exactSum >= threshold.exactThreshold() && noisySum >= threshold.noisyThreshold();
        }
        output.add(passed ? 1 : 0);
        for (long value : noisy) {
          output.add(passed ? value : 0);
        }
      }
    }
    return output.build().toArray();
  }

  private static void checkNotInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("the plaintext release was interrupted");
    }
  }

  private static long[] sampleCubeNoise(int dimension, double scale, RandomGenerator random) {
    long side = 0;
    for (int index = 0; index <= dimension; index++) {
      side += (long) (scale * random.nextExponential());
    }
    long[] samples = new long[dimension];
    for (int index = 1; index <= dimension; index++) {
      samples[index - 1] = random.nextLong(side + index) - (side + index) / 2;
    }
    return samples;
  }

  /** A discrete Gaussian sample is a Laplace one, accepted with the ratio of their weights. */
  public static long sampleNoise(Noise noise, RandomGenerator random) {
    double scale = noise.scale();
    while (true) {
      long sample = sampleLaplace(noise.isGaussian() ? scale + 1 : scale, random);
      double distance = (double) Math.abs(sample) / scale - scale / (scale + 1);
      if (!noise.isGaussian() || random.nextExponential() >= distance * distance / 2) {
        return sample;
      }
    }
  }

  /** A discrete Laplace sample is the difference of two geometric ones. */
  private static long sampleLaplace(double scale, RandomGenerator random) {
    long gain = (long) (scale * random.nextExponential());
    long loss = (long) (scale * random.nextExponential());
    return gain - loss;
  }
}
