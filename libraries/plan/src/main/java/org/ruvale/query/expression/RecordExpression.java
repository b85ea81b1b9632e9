package org.ruvale.query.expression;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.DataDictionary;

/**
 * A column that each site computes for every row and secret-shares as {@link #getWidth()} bit
 * planes of {@code value - getRange().min()}, least significant first.
 *
 * @param text the wire form and cache key: a version, then one node after each semicolon, with
 *     {@code #n} for the n-th node; the last node is the result
 */
public record RecordExpression(Expression expression, String text) {
  private static final int MAX_NARROW_WIDTH = 4;

  public static final int MAX_NODE_COUNT = 4_000;
  public static final int MAX_TEXT_LENGTH = 512 * 1024;
  private static final String VERSION = "v1";

  public static RecordExpression of(Expression expression) {
    return new RecordExpression(expression, format(expression));
  }

  /**
   * Parses untrusted text and checks it against the site's own dictionary. The expression may know
   * only the first levels of a category, so the caller must check that its rows have no other.
   *
   * @throws IllegalArgumentException if {@code text} is not the canonical form of an expression
   *     over {@code dictionary}
   */
  public static RecordExpression parse(String text, DataDictionary dictionary) {
    checkArgument(text.length() <= MAX_TEXT_LENGTH, "record expression is too long");
    List<String> lines = Splitter.on(';').splitToList(text);
    checkArgument(lines.getFirst().equals(VERSION), "record expression has an unknown version");
    checkArgument(
        lines.size() > 1 && lines.size() <= MAX_NODE_COUNT + 1,
        "record expression must have 1 to %s nodes",
        MAX_NODE_COUNT);
    var nodes = new ArrayList<Expression>();
    DataDictionary fullDictionary = dictionary.withEventTypes();
    for (String line : lines.subList(1, lines.size())) {
      try {
        nodes.add(parseNode(Splitter.on(' ').splitToList(line), nodes, fullDictionary));
      } catch (RuntimeException e) {
        throw new IllegalArgumentException(
            "record expression node " + nodes.size() + " is invalid: " + e.getMessage(), e);
      }
    }
    RecordExpression result = of(nodes.getLast());
    checkArgument(
        result.text.equals(text),
        "record expression is not canonical for this site's data dictionary");
    return result;
  }

  public Interval getRange() {
    return expression.getRange();
  }

  public int getWidth() {
    return getRange().getWidth();
  }

  /** Returns whether it is wider than a filter or a small category, and so likely to be reused. */
  public boolean isWide() {
    return getWidth() > MAX_NARROW_WIDTH;
  }

  /** Returns the leaves that the site's column store must supply. */
  public List<Input> listInputs() {
    return Expression.listInputs(List.of(expression)).stream().map(Expression::getInput).toList();
  }

  static String format(Expression root) {
    var text = new StringBuilder(VERSION);
    Map<Expression, Integer> indexes = new HashMap<>();
    for (Expression node : Expression.listNodes(List.of(root))) {
      Interval range = node.getRange();
      text.append(';');
      switch (node.getOperator()) {
        case CONSTANT -> text.append("constant ").append(range.min());
        case INPUT -> {
          text.append(formatInput(node.getInput()));
          if (node.getInput() instanceof Input.ColumnValue) {
            text.append(' ').append(range.min()).append(' ').append(range.max());
          }
        }
        default -> text.append(node.getOperator().name().toLowerCase(Locale.ROOT));
      }
      node.getOperands().forEach(operand -> text.append(" #").append(indexes.get(operand)));
      node.getParameters().forEach(parameter -> text.append(' ').append(parameter));
      indexes.put(node, indexes.size());
    }
    return text.toString();
  }

  static String formatInput(Input input) {
    return switch (input) {
      case Input.ColumnValue(String column) -> "value " + column;
      case Input.ColumnPresent(String column) -> "present " + column;
      case Input.HasCode(String column, List<CodePattern> patterns) ->
          "has_code " + column + patterns.stream().map(pattern -> " " + pattern).collect(joining());
      case Input.SharedColumn(int index) -> "shared_column " + index;
      case Input.StartsEpisode(int index) -> "starts_episode " + index;
      case Input.EpisodeEnd(int index) -> "episode_end " + index;
      case Input.OfIndex(Input inner) -> "of_index " + formatInput(inner);
      case Input.PeriodIndex() -> "period_index";
      case Input.IndexValue(int index) -> "index_value " + index;
      case Input.VariableValue(int index) -> "variable_value " + index;
    };
  }

  private static Expression parseNode(
      List<String> tokens, List<Expression> nodes, DataDictionary dictionary) {
    List<String> arguments = tokens.subList(1, tokens.size());
    return switch (tokens.getFirst()) {
      case "constant" -> Expressions.constant(Long.parseLong(arguments.getFirst()));
      case "value", "present", "has_code" -> {
        String name = arguments.getFirst();
        DataDictionary.Column column =
            ColumnEncoding.findColumn(dictionary, name)
                .orElseThrow(() -> new IllegalArgumentException("unknown column " + name));
        yield switch (tokens.getFirst()) {
          case "value" ->
              ColumnEncoding.createValueInput(
                  column.kind() == DataDictionary.Kind.CATEGORY
                      ? column.limitLevels(Integer.parseInt(arguments.getLast()) + 1)
                      : column);
          case "present" -> ColumnEncoding.createPresentInput(column);
          default ->
              ColumnEncoding.createHasCodeInput(
                  column, arguments.stream().skip(1).map(CodePattern::parse).toList());
        };
      }
      default ->
          Expressions.apply(
              Operator.valueOf(tokens.getFirst().toUpperCase(Locale.ROOT)),
              arguments.stream()
                  .filter(argument -> argument.startsWith("#"))
                  .map(argument -> nodes.get(Integer.parseInt(argument.substring(1))))
                  .toList(),
              arguments.stream()
                  .filter(argument -> !argument.startsWith("#"))
                  .map(Long::valueOf)
                  .toList());
    };
  }

  /**
   * Returns how many levels of a category column it distinguishes; nothing if it reads no level.
   */
  public Optional<Integer> findLevelCount(String column) {
    return Expression.listInputs(List.of(expression)).stream()
        .filter(input -> input.getInput().equals(new Input.ColumnValue(column)))
        .map(input -> (int) input.getRange().max() + 1)
        .findFirst();
  }
}
