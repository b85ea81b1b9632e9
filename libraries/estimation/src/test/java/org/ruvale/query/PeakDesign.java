package org.ruvale.query;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hipparchus.special.Erf;
import org.ruvale.query.SurvivalDesign.Person;

/**
 * A seeded population whose hazard is a Weibull hazard plus a normal peak. Times are fractions of
 * {@code horizon}, and the covariates are those of {@link SurvivalDesign}.
 *
 * @param weibullHazard the cumulative hazard at the horizon, without the peak
 * @param peakHazard the cumulative hazard of the peak; 0 in a quarter of the designs
 * @param censoringTime the centre of the censorings near the peak
 * @param censoredShare the share of a level that is censored near the peak
 */
record PeakDesign(
    int seed,
    int horizon,
    int binCount,
    double weibullShape,
    double weibullHazard,
    double peakTime,
    double peakWidth,
    double peakHazard,
    Censoring censoring,
    double censoringTime,
    double censoringWidth,
    double censoredShare,
    double exposedShare,
    double logRatio)
    implements CoxDesign {
  enum Censoring {
    EXPOSED_NEAR_PEAK,
    UNEXPOSED_NEAR_PEAK,
    LEVELS_ON_OPPOSITE_SIDES,
    EXPOSED_DROP_OUT,
    UNIFORM
  }

  static PeakDesign drawDesign(int seed) {
    var random = new SplittableRandom(seed).split();
    double peakTime =
        random.nextInt(3) == 0 ? drawLogUniform(0.002, 0.1, random) : random.nextDouble(0.1, 0.95);
    double scale = Math.min(0.1, peakTime);
    return new PeakDesign(
        seed,
        List.of(365, 915, 1826).get(random.nextInt(3)),
        List.of(1, 1, 3, 5).get(random.nextInt(4)),
        random.nextBoolean() ? 1 : drawLogUniform(0.5, 2, random),
        drawLogUniform(0.15, 1, random),
        peakTime,
        scale * drawLogUniform(0.02, 0.3, random),
        seed % 4 == 0 ? 0 : drawLogUniform(0.01, 0.35, random),
        Censoring.values()[seed % Censoring.values().length],
        peakTime + scale * random.nextDouble(-0.8, 0.8),
        random.nextBoolean() ? 0 : scale * random.nextDouble(),
        List.of(0.3, 0.6, 1.0).get(random.nextInt(3)),
        List.of(0.2, 0.5).get(random.nextInt(2)),
        List.of(0.0, -0.5, 0.7).get(random.nextInt(3)));
  }

  @Override
  public List<Long> listEdges() {
    return LongStream.rangeClosed(0, binCount).map(x -> x * horizon / binCount).boxed().toList();
  }

  @Override
  public List<Person> createPersons() {
    double[] cumulative =
        IntStream.rangeClosed(1, horizon)
            .mapToDouble(day -> accumulateHazard((double) day / horizon))
            .toArray();
    var random = new SplittableRandom(~seed);
    return Stream.generate(() -> createPerson(cumulative, random))
        .limit(TestPopulation.SIZE)
        .toList();
  }

  private double accumulateHazard(double time) {
    return weibullHazard * Math.pow(time, weibullShape)
        + peakHazard * Erf.erfc((peakTime - time) / peakWidth / Math.sqrt(2)) / 2;
  }

  private Person createPerson(double[] cumulative, RandomGenerator random) {
    boolean d1 = random.nextDouble() < exposedShare;
    boolean d2 = random.nextDouble() < (d1 ? 0.4 : 0.25);
    long age = random.nextLong(40, 90);
    double risk = Math.exp(0.02 * (age - 65) + (d1 ? logRatio : 0) + (d2 ? 0.4 : 0));
    long eventDay = ~Arrays.binarySearch(cumulative, random.nextExponential() / risk);
    double nearPeak = censoringTime + censoringWidth * random.nextDouble(-1, 1);
    boolean isCensored = random.nextDouble() < censoredShare;
    double time =
        switch (censoring) {
          case EXPOSED_NEAR_PEAK -> d1 && isCensored ? nearPeak : 1;
          case UNEXPOSED_NEAR_PEAK -> !d1 && isCensored ? nearPeak : random.nextDouble(3);
          case LEVELS_ON_OPPOSITE_SIDES ->
              !isCensored ? 1 : d1 ? nearPeak : 2 * peakTime - nearPeak;
          case EXPOSED_DROP_OUT -> random.nextExponential() * (d1 ? 0.3 : 3);
          case UNIFORM -> random.nextDouble(1.2);
        };
    long lastDay = Math.clamp((long) (time * horizon), 0, horizon);
    long days = Math.min(eventDay, lastDay);
    return new Person(days, eventDay <= lastDay && days < horizon, d1, d2, age);
  }

  private static double drawLogUniform(double min, double max, RandomGenerator random) {
    return min * Math.pow(max / min, random.nextDouble());
  }
}
