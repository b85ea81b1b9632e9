package org.ruvale.circuit;

import java.math.BigDecimal;
import java.util.List;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.schema.DataDictionary;

/** Queries that together use every protocol. */
enum SampleQuery {
  RATE(
      """
      group_by: {sex: sex, age_band: {value: age, bins: [18, 45, 65, 91]}}
      measure: {type: rate, event: readmitted}
      """),
  MANY_GROUPS(
      """
      group_by: {sex: sex, age_band: {value: age, bins: [0, 10, 20, 30, 40, 50, 60, 70, 80, 91]}}
      measure: {type: rate, event: readmitted}
      """),
  MEAN(
      """
      group_by: {sex: sex}
      measure: {type: mean, value: age, min: 0, max: 90}
      """),
  MEAN_OF_MANY_GROUPS(
      """
      group_by:
        sex: sex
        readmitted: readmitted
        decade: {value: age, bins: [0, 10, 20, 30, 40, 50, 60, 70, 80, 91]}
        childhood: {value: age, bins: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]}
      measure: {type: mean, value: age, min: 0, max: 90}
      """),
  RATE_OF_MANY_GROUPS(
      """
      group_by:
        sex: sex
        decade: {value: age, bins: [0, 10, 20, 30, 40, 50, 60, 70, 80, 91]}
        childhood: {value: age, bins: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]}
        stage: {value: age, bins: [18, 45, 91]}
      measure: {type: rate, event: readmitted}
      """),
  REGRESSION(
      """
      measure:
        type: linear_regression
        outcome: {value: age, min: 0, max: 90}
        covariates: {sex: sex, readmitted: readmitted}
      """),
  EPISODES(
      """
      episodes: {stay: {where: record_type = 'inpatient', max_gap: 1}}
      measure: {type: rate, event: readmitted}
      """,
      ", from: stay");

  private static final QueryCompiler COMPILER =
      new QueryCompiler(
          new QuerySettings(
              DataDictionary.DEFAULT,
              List.of("a"),
              BigDecimal.valueOf(1_000),
              new BigDecimal("1e-9"),
              10));

  final String text;

  SampleQuery(String measure) {
    this(measure, "");
  }

  SampleQuery(String measure, String fromField) {
    text =
        """
        index: {select: first%1$s, where: "has_code(diagnoses, 'I50')"}
        variables:
          sex: {aggregate: index, value: sex}
          age: {aggregate: index, value: age}
          readmitted: {aggregate: exists%1$s, window: {anchor: end_date, from: 1, to: 30}}
        epsilon: 1
        """
                .formatted(fromField)
            + measure;
  }

  static Plan compilePlan(String text) {
    return COMPILER.compile(text).plan();
  }

  Plan compilePlan() {
    return compilePlan(text);
  }
}
