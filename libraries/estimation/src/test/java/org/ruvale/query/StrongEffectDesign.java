package org.ruvale.query;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.ruvale.query.SurvivalDesign.Person;

/**
 * A seeded population with a Weibull hazard, a large hazard ratio, and one bin.
 *
 * @param scaleDays the time at which an unexposed person's cumulative hazard is 1
 * @param exposedDays follow-up is uniform up to this time; 0 follows everybody to the last edge
 * @param visitDays times are rounded up to a multiple of this
 */
record StrongEffectDesign(
    int seed,
    double weibullShape,
    double scaleDays,
    double logRatio,
    double exposedShare,
    int exposedDays,
    int unexposedDays,
    int visitDays)
    implements CoxDesign {
  private static final int HORIZON = 1826;

  static StrongEffectDesign drawDesign(int seed) {
    var random = new SplittableRandom(seed).split();
    double shape = 0.3 * Math.pow(10, random.nextDouble());
    List<Integer> followUp =
        List.of(
                List.of(0, 0),
                List.of(2500, 2500),
                List.of(600, 2500),
                List.of(1200, 0),
                List.of(2500, 800))
            .get(seed % 5);
    return new StrongEffectDesign(
        seed,
        shape,
        HORIZON / Math.pow(random.nextDouble(0.15, 1), 1 / shape),
        random.nextDouble(1, 2.7) * (random.nextInt(3) == 0 ? -1 : 1),
        List.of(0.08, 0.25, 0.5).get(random.nextInt(3)),
        followUp.get(0),
        followUp.get(1),
        List.of(1, 1, 1, 30, 91, 182).get(random.nextInt(6)));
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
    boolean d1 = random.nextDouble() < exposedShare;
    boolean d2 = random.nextDouble() < 0.3;
    long age = random.nextLong(40, 90);
    double risk = Math.exp(0.02 * (age - 65) + (d1 ? logRatio : 0));
    double eventDay = scaleDays * Math.pow(random.nextExponential() / risk, 1 / weibullShape);
    int maxDays = d1 ? exposedDays : unexposedDays;
    double lastDay = maxDays == 0 ? HORIZON : random.nextDouble(maxDays);
    long visitCount = (long) Math.min(Math.min(eventDay, lastDay), HORIZON) / visitDays;
    long days = visitDays == 1 ? visitCount : (visitCount + 1) * visitDays;
    return new Person(days, eventDay < lastDay, d1, d2, age);
  }
}
