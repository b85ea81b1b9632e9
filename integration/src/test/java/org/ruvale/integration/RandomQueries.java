package org.ruvale.integration;

import static org.ruvale.integration.RandomExpressions.ValueType.BOOLEAN;
import static org.ruvale.integration.RandomExpressions.ValueType.DATE;
import static org.ruvale.integration.RandomExpressions.ValueType.DECIMAL;
import static org.ruvale.integration.RandomExpressions.ValueType.INTEGER;
import static org.ruvale.integration.RandomExpressions.ValueType.TEXT;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ruvale.integration.RandomExpressions.ValueType;

/** Generates one query for {@link EdgeCaseData}. The seed modulo 8 selects the measure. */
final class RandomQueries {
  private final long seed;
  private final RandomGenerator random;
  private final RandomExpressions records;
  private final RandomExpressions persons;
  private final Map<String, String> variables = new LinkedHashMap<>();
  private final boolean hasIndex;
  private final boolean usesEpisodes;
  private final String indexSource;
  private final boolean composesVariables;

  /** The fields {@code periods} and a date {@code index}, if any. */
  private String calendarFields = "";

  private final List<String> anchors = new ArrayList<>();

  RandomQueries(long seed) {
    this(seed, false);
  }

  /** With {@code usesEpisodes}, the query also has references to the index record. */
  RandomQueries(long seed, boolean usesEpisodes) {
    this(seed, usesEpisodes, false);
  }

  /** With {@code composesVariables}, variables name each other, periods, an index date and ages. */
  RandomQueries(long seed, boolean usesEpisodes, boolean composesVariables) {
    this.composesVariables = composesVariables;
    this.seed = seed;
    this.usesEpisodes = usesEpisodes;
    random = new SplittableRandom(seed);
    records = new RandomExpressions(random, RandomExpressions.COLUMNS, true);
    hasIndex = random.nextInt(composesVariables ? 2 : 4) > 0;
    indexSource = createSource();
    RandomExpressions rows = usesEpisodes && hasIndex ? records.withIndexColumns() : records;
    Map<ValueType, List<String>> names = new EnumMap<>(ValueType.class);
    List<String> dates = composesVariables ? createCalendar() : List.of();
    anchors.addAll(dates);
    // Dates come first, so that the other variables can be anchored on them.
    for (ValueType type :
        composesVariables
            ? List.of(DATE, BOOLEAN, INTEGER, DECIMAL, TEXT)
            : List.of(ValueType.values())) {
      names.put(type, new ArrayList<>());
      for (int index = 0; index < 2; index++) {
        String name = "v" + variables.size();
        variables.put(
            name,
            createVariable(
                type,
                composesVariables
                    ? rows.withNames(names).withNames(Map.of(DATE, dates, INTEGER, listAges()))
                    : rows));
        names.get(type).add(name);
        if (composesVariables && type == DATE) {
          anchors.add(name);
        }
      }
    }
    persons = new RandomExpressions(random, names, false).withNames(Map.of(DATE, dates));
  }

  /** Sets {@link #calendarFields}, and returns the names of their dates. */
  private List<String> createCalendar() {
    List<String> dates = new ArrayList<>();
    if (random.nextInt(3) > 0) {
      calendarFields +=
          "periods: {every: %s}\n"
              .formatted(
                  records.pickText(
                      "month, from: 2024-11-01, count: 4",
                      "month, from: 2024-10-31, count: 5",
                      "week, from: 2024-12-04, count: 3",
                      "day, from: 2024-12-10, count: 2",
                      "quarter, from: 2024-10-01, count: 1",
                      "year, from: 2024-01-01, count: 2"));
      dates.addAll(List.of("period.start_date", "period.end_date"));
    }
    if (!hasIndex && random.nextBoolean()) {
      calendarFields += "index: {date: 2024-12-21}\n";
      dates.add("index.date");
    }
    return dates;
  }

  private boolean hasPeriods() {
    return calendarFields.contains("periods");
  }

  private List<String> listAges() {
    return Stream.concat(anchors.stream(), Stream.of("'2025-01-01'", "referral_date"))
        .map("age_on(%s)"::formatted)
        .toList();
  }

  /** Removes the variables that neither {@code usage} nor another used variable names. */
  private void removeUnusedVariables(String usage) {
    String references = usage;
    for (String name : List.copyOf(variables.keySet()).reversed()) {
      if (Pattern.compile("\\b" + name + "\\b").matcher(references).find()) {
        references += variables.get(name);
      } else {
        variables.remove(name);
      }
    }
  }

  String createQuery(String epsilon) {
    StringBuilder usage = new StringBuilder("measure: " + createMeasure() + "\n");
    if (random.nextInt(3) == 0) {
      usage.append(
          "cohort: \"%s OR %s\"\n"
              .formatted(
                  persons.createExpression(BOOLEAN, 2), persons.createExpression(BOOLEAN, 1)));
    }
    int factorCount = seed % 8 >= 6 ? random.nextInt(4) / 3 : random.nextInt(3);
    for (int factor = 0; factor < factorCount; factor++) {
      usage
          .append(factor == 0 ? "group_by:\n" : "")
          .append("  g%d: %s\n".formatted(factor, createFactor()));
    }
    StringBuilder query = new StringBuilder("code_lists: {cardiac: [I50, I51-I52]}\n");
    if (usesEpisodes) {
      query.append(
          "episodes: {stay: {max_gap: %d%s}, Stay: {max_gap: %d%s}}\n"
              .formatted(
                  random.nextInt(3),
                  createWhere(records),
                  random.nextInt(30),
                  createWhere(records)));
    }
    if (hasIndex) {
      query.append(
          "index: {select: %s%s}\n"
              .formatted(
                  records
                      .pickText("first", "first", "last", "last", "all, limit: 1", "all, limit: 3")
                      .replaceFirst("all.*", hasPeriods() ? "first" : "$0"),
                  createWhere(records) + indexSource));
    }
    query.append(calendarFields);
    removeUnusedVariables(usage.toString());
    query.append(variables.isEmpty() ? "" : "variables:\n");
    variables.forEach((name, definition) -> query.append("  " + name + ": " + definition + "\n"));
    query.append(
        records.pickText(
            "", "", "", "", "sites: [hospital-02, hospital-01]\n", "sites: [hospital-03]\n"));
    String text = query.append(usage).append("epsilon: " + epsilon + "\n").toString();
    // A null test of an episode's end_date is refused, unlike one of a sum.
    return usesEpisodes
        ? text.replaceAll("(?<!anchor: |period\\.)((index\\.)?end_date)(?= IS |, |\")", "($1 + 0)")
        : text;
  }

