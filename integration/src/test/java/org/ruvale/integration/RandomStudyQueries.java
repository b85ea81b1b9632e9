package org.ruvale.integration;

import static java.util.stream.Collectors.joining;
import static org.ruvale.integration.RandomExpressions.ValueType.BOOLEAN;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Generates one query with competing events, entry, strata, splits, predictions, weights or repeats
 * for {@link EdgeCaseData}. The seed modulo {@link #MEASURE_COUNT} selects the measure.
 */
final class RandomStudyQueries {
  static final int MEASURE_COUNT = 8;

  private static final String WEIGHT =
      "weight: {inverse_probability: score, treatment: treated, max: 4}";
  private static final String TIME = "time: \"COALESCE(event_date, '2025-02-01') - origin\", ";

  private static final String COVARIATES =
      "covariates: {p: {value: pressure, min: 50, max: 300}, w: ward}";
  private static final String VARIABLES =
      """
        pressure: {aggregate: max, value: systolic_bp}
        ward: {aggregate: last, value: ward}
        treated: {aggregate: first, value: systolic_bp > 170 OR bmi > 60}
      """;

  /** Has one model of the treatment for each link. */
  static final String MODEL_QUERY =
      """
      variables:
      %smeasures:
        logit: {type: logistic_regression, outcome: treated, %s}
        log: {type: poisson_regression, event: treated, time: "COALESCE(pressure, 0)", max: 300, %2$s}
        identity: {type: linear_regression, outcome: treated, %2$s}
      epsilon: 1e15
      """
          .formatted(VARIABLES, COVARIATES);

  private final long seed;
  private final RandomGenerator random;
  private final RandomExpressions records;

  RandomStudyQueries(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    records = new RandomExpressions(random, RandomExpressions.COLUMNS, true);
  }

  /** {@code models} is the result of {@link #MODEL_QUERY}. */
  String createQuery(String epsilon, JsonNode models) {
    return """
    code_lists: {cardiac: [I50, I51-I52], lungs: [J11-J19], other: [E11, C50, A00]}
    index: {select: %s}
    variables:
      origin: {aggregate: index, value: start_date}
    %s  flag: {aggregate: exists, where: "(%s) AND cost > 300000 OR hba1c > 17"}
      event_date: {aggregate: min, value: start_date, where: "has_code(diagnoses, %s)", window: {anchor: start_date, from: 0}}
      had_event: {aggregate: exists, where: start_date = event_date}
      visits: {aggregate: count, where: start_date IS NOT NULL}
      referred: {aggregate: min, value: referral_date}
      operated: {aggregate: min, value: start_date, where: "has_code(procedures, cardiac)"}
      score: %s
    %s
    epsilon: %s
    """
        .formatted(
            records.pickText("first", "first", "all, limit: 2"),
            VARIABLES,
            records.createExpression(BOOLEAN, 1),
            isRepeated() ? "outcome" : records.pickText("cardiac", "lungs"),
            formatPrediction(
                seed % MEASURE_COUNT == 2 ? records.pickText("logit", "log", "identity") : "logit",
                models),
            "measure: {"
                + createMeasure()
                + (isRepeated() ? ", for_each: {outcome: [lungs, other]}}" : "}")
                + records.pickText("", "", "\ngroup_by: {flag: flag}"),
            epsilon);
  }

  private boolean isRepeated() {
    return seed % 3 == 0 && Set.of(0L, 4L, 5L, 6L, 7L).contains(seed % MEASURE_COUNT);
  }

  /** Returns a variable that predicts from {@code result}, with its model for the oracle. */
  private static String formatPrediction(String link, JsonNode result) {
    JsonNode values = result.at("/measures/" + link + "/0/coefficients");
    return ("{predict: '%s', measure: %s, model: {link: %2$s, intercept: %s, %s, coefficients: {p: %s,"
            + " w: {surgery: 0, icu: %s, medical: %s}}}}")
        .formatted(
            result.path("query_id").asString(),
            link,
            values.get(0),
            COVARIATES,
            values.get(1),
            values.get(2),
            values.get(3));
  }

  private String createMeasure() {
    String event = "event: had_event";
    String entry =
        records.pickText(
            "entry: referred", "entry: \"COALESCE(referred - origin, 0)\"", "entry: 3");
    String covariates =
        ", covariates: {treated: treated"
            + records.pickText(
                "}",
                ", ward: ward}",
                ", n: {value: \"LEAST(GREATEST(visits, 1), 4)\", min: 1, max: 4}}");
    String split =
        records.pickText(
            "split_at: [operated], covariates: {operated: operated IS NOT NULL, treated: treated}",
            "split_at: [operated, referred], covariates: {both: operated IS NOT NULL AND referred IS NOT NULL}");
    return switch ((int) (seed % MEASURE_COUNT)) {
      case 0 -> "type: rate, " + event + ", " + WEIGHT;
      case 1 ->
          "type: mean, "
              + records.pickText(
                  "value: pressure, min: 50, max: 300, ",
                  "value: pressure * 10.5, min: 0, max: 4000, ")
              + WEIGHT;
      case 2 -> "type: mean, value: score, min: -2, max: 20";
      case 3 ->
          "type: survival, "
              + TIME
              + event
              + ", bins: [0, 6, 16, 36], "
              + pickFields("competing_event: flag", entry, WEIGHT);
      case 4 -> "type: incidence, " + TIME + event + ", max: 46, " + entry;
      case 5 -> "type: logistic_regression, outcome: had_event, " + WEIGHT + covariates;
      case 6 ->
          "type: poisson_regression, "
              + TIME
              + event
              + ", max: 46, "
              + pickFields(entry, WEIGHT)
              + (random.nextBoolean() ? covariates : ", " + split);
      default ->
          "type: cox_regression, "
              + TIME
              + event
              + ", bins: [0, 46], "
              + pickFields(entry, WEIGHT, "strata: {flag: flag}")
              + (random.nextBoolean() ? covariates : ", " + split);
    };
  }

  /** Returns a non-empty subset of {@code fields}. */
  private String pickFields(String... fields) {
    int subset = random.nextInt(1, 1 << fields.length);
    return IntStream.range(0, fields.length)
        .filter(x -> (subset >> x & 1) == 1)
        .mapToObj(x -> fields[x])
        .collect(joining(", "));
  }
}
