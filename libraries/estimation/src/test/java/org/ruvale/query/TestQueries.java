package org.ruvale.query;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.query.schema.DataDictionary;

/** A compiler, and one query for each measure over the index record's own columns. */
final class TestQueries {
  static final double DELTA = 1e-9;
  static final double EXACT_EPSILON = 1e15;
  static final QueryCompiler COMPILER = createCompiler(DataDictionary.DEFAULT, 10);
  static final Map<String, String> MEASURES = new LinkedHashMap<>();

  static {
    MEASURES.put("count", "{type: count}");
    MEASURES.put("rate", "{type: rate, event: event}");
    MEASURES.put(
        "standardized rate",
        "{type: rate, event: event, standardize: {by: {age: {value: age, bins: [20, 45, 65, 75, 90]}}, weights: [50, 30, 12, 8]}}");
    MEASURES.put(
        "rate after attrition",
        "{type: rate, event: event}\nattrition: {old: age >= 45, healthy: NOT d1}");
    MEASURES.put("mean over episodes", "{type: mean, value: stay_days, min: 0, max: 1095}");
    MEASURES.put("mean", "{type: mean, value: pressure, min: 80, max: 200}");
    MEASURES.put("mean of a long tail", "{type: mean, value: cost, min: 0, max: 1000000}");
    MEASURES.put(
        "mean of a score",
        "{type: mean, min: 0, max: 3, value: CASE WHEN d1 THEN 1 ELSE 0 END + CASE WHEN d2 THEN 1 ELSE 0 END + CASE WHEN d3 THEN 1 ELSE 0 END}");
    MEASURES.put(
        "quantiles",
        "{type: quantiles, value: pressure, probabilities: [0.1, 0.5, 0.9], bins: [80, 90, 100, 110, 120, 130, 140, 150, 160, 170, 180, 200]}");
    MEASURES.put(
        "quantiles of a long tail",
        "{type: quantiles, value: cost, probabilities: [0.5, 0.9, 0.99], bins: [0, 1000, 2500, 5000, 10000, 20000]}");
    MEASURES.put(
        "quantiles of integers",
        "{type: quantiles, value: age, probabilities: [0.25, 0.5], bins: [20, 35, 36, 37, 38, 39, 53, 54, 55, 56, 57, 90]}");
    MEASURES.put("incidence", "{type: incidence, time: days, event: died, max: 730}");
    MEASURES.put("survival", "{type: survival, time: days, event: died, bins: [0, 365, 730]}");
    MEASURES.put(
        "survival to the end of follow-up",
        "{type: survival, time: CASE WHEN age >= 75 THEN days END, event: died, bins: [0, 365, 730, 1000]}");
    MEASURES.put(
        "survival by month",
        "{type: survival, time: days, event: died, bins: [0, 30, 60, 90, 120, 150, 180, 210, 240, 270, 300, 330, 360]}");
    MEASURES.put(
        "linear regression",
        "{type: linear_regression, outcome: {value: pressure, min: 80, max: 200}, covariates: {male: male, age: {value: age, min: 20, max: 89}, bmi: {value: bmi, bins: [10, 24, 28, 81]}, event: 'COALESCE(event, FALSE)'}}");
    MEASURES.put(
        "linear regression, rare patterns",
        "{type: linear_regression, outcome: {value: pressure, min: 80, max: 200}, covariates: {age: {value: age, min: 20, max: 89}, male: male, d1: d1, d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7}}");
    MEASURES.put(
        "logistic regression",
        "{type: logistic_regression, outcome: event, covariates: {male: male, old: age >= 65, bmi: {value: bmi, bins: [10, 24, 28, 81]}}}");
    MEASURES.put(
        "logistic regression, rare patterns",
        "{type: logistic_regression, outcome: event, covariates: {age: {value: age, bins: [20, 45, 65, 75, 90]}, male: male, d1: d1, d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7}}");
    MEASURES.put(
        "logistic regression, a number",
        "{type: logistic_regression, outcome: event, covariates: {age: {value: age, min: 20, max: 89}, male: male, d1: d1, d2: d2}}");
    MEASURES.put(
        "Poisson regression",
        "{type: poisson_regression, time: days, event: died, max: 730, covariates: {male: male, old: age >= 65, d1: d1, d2: d2}}");
    MEASURES.put(
        "Cox regression",
        "{type: cox_regression, time: days, event: died, bins: [0, 60, 180, 365, 730], covariates: {age: {value: age, min: 20, max: 89}, male: male, d1: d1}}");
    MEASURES.put(
        "Cox regression, rare patterns",
        "{type: cox_regression, time: days, event: died, bins: [0, 60, 180, 365, 730], covariates: {male: male, d1: d1, d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7}}");
    String tenCovariates =
        "covariates: {age: "
            + formatWinsorized("age", 20, 89)
            + ", bmi: "
            + formatWinsorized("bmi", 18, 38)
            + ", male: male, d1: d1, d2: d2, d3: d3, d4: d4, d5: d5, d6: d6, d7: d7}}";
    MEASURES.put(
        "logistic regression, 10 covariates",
        "{type: logistic_regression, outcome: event, " + tenCovariates);
    MEASURES.put(
        "Poisson regression, 10 covariates",
        "{type: poisson_regression, time: days, event: died, max: 730, " + tenCovariates);
    MEASURES.put(
        "Cox regression, 10 covariates",
        "{type: cox_regression, time: days, event: died, bins: [0, 60, 180, 365, 730], "
            + tenCovariates);
    MEASURES.put(
        "logistic regression, rare events",
        "{type: logistic_regression, outcome: died AND days < 12, " + tenCovariates);
    MEASURES.put(
        "logistic regression, rare events and strong effects",
        "{type: logistic_regression, outcome: pressure >= 176, covariates: {age: {value: age, min: 20, max: 89}, marker: pressure >= 173 AND NOT d2, male: male}}");
    MEASURES.put(
        "Cox regression, rare events",
        "{type: cox_regression, time: days, event: died, bins: [0, 4, 12], " + tenCovariates);
    MEASURES.put(
        "logistic regression, strong effects",
        "{type: logistic_regression, outcome: pressure >= 165, covariates: {age: {value: age, min: 20, max: 89}, marker: (pressure >= 150) <> d7, male: male}}");
  }

