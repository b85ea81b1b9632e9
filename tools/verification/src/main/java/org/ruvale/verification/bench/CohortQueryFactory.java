package org.ruvale.verification.bench;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.ruvale.synthetic.Population;
import org.ruvale.verification.bench.CodeSets.CodeSet;

/**
 * Creates the standard load's queries: each varies its index code set, study period, look-back
 * variables, windows and groups. The study period is new in every query, so no stored result or
 * cached column serves its index.
 */
public final class CohortQueryFactory {
  private static final List<Integer> LOOK_BACK_DAYS =
      Ints.asList(14, 30, 60, 90, 120, 180, 270, 365, 540, 730);
  private static final List<Integer> FOLLOW_UP_DAYS = Ints.asList(7, 14, 30, 60, 90, 180, 365);
  private static final double NEW_WINDOW_SHARE = 0.1;
  private static final int MAX_CELL_COUNT = 1500;
  private static final int MIN_PERIOD_DAYS = 540;
  private static final int LOAD_DAYS =
      (int) (Population.LAST_DAY.toEpochDay() - Population.FIRST_DAY.toEpochDay());

  private final RandomGenerator random;
  private final int siteCount;
  private final Set<String> usedPeriods = new HashSet<>();

  /** Creates a factory for a network of {@code siteCount} sites. */
  public CohortQueryFactory(long seed, int siteCount) {
    random = new SplittableRandom(seed);
    this.siteCount = siteCount;
  }

  /** Returns a YAML query. */
  public String createQuery(CohortQueryClass queryClass, BigDecimal epsilon) {
    Map<String, String> variables = new LinkedHashMap<>();
    String measure = createMeasure(queryClass, variables);
    StringBuilder query = new StringBuilder(createIndex());
    if (queryClass != CohortQueryClass.COHORT_REGRESSION
        && queryClass != CohortQueryClass.COHORT_LOGISTIC) {
      query.append(createCohort(variables)).append(createGroups(queryClass, variables));
    }
    return query
        + formatSection("variables", variables)
        + "measure: %s\nepsilon: %s\n".formatted(measure, epsilon.toPlainString());
  }

  private String createIndex() {
    CodeSet codeSet = CodeSets.sampleCodeSet(random);
    boolean principal = codeSet.principal() && random.nextDouble() < 0.3;
    boolean inpatient = codeSet.principal() && random.nextDouble() < 0.3;
    return "index:\n  select: %s\n  where: %shas_code(%s, %s) AND %s\n"
        .formatted(
            random.nextDouble() < 0.85 ? "first" : "last",
            inpatient ? "record_type = 'inpatient' AND " : "",
            principal ? "principal_diagnosis" : "diagnoses",
            codeSet.patterns(),
            createPeriod());
  }

  /** Returns a period of 18 to 36 months inside the initial load, which no query has had. */
  private String createPeriod() {
    String period;
    do {
      int dayCount = random.nextInt(MIN_PERIOD_DAYS, LOAD_DAYS);
      LocalDate start = Population.FIRST_DAY.plusDays(random.nextInt(LOAD_DAYS - dayCount + 1));
      period = "start_date BETWEEN '%s' AND '%s'".formatted(start, start.plusDays(dayCount));
    } while (!usedPeriods.add(period));
    return period;
  }

  /** Returns exclusions by up to three look-back variables. */
  private String createCohort(Map<String, String> variables) {
    List<String> conditions = new ArrayList<>();
    for (CodeSet codeSet : CodeSets.sampleDistinctCodeSets(random.nextInt(4), random)) {
      boolean counted = random.nextDouble() < 0.25;
      String name = addLookBack(counted ? "count" : "exists", codeSet, variables);
      conditions.add(counted ? name + " < 2" : "NOT " + name);
    }
    if (random.nextDouble() < 0.3) {
      conditions.add(addIndexVariable("age", "age", variables) + " >= 18");
    }
    return conditions.isEmpty() ? "" : "cohort: " + String.join(" AND ", conditions) + "\n";
  }

  /**
   * Returns up to three dimensions. A histogram's bins count as cells, because each is a noisy
   * statistic, as a group is.
   */
  private String createGroups(CohortQueryClass queryClass, Map<String, String> variables) {
    List<String> dimensions = new ArrayList<>(List.of("age_band", "sex", "site", "diagnosis"));
    Collections.shuffle(dimensions, random);
    int cellCount =
        switch (queryClass) {
          case COHORT_QUANTILES, COHORT_SURVIVAL -> 10;
          default -> 1;
        };
    Map<String, String> groups = new LinkedHashMap<>();
    for (String dimension : dimensions.subList(0, random.nextInt(4))) {
      // Each dimension also has a level for null or for all other values.
      int levelCount =
          switch (dimension) {
            case "age_band" -> pickElement(Ints.asList(3, 5, 9, 18));
            case "sex" -> 3;
            case "site" -> siteCount;
            default -> random.nextInt(2, 13);
          };
      if (cellCount * (levelCount + 1) <= MAX_CELL_COUNT) {
        cellCount *= levelCount + 1;
        groups.put(dimension, createDimension(dimension, levelCount, variables));
      }
    }
    return formatSection("group_by", groups);
  }

