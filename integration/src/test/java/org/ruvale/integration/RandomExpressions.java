package org.ruvale.integration;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates well-typed expressions with every operator, over the given names of each type. */
record RandomExpressions(
    RandomGenerator random, Map<ValueType, List<String>> names, boolean recordLevel) {
  enum ValueType {
    BOOLEAN,
    INTEGER,
    DECIMAL,
    DATE,
    TEXT
  }

  static final Map<ValueType, List<String>> COLUMNS =
      Map.of(
          ValueType.BOOLEAN, List.of(),
          ValueType.INTEGER, List.of("age", "systolic_bp", "systolic_bp", "cost"),
          ValueType.DECIMAL, List.of("hba1c", "bmi", "base_excess"),
          ValueType.DATE, List.of("start_date", "end_date", "referral_date"),
          ValueType.TEXT, List.of("record_type", "sex", "ward", "site"));

  private static final Map<String, List<String>> LEVELS =
      Map.of(
          "record_type", List.of("'inpatient'", "'emergency'", "'death'"),
          "sex", List.of("'female'", "'male'", "'other'"),
          "ward", List.of("'icu'", "'surgery'", "'medical'"),
          "site", List.of("'hospital-01'", "'hospital-02'", "'hospital-03'"));

  /** Returns a generator that also names each column of the index record. */
  RandomExpressions withIndexColumns() {
    return new RandomExpressions(
        random,
        Maps.transformValues(
            names, columns -> columns.stream().flatMap(x -> Stream.of(x, "index." + x)).toList()),
        recordLevel);
  }

  /** Returns a generator that also has the leaves {@code moreNames}. */
  RandomExpressions withNames(Map<ValueType, List<String>> moreNames) {
    return new RandomExpressions(
        random,
        Maps.toMap(
            names.keySet(),
            type ->
                Stream.concat(
                        names.get(type).stream(), moreNames.getOrDefault(type, List.of()).stream())
                    .toList()),
        recordLevel);
  }

  String createExpression(ValueType type, int depth) {
    if (depth == 0) {
      return createLeaf(type);
    }
    int next = random.nextInt(depth);
    if (random.nextInt(4) == 0) {
      return createSelection(type, next);
    }
    return switch (type) {
      case BOOLEAN ->
          switch (random.nextInt(5)) {
            case 0 -> "NOT (" + createExpression(type, next) + ")";
            case 1 ->
                "(" + createExpression(type, next) + " AND " + createExpression(type, next) + ")";
            case 2 ->
                "(" + createExpression(type, next) + " or " + createExpression(type, next) + ")";
            default -> createPredicate(next);
          };
      case INTEGER, DECIMAL ->
          switch (random.nextInt(recordLevel ? 6 : 5)) {
            case 0 -> createExpression(type, next) + " + " + createOperand(ValueType.INTEGER, next);
            case 1 ->
                "("
                    + createOperand(ValueType.INTEGER, next)
                    + " - "
                    + createExpression(type, next)
                    + ")";
            case 2 -> createLeaf(type) + " * " + createOperand(type, 0);
            case 3 -> "-(" + createExpression(type, next) + ")";
            case 4 ->
                "("
                    + createExpression(ValueType.DATE, next)
                    + " - "
                    + createOperand(ValueType.DATE, 0)
                    + ")";
            default -> pickText("year(", "MONTH(") + createExpression(ValueType.DATE, next) + ")";
          };
      case DATE ->
          "(" + createExpression(type, next) + pickText(" + ", " - ") + random.nextInt(40) + ")";
      case TEXT -> createSelection(type, next);
    };
  }

  String pickText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private String createSelection(ValueType type, int depth) {
    String first = createExpression(type, depth);
    return switch (random.nextInt(type == ValueType.BOOLEAN || type == ValueType.TEXT ? 3 : 5)) {
      case 0 ->
          "CASE WHEN %s THEN %s END".formatted(createExpression(ValueType.BOOLEAN, depth), first);
      case 1 ->
          "CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END"
              .formatted(
                  createExpression(ValueType.BOOLEAN, depth),
                  first,
                  createLeaf(ValueType.BOOLEAN),
                  pickText("NULL", createLiteral(type)),
                  createOperand(type, 0));
      case 2 -> "COALESCE(" + first + ", " + createOperand(type, depth) + ")";
      default -> pickText("LEAST(", "GREATEST(") + first + ", " + createOperand(type, depth) + ")";
    };
  }

  private String createPredicate(int depth) {
    if (recordLevel && random.nextInt(3) == 0) {
      return random.nextBoolean() ? createCodeTest() : createCategoryTest();
    }
    ValueType type =
        List.of(ValueType.INTEGER, ValueType.DECIMAL, ValueType.DATE).get(random.nextInt(3));
    String value = createExpression(type, depth);
    String negation = pickText(" ", " NOT ");
    return "("
        + switch (random.nextInt(6)) {
          case 0 -> value + " IS" + negation + "NULL";
          case 1 ->
              value
                  + negation
                  + "BETWEEN "
                  + createLiteral(type)
                  + " AND "
                  + createOperand(type, 0);
          case 2 ->
              value
                  + negation
                  + "IN ("
                  + createLiteral(type)
                  + ", "
                  + createLiteral(type)
                  + pickText(")", ")", ", NULL)");
          default ->
              value
                  + pickText(" < ", " <= ", " > ", " >= ", " = ", " <> ")
                  + createOperand(type, 0);
        }
        + ")";
  }

  private String createCodeTest() {
    String column =
        pickText("diagnoses", "principal_diagnosis", "procedures", "medications", "lab_codes");
    if (names.get(ValueType.TEXT).contains("index.site")) {
      column = pickText("", "index.") + column;
    }
    if (random.nextInt(6) == 0) {
      return "(" + column + pickText(" IS NULL)", " IS NOT NULL)");
    }
    if (random.nextInt(4) == 0) {
      return "has_exact_code(%s, %s)"
          .formatted(column, pickText("'I50'", "'i50.9'", "'I509', 'J18.9'", "'E1165', 'Z99.9'"));
    }
    return "has_code(%s, %s)"
        .formatted(
            column,
            pickText(
                "'I50'",
                "'i50.9'",
                "'J12-J18'",
                "'J1'",
                "'A-E'",
                "'I', 'Z99'",
                "'I509-J12'",
                "'C50', 'J11.9-J18'",
                "cardiac"));
  }

  private String createCategoryTest() {
    String column = createLeaf(ValueType.TEXT);
    List<String> levels = LEVELS.get(column.replace("index.", ""));
    if (levels == null) {
      return "(" + column + " IS NULL)";
    }
    String level = levels.get(random.nextInt(levels.size()));
    return "("
        + column
        + pickText(
            " = " + level,
            " <> " + level,
            " != " + level,
            " < " + level,
            " IN (" + level + ", " + levels.getFirst() + ")",
            " IS NULL")
        + ")";
  }

  private String createOperand(ValueType type, int depth) {
    return random.nextBoolean() ? createLiteral(type) : createExpression(type, depth);
  }

  private String createLeaf(ValueType type) {
    List<String> candidates = names.get(type);
    return candidates.isEmpty()
        ? createPredicate(0)
        : candidates.get(random.nextInt(candidates.size()));
  }

  private String createLiteral(ValueType type) {
    return switch (type) {
      case BOOLEAN -> pickText("TRUE", "false");
      case INTEGER ->
          pickText("0", "1", "2", "(-3)", "18", "50", "65", "90", "140", "300", "1000000");
      case DECIMAL -> pickText("3.0", "6.5", "(-0.25)", "10", "20.0", "29.995", "45.5");
      case DATE -> "'" + EdgeCaseData.BASE_DATE.plusDays(10L * random.nextInt(7)) + "'";
      case TEXT -> pickText("'female'", "'icu'", "'it''s'");
    };
  }
}
