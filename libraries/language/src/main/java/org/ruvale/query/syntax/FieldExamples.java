package org.ruvale.query.syntax;

import static java.util.Map.entry;

import java.util.Map;

/** An example of each field, for the error about a missing field or a value of the wrong shape. */
final class FieldExamples {
  private static final Map<String, String> EXAMPLES =
      Map.ofEntries(
          entry("aggregate", "exists"),
          entry("anchor", "end_date"),
          entry("attrition", "{adult: age >= 18}"),
          entry("bins", "[18, 65, 91]"),
          entry("budget_share", "0.01"),
          entry("budget_weight", "3"),
          entry("by", "{age: {value: age, bins: [18, 65, 91]}}"),
          entry("code_lists", "{pneumonia: [J12-J18]}"),
          entry("cohort", "age >= 18"),
          entry("count", "3"),
          entry("covariates", "{elderly: age >= 65}"),
          entry("episodes", "{stay: {where: record_type = 'inpatient', max_gap: 1}}"),
          entry("competing_event", "died_of_other_cause"),
          entry("entry", "registration_date - diagnosis_date"),
          entry("epsilon", "0.1"),
          entry("for_each", "{outcome: [fracture, cataract]}"),
          entry("inverse_probability", "score"),
          entry("split_at", "[surgery_date]"),
          entry("strata", "{site: site}"),
          entry("treatment", "is_treated"),
          entry("weight", "{inverse_probability: score, treatment: is_treated, max: 10}"),
          entry("event", "readmitted"),
          entry("every", "month"),
          entry("group_by", "{sex: sex}"),
          entry("index", "{select: first, where: record_type = 'inpatient'}"),
          entry("limit", "3"),
          entry("max", "200"),
          entry("max_gap", "1"),
          entry("measure", "{type: count}"),
          entry("measures", "{persons: {type: count}}"),
          entry("min", "0"),
          entry("outcome", "readmitted"),
          entry("periods", "{every: month, from: 2023-01-01, count: 36}"),
          entry("probabilities", "[0.25, 0.5, 0.75]"),
          entry("select", "first"),
          entry("sites", "[hospital-01]"),
          entry("time", "exit_date - entry_date"),
          entry("type", "count"),
          entry("value", "age"),
          entry("variables", "{age: {aggregate: max, value: age}}"),
          entry("weights", "[0.8, 0.2]"),
          entry("where", "record_type = 'inpatient'"),
          entry("window", "{anchor: end_date, from: 1, to: 30}"));

  private FieldExamples() {}

  /** Returns the suffix of an error message, which is empty for a field without an example. */
  static String formatExample(String field) {
    return EXAMPLES.containsKey(field) ? ", as in " + field + ": " + EXAMPLES.get(field) : "";
  }
}
