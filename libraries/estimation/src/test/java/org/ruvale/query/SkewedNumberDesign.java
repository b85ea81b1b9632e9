package org.ruvale.query;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.query.SurvivalDesign.Person;

/**
 * A seeded population with a Weibull hazard and one bin, whose follow-up depends on {@code age}.
 * That covariate is 40 plus an exponential variable, up to 89.
 *
 * @param scaleDays the time at which the cumulative hazard is 1 at the mean age
 * @param ageDeviation the mean and the standard deviation of the exponential variable
 * @param logRatio for each year of age
 * @param olderDays follow-up above the mean age is uniform up to this time
 * @param youngerDays the same for the other persons
 */
record SkewedNumberDesign(
    int seed,
    double weibullShape,
    double scaleDays,
    double ageDeviation,
    double logRatio,
    int olderDays,
    int youngerDays)
    implements CoxDesign {
  private static final int HORIZON = 1826;

  static SkewedNumberDesign drawDesign(int seed) {
    var random = new SplittableRandom(seed).split();
    double shape = random.nextDouble(0.7, 4);
    double deviation = random.nextDouble(4, 10);
    int shortDays = random.nextInt(250, 900);
    return new SkewedNumberDesign(
        seed,
        shape,
        HORIZON / Math.pow(random.nextDouble(0.4, 3), 1 / shape),
        deviation,
        random.nextDouble(0.4, 1.3) / deviation * (seed % 5 == 4 ? -1 : 1),
        seed % 4 < 2 ? shortDays : 2500,
        seed % 4 == 2 ? shortDays : 2500);
  }

  @Override
  public List<Long> listEdges() {
    return List.of(0L, (long) HORIZON);
  }

  @Override
  public List<Person> createPersons() {
    var random = new SplittableRandom(~seed);
    return Stream.generate(() -> createPerson(random)).limit(TestPopulation.SIZE).toList();
  }

  private Person createPerson(RandomGenerator random) {
    boolean d1 = random.nextDouble() < 0.3;
    boolean d2 = random.nextBoolean();
    long age = Math.min(89, Math.round(40 + ageDeviation * random.nextExponential()));
    double centredAge = age - 40 - ageDeviation;
    double risk = Math.exp(logRatio * centredAge + (d1 ? 0.5 : 0));
    double eventDay = scaleDays * Math.pow(random.nextExponential() / risk, 1 / weibullShape);
    double lastDay = random.nextDouble(centredAge > 0 ? olderDays : youngerDays);
    return new Person((long) Math.min(eventDay, lastDay), eventDay < lastDay, d1, d2, age);
  }
}