  private TestQueries() {}

  /** Returns a term that is clamped on purpose, as in the model that R fits. */
  static String formatWinsorized(String name, int min, int max) {
    return "{value: 'CASE WHEN %1$s IS NOT NULL THEN LEAST(GREATEST(%1$s, %2$d), %3$d) END', min: %2$d, max: %3$d}"
        .formatted(name, min, max);
  }

  /** Returns the measures of a study: {@code first}, and then counts. */
  static String formatStudy(String first, int measureCount) {
    return IntStream.range(1, measureCount)
        .mapToObj(", count%d: {type: count}"::formatted)
        .collect(Collectors.joining("", "{first: " + first, "}"));
  }

  static QueryCompiler createCompiler(DataDictionary dictionary, int minCellSize) {
    return new QueryCompiler(
        new QuerySettings(
            dictionary,
            List.of("north", "east", "south"),
            BigDecimal.valueOf(EXACT_EPSILON),
            BigDecimal.valueOf(DELTA),
            minCellSize));
  }

  static CompiledQuery compileMeasure(String measure, double epsilon) {
    return COMPILER.compile(formatQuery(measure, epsilon, 1));
  }

  /** {@code measure} is a key of {@link #MEASURES} or the text of a measure or of several. */
  static String formatQuery(String measure, double epsilon, int unitLimit) {
    return """
    episodes: {stay: {max_gap: 1}}
    index: {select: %s}
    variables:
      stay_days: {aggregate: max, from: stay, value: end_date - index.start_date}
      age: {aggregate: index, value: age}
      half_age: {aggregate: index, value: age - 30}
      male: {aggregate: index, value: sex = 'male'}
      bmi: {aggregate: index, value: bmi}
      pressure: {aggregate: index, value: systolic_bp}
      cost: {aggregate: index, value: cost}
      days: {aggregate: index, value: end_date - start_date}
      event: {aggregate: index, value: hba1c >= 6.5}
      died: {aggregate: index, value: record_type = 'death'}
      d1: {aggregate: index, value: "has_code(diagnoses, 'D1')"}
      d2: {aggregate: index, value: "has_code(diagnoses, 'D2')"}
      d3: {aggregate: index, value: "has_code(diagnoses, 'D3')"}
      d4: {aggregate: index, value: "has_code(diagnoses, 'D4')"}
      d5: {aggregate: index, value: "has_code(diagnoses, 'D5')"}
      d6: {aggregate: index, value: "has_code(diagnoses, 'D6')"}
      d7: {aggregate: index, value: "has_code(diagnoses, 'D7')"}
    %s: %s
    epsilon: %s
    """
        .formatted(
            unitLimit == 1 ? "first" : "all, limit: " + unitLimit,
            measure.matches("(?s)\\{\\w+: \\{.*") ? "measures" : "measure",
            MEASURES.getOrDefault(measure, measure),
            epsilon);
  }
}
