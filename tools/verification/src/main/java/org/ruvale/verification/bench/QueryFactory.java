package org.ruvale.verification.bench;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.synthetic.Condition;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.WeightedSampler;

/**
 * Creates the queries of the dense mix. Code sets are Zipf-distributed. Each query has a study
 * period that no earlier one had, so at least one of its record expressions is uncached.
 */
public final class QueryFactory {
  private static final List<String> DIAGNOSIS_SETS = createDiagnosisSets();
  private static final List<String> MEDICATION_SETS =
      Condition.ALL.stream()
          .flatMap(condition -> condition.medications().stream())
          .map(code -> "'" + code.substring(0, 4) + "'")
          .distinct()
          .toList();
  private static final WeightedSampler DIAGNOSIS_SAMPLER =
      WeightedSampler.createZipf(DIAGNOSIS_SETS.size());
  private static final WeightedSampler MEDICATION_SAMPLER =
      WeightedSampler.createZipf(MEDICATION_SETS.size());
  private static final int PERIOD_START_COUNT = 540;
  private static final int PERIOD_LENGTH_COUNT = 365;
  private static final String READMITTED =
      """
        readmitted:
          aggregate: exists
          where: record_type = 'inpatient'
          window: {anchor: end_date, from: 1, to: 30}
      """;

  private final RandomGenerator random;
  private final Set<Integer> usedPeriods = new HashSet<>();

