package org.ruvale.verification.history;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.bench.CohortQueryClass;
import org.ruvale.verification.bench.CohortQueryFactory;
import org.ruvale.verification.bench.QueryClass;
import org.ruvale.verification.bench.QueryFactory;

/**
 * Creates distinct queries: the benchmark's, studies, and two kinds that expose particular
 * violations.
 */
final class QueryGenerator {
  private static final List<String> STUDY_MEASURES =
      List.of(
          "{type: count}",
          "{type: mean, value: pressure, min: 80, max: 200}",
          "{type: quantiles, value: stay, bins: [0, 1, 2, 4, 7, 11], probabilities: [0.5]}",
          "{type: rate, event: returned, standardize: {by: {male: male}, weights: [3, 2]}}",
          "{type: survival, time: days, event: returned, bins: [0, 30, 90, 365]}",
          "{type: logistic_regression, outcome: returned, covariates: {male: male}}",
          "{type: logistic_regression, outcome: returned,"
              + " covariates: {age: {value: age, min: 18, max: 90}, male: male}}",
          "{type: poisson_regression, time: days, event: returned, max: 365,"
              + " covariates: {old: age >= 65, male: male}}",
          "{type: cox_regression, time: days, event: returned, bins: [0, 30, 365],"
              + " covariates: {old: age >= 65, male: male}}");

  private final QueryFactory factory;
  private final CohortQueryFactory cohortFactory;
  private final RandomGenerator random;
  private final List<String> sites;
  private int queryCount;

  QueryGenerator(long seed, List<String> sites) {
    factory = new QueryFactory(seed);
    cohortFactory = new CohortQueryFactory(seed, sites.size());
    random = new SplittableRandom(~seed);
    this.sites = sites;
  }

  String createQuery(BigDecimal epsilon) {
    String query =
        switch (random.nextInt(17)) {
          case 0, 1, 2, 3 -> createCensus(epsilon);
          case 4, 5 -> createSmallCells(epsilon);
          case 6 -> factory.createQuery(QueryClass.COUNT, epsilon);
          case 7 -> factory.createQuery(QueryClass.READMISSION, epsilon);
          case 8, 9, 10, 11 ->
              cohortFactory.createQuery(
                  CohortQueryClass.values()[random.nextInt(CohortQueryClass.values().length)],
                  epsilon);
          case 12, 13, 14 -> createStudy(epsilon);
          default ->
              factory.createQuery(
                  QueryClass.values()[random.nextInt(QueryClass.values().length)], epsilon);
        };
    if (random.nextInt(4) > 0) {
      return query;
    }
    List<String> subset = new ArrayList<>(sites);
    subset.remove(random.nextInt(subset.size()));
    return query + "sites: " + subset + "\n";
  }

  /**
   * Returns a query that nearly every added, replaced or relinked row changes. Half of them need
   * only columns that earlier ones have left in the aggregators' caches.
   */
  String createCensus(BigDecimal epsilon) {
    queryCount++;
    return """
    variables:
      record_count: {aggregate: count, where: "COALESCE(cost, 0) <> %d"}
      total_cost: {aggregate: sum, value: "COALESCE(cost, 1)"}
    group_by:
      size: {value: record_count, bins: [1, 2, 3, 4, 6, 9, %d]}
    measure: {type: mean, value: total_cost, min: 0, max: 100000}
    epsilon: %s
    """
        .formatted(
            random.nextBoolean() ? 1 : queryCount, 10_000 + queryCount, epsilon.toPlainString());
  }

  /** Returns a study with an attrition table and up to three measures. */
  private String createStudy(BigDecimal epsilon) {
    return """
    index: {select: %s, where: "record_type = 'inpatient' AND has_code(diagnoses, '%s')"}
    variables:
      age: {aggregate: index, value: age}
      male: {aggregate: index, value: sex = 'male'}
      stay: {aggregate: index, value: end_date - start_date}
      discharge: {aggregate: index, value: end_date}
      pressure: {aggregate: max, value: systolic_bp}
      next_visit: {aggregate: min, value: start_date, window: {anchor: end_date, from: 1, to: 365}}
      returned: {aggregate: exists, window: {anchor: end_date, from: 1, to: 365}}
    attrition: {adult: age >= 18, short_stay: stay < 8, plausible: stay < %d}
    measures: {%s}
    epsilon: %s
    """
        .formatted(
            List.of("first", "last", "all, limit: 2").get(random.nextInt(3)),
            List.of("I", "J", "E", "A00-Z99").get(random.nextInt(4)),
            100 + ++queryCount,
            random
                .ints(3, 0, STUDY_MEASURES.size())
                .distinct()
                .mapToObj(index -> "m" + index + ": " + STUDY_MEASURES.get(index))
                .collect(Collectors.joining(", "))
                .replace("days", "'COALESCE(next_visit - discharge, 365)'"),
            epsilon.toPlainString());
  }

  /** Returns a query of one day's records, with many cells near the minimum cell size. */
  private String createSmallCells(BigDecimal epsilon) {
    LocalDate start = Population.FIRST_DAY.plusDays(random.nextInt(1000));
    return """
    index: {select: first, where: "start_date BETWEEN '%s' AND '%s'"}
    variables:
      age: {aggregate: index, value: age}
      sex: {aggregate: index, value: sex}
      kind: {aggregate: index, value: record_type}
    group_by:
      age: {value: age, bins: [0, 2, 5, 10, 20, 40, 60, 80, 89, %d]}
      sex: sex
      kind: kind
    measure: {type: count}
    epsilon: %s
    """
        .formatted(
            start, start.plusDays(random.nextInt(20)), 91 + ++queryCount, epsilon.toPlainString());
  }
}
