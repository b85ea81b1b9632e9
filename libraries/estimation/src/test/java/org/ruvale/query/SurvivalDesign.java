package org.ruvale.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.ruvale.query.simulation.PlaintextRecord;

/**
 * A seeded population with times to an event, and bins for it. {@code d1} is the exposure, {@code
 * d2} a correlated covariate, and {@code age} a number.
 *
 * @param horizon the longest follow-up, in days
 * @param cumulativeHazard of an unexposed person at the horizon
 * @param logRatio the effect of the exposure
 * @param reversesEffect whether the effect changes its sign after a tenth of the horizon
 */
record SurvivalDesign(
    int seed,
    Hazard hazard,
    Censoring censoring,
    Binning binning,
    int horizon,
    double cumulativeHazard,
    double logRatio,
    boolean reversesEffect) {
  enum Hazard {
    CONSTANT,
    FALLING,
    RISING,
    EARLY_PEAK,
    DELAYED;

    /** Returns the cumulative hazard, from 0 to 1, at a {@code fraction} of the horizon. */
    double computeCumulative(double fraction) {
      return switch (this) {
        case CONSTANT -> fraction;
        case FALLING -> Math.sqrt(fraction);
        case RISING -> fraction * fraction;
        case EARLY_PEAK -> 0.4 * Math.min(1, fraction / 0.03) + 0.6 * fraction;
        case DELAYED -> Math.max(0, fraction - 0.2) / 0.8;
      };
    }
  }

  enum Censoring {
    AT_HORIZON,
    UNIFORM,
    EXPOSED_ENTER_LATE,
    EXPOSED_DROP_OUT,
    EXPOSED_AT_FIXED_TIME,
    BY_AGE
  }

  enum Binning {
    ONE,
    TWO,
    FINE,
    PAST_FOLLOW_UP,
    GEOMETRIC
  }

  record Person(long days, boolean died, boolean d1, boolean d2, long age) {
    String formatCsv() {
      return days + "," + (died ? 1 : 0) + "," + (d1 ? 1 : 0) + "," + (d2 ? 1 : 0) + "," + age;
    }

    PlaintextRecord toRecord() {
      var codes = new ArrayList<String>();
      codes.addAll(d1 ? List.of("D1") : List.of());
      codes.addAll(d2 ? List.of("D2") : List.of());
      return new PlaintextRecord(
          Map.of(
              "age",
              age,
              "record_type",
              died ? 4L : 0L,
              "start_date",
              19_000L,
              "end_date",
              19_000 + days),
          Map.of("diagnoses", codes));
    }
  }

  /** Any 30 consecutive seeds have each pair of a hazard and a censoring. */
  static SurvivalDesign drawDesign(int seed) {
    var random = new SplittableRandom(seed);
    int horizon = List.of(12, 90, 915, 1826).get(random.nextInt(4));
    return new SurvivalDesign(
        seed,
        Hazard.values()[seed % Hazard.values().length],
        Censoring.values()[seed % Censoring.values().length],
        Binning.values()[random.nextInt(Binning.values().length)],
        horizon,
        List.of(0.15, 0.5, 1.0, horizon < 100 ? 3.0 : 0.3).get(random.nextInt(4)),
        List.of(0.0, -0.5, 0.7).get(random.nextInt(3)),
        random.nextInt(4) == 0);
  }

  List<Long> listEdges() {
    LongStream edges =
        switch (binning) {
          case ONE -> LongStream.of(0, horizon);
          case TWO -> LongStream.of(0, horizon * 2L / 5, horizon);
          case FINE -> LongStream.rangeClosed(0, 24).map(x -> x * horizon / 24);
          case PAST_FOLLOW_UP -> LongStream.of(0, horizon, 2L * horizon, 4L * horizon);
          case GEOMETRIC -> LongStream.of(0, horizon / 12, horizon / 4, horizon / 2, horizon);
        };
    return edges.distinct().boxed().toList();
  }

  List<Person> createPersons() {
    var random = new SplittableRandom(~seed);
    return Stream.generate(() -> createPerson(random)).limit(TestPopulation.SIZE).toList();
  }

  private Person createPerson(RandomGenerator random) {
    boolean d1 = random.nextBoolean();
    boolean d2 = random.nextDouble() < (d1 ? 0.4 : 0.25);
    long age = random.nextLong(40, 90);
    double limit = random.nextExponential() / Math.exp(0.02 * (age - 65) + (d2 ? 0.4 : 0));
    long eventDay =
        IntStream.range(0, horizon)
            .filter(day -> accumulateHazard((day + 1.0) / horizon, d1) > limit)
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    double fraction =
        switch (censoring) {
          case AT_HORIZON -> 1;
          case UNIFORM -> random.nextDouble(1.2);
          case EXPOSED_ENTER_LATE -> d1 ? random.nextDouble(0.3) : random.nextDouble(0.2, 1.2);
          case EXPOSED_DROP_OUT -> random.nextExponential() * (d1 ? 0.3 : 3);
          case EXPOSED_AT_FIXED_TIME -> d1 ? 0.55 : 1;
          case BY_AGE -> random.nextExponential() * Math.exp(-0.06 * (age - 65));
        };
    long lastDay = Math.min(horizon - 1, (long) (fraction * horizon));
    return new Person(Math.min(eventDay, lastDay), eventDay <= lastDay, d1, d2, age);
  }

  private double accumulateHazard(double fraction, boolean isExposed) {
    double early = hazard.computeCumulative(Math.min(0.1, fraction));
    double late = hazard.computeCumulative(fraction) - early;
    double ratio = isExposed ? Math.exp(logRatio) : 1;
    return cumulativeHazard * (early * ratio + late * (reversesEffect ? 1 / ratio : ratio));
  }
}