  public QueryFactory(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a YAML query. */
  public String createQuery(QueryClass queryClass, BigDecimal epsilon) {
    String period = createPeriod();
    String body =
        switch (queryClass) {
          case COUNT -> createCount(period);
          case READMISSION -> createReadmission(period, 4, "[18, 45, 65, 91]");
          case GROUPS300 ->
              createReadmission(
                  period,
                  14,
                  IntStream.rangeClosed(0, 19)
                      .mapToObj(bin -> "" + (18 + 4 * bin))
                      .collect(joining(", ", "[", "]")));
          case MEAN ->
              createConditionIndex(period)
                  + """
                    follow_up_bp:
                      aggregate: first
                      value: systolic_bp
                      window: {anchor: end_date, from: 1, to: 180}
                  measure: {type: mean, value: follow_up_bp, min: 80, max: 200}
                  """;
          case QUANTILES ->
              createConditionIndex(period)
                  + """
                    stay: {aggregate: index, value: end_date - start_date}
                  measure:
                    type: quantiles
                    value: stay
                    bins: [0, 1, 2, 3, 4, 5, 7, 10, 14, 21, 30, 60]
                    probabilities: [0.25, 0.5, 0.75, 0.9]
                  """;
          case SURVIVAL ->
              createConditionIndex(period)
                  + """
                    admission: {aggregate: index, value: start_date}
                    death: {aggregate: min, value: start_date, where: "record_type = 'death'"}
                  measure:
                    type: survival
                    time: COALESCE(death, '%s') - admission
                    event: death IS NOT NULL
                    bins: [0, 30, 90, 180, 270, 365]
                  """
                      .formatted(Population.LAST_DAY);
          case REGRESSION ->
              createRegression(
                  period,
                  "linear_regression",
                  "{value: cost, min: 0, max: 50000}",
                  "{value: age, min: 18, max: 90}",
                  "{value: stay, min: 0, max: 30}",
                  "{value: prior_stays, min: 0, max: 7}");
          case LOGISTIC ->
              createRegression(
                  period,
                  "logistic_regression",
                  "readmitted",
                  "age >= 65",
                  "stay > 5",
                  "prior_stays > 0");
        };
    return body + "epsilon: " + epsilon.toPlainString() + "\n";
  }

  private String createCount(String period) {
    return """
    variables:
      diagnosed:
        aggregate: exists
        where: has_code(diagnoses, %s) AND %s
      treated:
        aggregate: exists
        where: has_code(medications, %s)
    cohort: diagnosed AND %streated
    measure: {type: count}
    """
        .formatted(
            sampleDiagnosisSets(1).getFirst(),
            period,
            MEDICATION_SETS.get(MEDICATION_SAMPLER.sampleIndex(random)),
            random.nextBoolean() ? "NOT " : "");
  }

  /** The groups are (code sets + other) times (age bins + null). */
  private String createReadmission(String period, int codeSetCount, String ageBins) {
    List<String> codeSets = sampleDiagnosisSets(codeSetCount);
    String branches =
        IntStream.range(0, codeSetCount)
            .mapToObj(index ->
                "WHEN has_code(principal_diagnosis, %s) THEN 'set %d'"
                    .formatted(codeSets.get(index), index + 1))
            .collect(joining(" "));
    return createIndex(period)
        + """
          diagnosis:
            aggregate: index
            value: CASE %s ELSE 'other' END
          age: {aggregate: index, value: age}
        %s  died: {aggregate: exists, where: "record_type = 'death'", window: {anchor: end_date, to: 0}}
        cohort: age >= 18 AND NOT died
        group_by:
          diagnosis: diagnosis
          age_band: {value: age, bins: %s}
        measure: {type: rate, event: readmitted}
        """
            .formatted(branches, READMITTED, ageBins);
  }

  private String createRegression(
      String period, String type, String outcome, String age, String stay, String priorStays) {
    // Sets of different conditions, so that no covariate implies another.
    List<String> codeSets = new ArrayList<>(DIAGNOSIS_SETS.subList(0, Condition.ALL.size()));
    Collections.shuffle(codeSets, random);
    StringBuilder variables = new StringBuilder();
    StringBuilder covariates = new StringBuilder();
    for (int index = 0; index < 6; index++) {
      variables.append(
          "  condition_%d: {aggregate: index, value: \"has_code(diagnoses, %s)\"}\n"
              .formatted(index, codeSets.get(index)));
      covariates.append("    condition_%1$d: condition_%1$d\n".formatted(index));
    }
    return createIndex(period)
        + variables
        + (outcome.equals("readmitted") ? READMITTED : "  cost: {aggregate: index, value: cost}\n")
        + """
          age: {aggregate: index, value: age}
          male: {aggregate: index, value: "sex = 'male'"}
          stay: {aggregate: index, value: end_date - start_date}
          prior_stays:
            aggregate: count
            where: record_type = 'inpatient'
            window: {anchor: start_date, from: -365, to: -1}
        cohort: age >= 18
        measure:
          type: %s
          outcome: %s
          covariates:
            age: %s
            male: male
            stay: %s
            prior_stays: %s
        """
            .formatted(type, outcome, age, stay, priorStays)
        + covariates;
  }

  private String createConditionIndex(String period) {
    return "group_by: {sex: sex}\n"
        + createIndex(
            period + " AND has_code(diagnoses, " + sampleDiagnosisSets(1).getFirst() + ")")
        + "  sex: {aggregate: index, value: sex}\n";
  }

  /** Returns the index section and the key of the variables section. */
  private static String createIndex(String condition) {
    return "index:\n  select: first\n  where: record_type = 'inpatient' AND "
        + condition
        + "\nvariables:\n";
  }

  /** Returns a period of 6 to 18 months inside the initial load. */
  private String createPeriod() {
    int period;
    do {
      if (usedPeriods.size() == PERIOD_START_COUNT * PERIOD_LENGTH_COUNT) {
        throw new IllegalStateException("a run is limited to " + usedPeriods.size() + " queries");
      }
      period = random.nextInt(PERIOD_START_COUNT * PERIOD_LENGTH_COUNT);
    } while (!usedPeriods.add(period));
    LocalDate start = Population.FIRST_DAY.plusDays(period % PERIOD_START_COUNT);
    return "start_date BETWEEN '%s' AND '%s'"
        .formatted(start, start.plusDays(182 + period / PERIOD_START_COUNT));
  }

  private List<String> sampleDiagnosisSets(int count) {
    return Stream.generate(() -> DIAGNOSIS_SETS.get(DIAGNOSIS_SAMPLER.sampleIndex(random)))
        .distinct()
        .limit(count)
        .toList();
  }

  /**
   * Returns the arguments of has_code, by popularity: conditions, then ranges, then single codes.
   */
  private static List<String> createDiagnosisSets() {
    List<String> codes =
        Condition.ALL.stream().flatMap(condition -> condition.diagnoses().stream()).toList();
    return Stream.of(
            Condition.ALL.stream()
                .map(condition ->
                    condition.diagnoses().stream()
                        .map(code -> "'" + code.substring(0, 3) + "'")
                        .distinct()
                        .collect(joining(", "))),
            codes.stream().map(code -> "'%1$s0-%1$s9'".formatted(code.substring(0, 2))),
            codes.stream().map(code -> "'" + code + "'"))
        .flatMap(sets -> sets)
        .distinct()
        .toList();
  }
}
