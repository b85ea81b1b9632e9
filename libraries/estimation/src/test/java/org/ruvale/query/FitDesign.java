package org.ruvale.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.query.simulation.PlaintextRecord;

/**
 * A population and a model on which a Newton fit can go wrong.
 *
 * @param horizon the longest follow-up in days
 * @param hasExposure whether only the last term is of interest, and the others are confounders
 */
record FitDesign(
    String name,
    String model,
    int horizon,
    List<Term> terms,
    boolean hasExposure,
    Function<RandomGenerator, Person> drawPerson) {
  /** A number in the column {@code name}, or a Boolean if {@code max} is 0. */
  record Term(String name, int min, int max) {}

  /** {@code values} has each number, and 1 for each Boolean that holds. */
  record Person(boolean hasEvent, long days, Map<String, Long> values) {}

  private static final List<Term> TEN_TERMS =
      concatTerms(List.of(new Term("age", 20, 89), new Term("cost", 180, 380)), listFlags(0, 7));
  private static final List<Term> SIX_TERMS =
      concatTerms(listFlags(2, 7), List.of(new Term("systolic_bp", 90, 180)), listFlags(1, 1));

  static final List<FitDesign> ALL =
      List.of(
          new FitDesign("ten_logistic", "logistic", 0, TEN_TERMS, false, x -> drawPatient(x, true)),
          new FitDesign(
              "ten_poisson", "poisson", 730, TEN_TERMS, false, x -> drawPatient(x, false)),
          new FitDesign("ten_cox", "cox", 730, TEN_TERMS, false, x -> drawPatient(x, false)),
          new FitDesign(
              "rare_events_logistic", "logistic", 0, TEN_TERMS, false, FitDesign::drawRareEvent),
          new FitDesign(
              "six_booleans_poisson",
              "poisson",
              1826,
              SIX_TERMS,
              true,
              x -> drawSixLevels(x, 0.27, 1.9, 15_000)),
          new FitDesign(
              "six_booleans_cox",
              "cox",
              1826,
              SIX_TERMS,
              true,
              x -> drawSixLevels(x, 0.27, 1.9, 15_000)),
          new FitDesign(
              "six_booleans_logistic",
              "logistic",
              0,
              SIX_TERMS,
              true,
              x -> drawSixLevels(x, 0.27, 1.9, 15_000)),
          new FitDesign(
              "six_levels_poisson",
              "poisson",
              1826,
              SIX_TERMS,
              true,
              x -> drawSixLevels(x, 0.46, 1.6, 32_000)),
          new FitDesign(
              "strong_level_cox",
              "cox",
              1826,
              concatTerms(listFlags(2, 2), List.of(new Term("cost", 1950, 2050)), listFlags(1, 1)),
              true,
              FitDesign::drawStrongLevel),
          new FitDesign(
              "hidden_number_cox",
              "cox",
              1826,
              concatTerms(List.of(new Term("cost", 1900, 2700)), listFlags(1, 1)),
              true,
              FitDesign::drawHiddenNumber),
          new FitDesign(
              "correlated_poisson",
              "poisson",
              1826,
              concatTerms(
                  List.of(new Term("cost", 85, 185), new Term("systolic_bp", 85, 185)),
                  listFlags(1, 1)),
              true,
              FitDesign::drawCorrelatedNumbers),
          new FitDesign(
              "skewed_cox",
              "cox",
              1826,
              concatTerms(listFlags(1, 2), List.of(new Term("cost", 34, 91))),
              true,
              FitDesign::drawSkewedNumber),
          new FitDesign(
              "misspecified_cox",
              "cox",
              730,
              concatTerms(
                  List.of(new Term("age", 20, 89), new Term("systolic_bp", 100, 180)),
                  listFlags(0, 2),
                  listFlags(4, 5)),
              false,
              FitDesign::drawMisspecified),
          new FitDesign(
              "fifty_logistic",
              "logistic",
              0,
              concatTerms(List.of(new Term("age", 20, 89)), listFlags(0, 48)),
              false,
              FitDesign::drawFiftyCovariates));

  /**
   * Returns a correct model of an exposure beside rare levels with strong effects, and two numbers
   * that can be skewed, correlated and far narrower than their bounds.
   */
  static FitDesign drawDesign(int seed) {
    var random = new SplittableRandom(seed).split();
    String model = List.of("logistic", "poisson", "cox").get(seed % 3);
    double exposedShare = random.nextDouble(0.05, 0.5);
    double[] levelShares = random.doubles(random.nextInt(1, 9), 0.01, 0.12).toArray();
    double[] levelEffects =
        random
            .doubles(levelShares.length, 0.5, 3.3)
            .map(x -> random.nextInt(4) == 0 ? -x : x)
            .toArray();
    double backgroundShare = List.of(0.002, 0.01, 0.05).get(random.nextInt(3));
    double exposureEffect = List.of(0.0, 0.0, 0.5, -0.7, 1.5).get(random.nextInt(5));
    double correlation = List.of(0.0, 0.5, 0.9, 0.98).get(random.nextInt(4));
    boolean isSkewed = random.nextDouble() < 0.4;
    int radius = List.of(30, 50, 90).get(random.nextInt(3));
    double[] numberEffects = random.doubles(2, -0.6, 0.6).toArray();
    double shift = random.nextDouble();
    double shape = model.equals("cox") ? 0.4 * Math.pow(9, random.nextDouble()) : 1;
    double baseHazard = 0.04 * Math.pow(15, random.nextDouble());
    int exposedDays = List.of(600, 1800, 2500).get(random.nextInt(3));
    Function<RandomGenerator, Person> drawPerson =
        generator -> {
          var values = new HashMap<String, Long>();
          int exposure = setFlag(values, 0, generator.nextDouble() < exposedShare);
          double first = isSkewed ? generator.nextExponential() - 1 : generator.nextGaussian();
          double own = generator.nextGaussian() + shift * exposure;
          double second = correlation * first + Math.sqrt(1 - correlation * correlation) * own;
          values.put("systolic_bp", 150 + Math.clamp(Math.round(10 * first), -99L, 99L));
          values.put("cost", 150 + Math.round(10 * second));
          double predictor =
              exposureEffect * exposure
                  + numberEffects[0] * first
                  + numberEffects[1] * second
                  + 0.3 * own;
          for (int level = 0; level < levelShares.length; level++) {
            double share = exposure == 1 ? levelShares[level] : backgroundShare;
            predictor +=
                levelEffects[level] * setFlag(values, level + 1, generator.nextDouble() < share);
          }
          double risk = baseHazard * Math.exp(predictor);
          if (model.equals("logistic")) {
            return new Person(generator.nextDouble() < risk / (1 + risk), 1, values);
          }
          double eventDay = 1826 * Math.pow(generator.nextExponential() / risk, 1 / shape);
          double lastDay = generator.nextDouble(exposure == 1 ? exposedDays : 2500);
          return new Person(eventDay < lastDay, 1 + (long) Math.min(eventDay, lastDay), values);
        };
    List<Term> numbers =
        List.of(
            new Term("systolic_bp", 150 - radius, 150 + radius),
            new Term("cost", 150 - radius, 150 + radius));
    return new FitDesign(
        model + " " + seed,
        model,
        model.equals("logistic") ? 0 : 1826,
        concatTerms(listFlags(1, levelShares.length), numbers, listFlags(0, 0)),
        true,
        drawPerson);
  }

  @Override
  public String toString() {
    return name;
  }

  String formatQuery(double epsilon) {
    var query = new StringBuilder("index: {select: first}\nvariables:\n");
    var covariates = new ArrayList<String>();
    for (Term term : terms) {
      String value =
          term.max == 0 ? "\"has_code(diagnoses, '%S')\"".formatted(term.name) : term.name;
      query.append("  %s: {aggregate: index, value: %s}\n".formatted(term.name, value));
      covariates.add(
          term.max == 0
              ? "%1$s: %1$s".formatted(term.name)
              : "%1$s: {value: %1$s, min: %2$d, max: %3$d}"
                  .formatted(term.name, term.min, term.max));
    }
    String fields =
        switch (model) {
          case "logistic" -> "outcome: died";
          case "poisson" -> "time: days, event: died, max: " + horizon;
          default -> "time: days, event: died, bins: [0, %d]".formatted(horizon);
        };
    return query
        + """
          days: {aggregate: index, value: end_date - start_date}
          died: {aggregate: index, value: record_type = 'death'}
        measure: {type: %s_regression, %s, covariates: {%s}}
        epsilon: %s
        """
            .formatted(model, fields, String.join(", ", covariates), epsilon);
  }

  PlaintextRecord createRecord(Person person) {
    var values =
        new HashMap<>(
            Map.of(
                "record_type",
                person.hasEvent ? 4L : 0L,
                "start_date",
                19_000L,
                "end_date",
                19_000 + person.days));
    var codes = new ArrayList<String>();
    for (Term term : terms) {
      if (term.max > 0) {
        values.put(term.name, person.values.get(term.name));
      } else if (person.values.getOrDefault(term.name, 0L) == 1) {
        codes.add("%S".formatted(term.name));
      }
    }
    return new PlaintextRecord(values, Map.of("diagnoses", codes));
  }

  /** Returns the event, the days and the clamped covariates, for {@code fit_values.R}. */
  String formatCsv(Person person) {
    boolean isFollowed = horizon == 0 || person.days <= horizon;
    return "%d,%d,".formatted(person.hasEvent && isFollowed ? 1 : 0, Math.min(person.days, horizon))
        + terms.stream()
            .map(x -> Math.clamp(person.values.getOrDefault(x.name, 0L), x.min, Math.max(1, x.max)))
            .map(String::valueOf)
            .collect(Collectors.joining(","));
  }

  /** Diagnoses cluster, their effects do not add up, and the hazard falls. */
  private static Person drawPatient(RandomGenerator random, boolean isLogistic) {
    long age = random.nextLong(20, 90);
    long male = random.nextLong(2);
    long bmi = Math.round(260 * Math.exp(0.16 * random.nextGaussian()));
    double frailty = Math.exp(0.02 * (age - 55) + 0.6 * random.nextGaussian());
    var values = new HashMap<>(Map.of("age", age, "cost", bmi, "d00", male));
    int diagnosisCount = 0;
    for (int number = 1; number <= 7; number++) {
      diagnosisCount += setFlag(values, number, random.nextDouble() < 0.25 * frailty / number);
    }
    double risk = 0.02 * (age - 55) + 0.3 * male + 0.6 * Math.sqrt(diagnosisCount);
    long deathDay = 1 + (long) Math.pow(900 * random.nextExponential() / Math.exp(risk), 1.25);
    long censoringDay = random.nextLong(1, 1096);
    values.put("systolic_bp", Math.round(random.nextGaussian(125 + 4 * male + 12 * risk, 14)));
    boolean hasEvent =
        isLogistic
            ? random.nextDouble() < 1 / (1 + Math.exp(2.2 - risk - (bmi >= 280 ? 0.4 : 0)))
            : deathDay <= censoringDay;
    return new Person(hasEvent, Math.min(deathDay, censoringDay), values);
  }

  private static Person drawRareEvent(RandomGenerator random) {
    Person person = drawPatient(random, false);
    return new Person(person.hasEvent && person.days < 12, person.days, person.values);
  }

  private static Person drawMisspecified(RandomGenerator random) {
    Person person = drawPatient(random, false);
    Map<String, Long> values = person.values;
    boolean isAtRisk =
        values.get("d01") == 1
            || (values.get("age") > 60 && values.get("d00") == 1)
            || values.get("systolic_bp") > 150;
    setFlag(values, 4, values.get("age") >= 65);
    setFlag(values, 5, values.get("d01") + values.get("d03") > 0);
    return new Person(person.hasEvent && isAtRisk, person.days, values);
  }

  /** The exposure has no effect, but most persons with one of six rare, strong levels have it. */
  private static Person drawSixLevels(
      RandomGenerator random, double exposedLevelShare, double logRatio, double meanDays) {
    long pressure = Math.round(Math.clamp(random.nextGaussian(135, 20), 90, 180));
    var values = new HashMap<>(Map.of("systolic_bp", pressure));
    boolean isExposed = setFlag(values, 1, random.nextDouble() < 0.15) == 1;
    boolean hasLevel = random.nextDouble() < (isExposed ? exposedLevelShare : 0.002);
    setFlag(values, random.nextInt(2, 8), hasLevel);
    double rate = Math.exp((hasLevel ? logRatio : 0) + 0.01 * (pressure - 135)) / meanDays;
    return drawFollowUp(random, rate, values);
  }

  private static Person drawStrongLevel(RandomGenerator random) {
    var values = new HashMap<>(Map.of("cost", random.nextLong(1950, 2051)));
    boolean isExposed = setFlag(values, 1, random.nextDouble() < 0.15) == 1;
    boolean isComorbid = setFlag(values, 2, random.nextDouble() < (isExposed ? 0.1 : 0.002)) == 1;
    return drawFollowUp(random, (isComorbid ? 27.0 : 1) / 20_000, values);
  }

  private static Person drawHiddenNumber(RandomGenerator random) {
    var values = new HashMap<String, Long>();
    boolean isExposed = setFlag(values, 1, random.nextDouble() < 0.4) == 1;
    double deviations = Math.clamp(random.nextGaussian() + (isExposed ? 0.7 : -0.5), -3.3, 3.3);
    values.put("cost", Math.round(2000 + 30 * deviations));
    return drawFollowUp(random, Math.exp(0.6 * deviations) / 10_000, values);
  }

  private static Person drawCorrelatedNumbers(RandomGenerator random) {
    var values = new HashMap<String, Long>();
    boolean isExposed = setFlag(values, 1, random.nextDouble() < 0.4) == 1;
    long pressure = Math.round(Math.clamp(random.nextGaussian(135, 18), 100, 170));
    long change = Math.round(random.nextGaussian(isExposed ? 2.5 : -1.5, 3));
    values.putAll(Map.of("systolic_bp", pressure, "cost", pressure + change));
    return drawFollowUp(random, Math.exp(0.2 * change) / 10_000, values);
  }

  /** The hazard rises, and the persons above the number's mean have a short follow-up. */
  private static Person drawSkewedNumber(RandomGenerator random) {
    long number = Math.min(89, Math.round(40 + 6.49 * random.nextExponential()));
    var values = new HashMap<>(Map.of("cost", number));
    double risk = 0.155 * (number - 46.49) + 0.5 * setFlag(values, 1, random.nextDouble() < 0.3);
    setFlag(values, 2, random.nextBoolean());
    double eventDay = 1316 * Math.pow(random.nextExponential() / Math.exp(risk), 1 / 3.72);
    double lastDay = random.nextDouble(number > 46.49 ? 520 : 2500);
    return new Person(eventDay < lastDay, (long) Math.min(eventDay, lastDay), values);
  }

  private static Person drawFiftyCovariates(RandomGenerator random) {
    long age = random.nextLong(20, 90);
    double frailty = Math.exp(0.02 * (age - 55) + 0.6 * random.nextGaussian());
    var values = new HashMap<>(Map.of("age", age));
    double risk = 0.02 * (age - 55) + 0.3 * setFlag(values, 0, random.nextBoolean());
    for (int number = 1; number <= 48; number++) {
      boolean isSet = random.nextDouble() < 0.25 * frailty / Math.pow(number, 0.7);
      risk += setFlag(values, number, isSet) * (number % 3 == 1 ? 0.5 : 0.05);
    }
    return new Person(random.nextDouble() < 1 / (1 + Math.exp(2.2 - risk)), 1, values);
  }

  private static Person drawFollowUp(
      RandomGenerator random, double rate, Map<String, Long> values) {
    double eventDay = random.nextExponential() / rate;
    double lastDay = random.nextDouble(1, 1800);
    return new Person(eventDay < lastDay, 1 + (long) Math.min(eventDay, lastDay), values);
  }

  /** Returns the flag's value. */
  private static int setFlag(Map<String, Long> values, int number, boolean isSet) {
    values.put(formatFlag(number), isSet ? 1L : 0L);
    return isSet ? 1 : 0;
  }

  private static String formatFlag(int number) {
    return (number < 10 ? "d0" : "d") + number;
  }

  private static List<Term> listFlags(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(x -> new Term(formatFlag(x), 0, 0)).toList();
  }

  @SafeVarargs
  private static List<Term> concatTerms(List<Term>... parts) {
    var terms = new ArrayList<Term>();
    for (List<Term> part : parts) {
      terms.addAll(part);
    }
    return terms;
  }
}