  private String createDimension(String dimension, int levelCount, Map<String, String> variables) {
    return switch (dimension) {
      case "age_band" ->
          "{value: %s, bins: %s}"
              .formatted(
                  addIndexVariable("age", "age", variables),
                  IntStream.rangeClosed(0, levelCount)
                      .map(bin -> bin == levelCount ? 91 : bin * 90 / levelCount)
                      .boxed()
                      .toList());
      case "diagnosis" -> {
        List<CodeSet> sets = CodeSets.sampleDistinctCodeSets(levelCount, random);
        String branches =
            IntStream.range(0, levelCount)
                .mapToObj(index ->
                    "WHEN has_code(diagnoses, %s) THEN 'set %d'"
                        .formatted(sets.get(index).patterns(), index + 1))
                .collect(joining(" "));
        yield addIndexVariable(dimension, "CASE " + branches + " ELSE 'other' END", variables);
      }
      default -> addIndexVariable(dimension, dimension, variables);
    };
  }

  private String createMeasure(CohortQueryClass queryClass, Map<String, String> variables) {
    return switch (queryClass) {
      case COHORT_COUNT -> "{type: count}";
      case COHORT_RATE -> "{type: rate, event: %s}".formatted(addEvent(variables));
      case COHORT_MEAN -> {
        List<String> column =
            pickElement(
                List.of(
                    List.of("systolic_bp", "min: 80, max: 200"),
                    List.of("bmi", "min: 15, max: 50"),
                    List.of("hba1c", "min: 4, max: 14")));
        yield "{type: mean, value: %s, %s}"
            .formatted(
                addFollowUp(
                    pickElement(List.of("first", "last", "max")),
                    "value: " + column.getFirst(),
                    0,
                    variables),
                column.getLast());
      }
      case COHORT_SUM ->
          "{type: mean, value: \"COALESCE(%s, 0)\", min: 0, max: 100000}"
              .formatted(addFollowUp("sum", "value: cost", 0, variables));
      case COHORT_QUANTILES ->
          "{type: quantiles, value: %s, bins: %s, probabilities: [0.25, 0.5, 0.75, 0.9]}"
              .formatted(
                  addIndexVariable("cost", "cost", variables),
                  "[0, 100, 250, 500, 1000, 2500, 5000, 10000, 25000, 50000, 100000]");
      case COHORT_SURVIVAL -> {
        addIndexVariable("entry", "start_date", variables);
        variables.put(
            "death", "{aggregate: min, value: start_date, where: \"record_type = 'death'\"}");
        yield "{type: survival, time: \"COALESCE(death, '%s') - entry\", event: %s, bins: %s}"
            .formatted(Population.LAST_DAY, "death IS NOT NULL", "[0, 30, 90, 180, 270, 365]");
      }
      case COHORT_REGRESSION ->
          "{type: linear_regression, outcome: {value: %s, min: 0, max: 50000}, covariates: {%s}}"
              .formatted(
                  addIndexVariable("cost", "cost", variables),
                  "age: {value: age, min: 0, max: 90}" + addCovariates(30, variables));
      case COHORT_LOGISTIC -> {
        addIndexVariable("male", "sex = 'male'", variables);
        yield "{type: logistic_regression, outcome: %s, covariates: {%s}}"
            .formatted(
                addEvent(variables),
                "elderly: age >= 65, male: male" + addCovariates(8, variables));
      }
    };
  }

  /** Adds age and 2 to {@code maxCount} look-back variables, and returns the latter as terms. */
  private String addCovariates(int maxCount, Map<String, String> variables) {
    addIndexVariable("age", "age", variables);
    StringBuilder terms = new StringBuilder();
    for (CodeSet set : CodeSets.sampleDistinctCodeSets(random.nextInt(2, maxCount + 1), random)) {
      terms.append(", %1$s: %1$s".formatted(addLookBack("exists", set, variables)));
    }
    return terms.toString();
  }

  private String addEvent(Map<String, String> variables) {
    String condition =
        pickElement(
            List.of(
                "record_type = 'inpatient'",
                "record_type = 'emergency'",
                "record_type = 'death'",
                "has_code(diagnoses, %s)".formatted(CodeSets.sampleCodeSet(random).patterns())));
    return addFollowUp("exists", "where: \"" + condition + "\"", 1, variables);
  }

  private String addFollowUp(
      String aggregate, String field, int firstDay, Map<String, String> variables) {
    variables.put(
        "outcome",
        "{aggregate: %s, %s, window: {anchor: %s, from: %d, to: %d}}"
            .formatted(
                aggregate,
                field,
                firstDay == 0 ? "start_date" : "end_date",
                firstDay,
                sampleWindowDays(FOLLOW_UP_DAYS)));
    return "outcome";
  }

  private String addLookBack(String aggregate, CodeSet codeSet, Map<String, String> variables) {
    String name = "prior_" + variables.size();
    variables.put(
        name,
        "{aggregate: %s, where: \"has_code(diagnoses, %s)\", window: {anchor: start_date, from: -%d, to: -1}}"
            .formatted(aggregate, codeSet.patterns(), sampleWindowDays(LOOK_BACK_DAYS)));
    return name;
  }

  private static String addIndexVariable(String name, String value, Map<String, String> variables) {
    variables.put(name, "{aggregate: index, value: \"" + value + "\"}");
    return name;
  }

  private int sampleWindowDays(List<Integer> usualDays) {
    return random.nextDouble() < NEW_WINDOW_SHARE
        ? random.nextInt(3, LOAD_DAYS)
        : pickElement(usualDays);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String formatSection(String key, Map<String, String> entries) {
    return entries.isEmpty()
        ? ""
        : entries.entrySet().stream()
            .map(entry -> "  " + entry.getKey() + ": " + entry.getValue() + "\n")
            .collect(joining("", key + ":\n", ""));
  }
}