  private String createVariable(ValueType type, RandomExpressions rows) {
    String value = ", value: \"" + rows.createExpression(type, random.nextInt(3)) + "\"";
    if (hasIndex && random.nextInt(3) == 0) {
      return "{aggregate: index" + value + "}";
    }
    String aggregate =
        switch (type) {
          case BOOLEAN ->
              records.pickText(
                  "exists", "exists", "exists", "first" + value, "last" + value, "max" + value);
          case INTEGER ->
              records.pickText(
                  composesVariables ? "min_span, count: " + random.nextInt(2, 5) : "count",
                  "count" + value,
                  "sum" + value,
                  "min" + value,
                  "max" + value,
                  "first" + value,
                  "last" + value);
          case DECIMAL -> records.pickText("sum", "min", "max", "first", "last") + value;
          case DATE, TEXT -> records.pickText("min", "max", "first", "last") + value;
        };
    String window =
        ", window: {anchor: %s, %s}"
            .formatted(
                createAnchor(),
                records.pickText(
                    "from: 1, to: 30",
                    "from: 0, to: 0",
                    "to: 0",
                    "from: 0",
                    "from: -10, to: 10",
                    "from: -40, to: -1",
                    "from: -70000, to: 70000"));
    String source = createSource();
    return "{aggregate: "
        + aggregate
        + source
        + createWhere(rows)
        + (hasPeriods() && random.nextInt(4) == 0
            ? ", window: period"
            : (hasIndex || !anchors.isEmpty()) && random.nextBoolean() ? window : "")
        + (hasIndex && source.equals(indexSource) && random.nextInt(4) == 0
            ? ", exclude_index: true}"
            : "}");
  }

  private String createAnchor() {
    List<String> candidates = new ArrayList<>(anchors);
    if (hasIndex || candidates.isEmpty() || candidates.contains("index.date")) {
      candidates.addAll(List.of("start_date", "end_date"));
    }
    return records.pickText(candidates.toArray(String[]::new));
  }

  private String createSource() {
    return usesEpisodes ? records.pickText("", ", from: stay", ", from: stay", ", from: Stay") : "";
  }

  private String createWhere(RandomExpressions rows) {
    return random.nextInt(3) == 0
        ? ""
        : ", where: \""
            + rows.createExpression(BOOLEAN, 2)
            + records.pickText("", " OR " + rows.createExpression(BOOLEAN, 1))
            + "\"";
  }

  private String createFactor() {
    return switch (random.nextInt(6)) {
      case 0, 1 -> quoteExpression(BOOLEAN);
      case 2 -> quoteExpression(TEXT);
      case 3 ->
          "{value: "
              + quoteExpression(DATE)
              + ", bins: ['1900-01-01', '2024-12-21', '2025-01-10', '2025-03-01']}";
      default ->
          "{value: "
              + createNumber()
              + ", bins: "
              + records.pickText("[0, 2, 60, 200]", "[-30, 6.5, 20, 1000000]")
              + "}";
    };
  }

  private String createMeasure() {
    String event = quoteExpression(BOOLEAN);
    String time = "\"" + persons.createExpression(DATE, 1) + " - '2024-12-05'\"";
    return switch ((int) (seed % 8)) {
      case 0 -> "{type: count}";
      case 1 -> "{type: rate, event: " + event + "}";
      case 2 -> "{type: mean, " + createClampedNumber() + "}";
      case 3 ->
          "{type: quantiles, value: "
              + createNumber()
              + ", bins: [-5, 0, 2, 10.5, 50, 150, 500000], probabilities: [0.1, 0.5, 0.99]}";
      case 4 -> "{type: incidence, time: " + time + ", event: " + event + ", max: 46}";
      case 5 ->
          "{type: survival, time: " + time + ", event: " + event + ", bins: [0, 6, 16, 36, 56]}";
      case 6 ->
          "{type: linear_regression, outcome: %s, covariates: {z: {%s}, y: %s, x: {%s}}}"
              .formatted(
                  random.nextInt(4) == 0 ? event : "{" + createClampedNumber() + "}",
                  createClampedNumber(),
                  createFactor(),
                  createClampedNumber());
      default ->
          "{type: logistic_regression, outcome: %s, covariates: {z: %s, y: %s}}"
              .formatted(event, createFactor(), quoteExpression(BOOLEAN));
    };
  }

  private String createClampedNumber() {
    return "value: "
        + createNumber()
        + records.pickText(
            ", min: 0, max: 300",
            ", min: -40.5, max: 80",
            ", min: 2, max: 20",
            ", min: -2000, max: 2000");
  }

  private String createNumber() {
    return quoteExpression(random.nextBoolean() ? INTEGER : DECIMAL);
  }

  private String quoteExpression(ValueType type) {
    return "\"" + persons.createExpression(type, random.nextInt(3)) + "\"";
  }
}
