package org.ruvale.query.syntax;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node of a parsed SQL expression.
 *
 * @param text the literal, name, function or operator
 * @param offset the index of the node's first or operator character in the source
 * @param depth the height of this subtree
 */
public record Syntax(Kind kind, String text, List<Syntax> children, int offset, int depth) {
  /** Starts the text of a {@code NAME} that is a column of the index record. */
  public static final String INDEX_PREFIX = "index.";

  /** Starts the text of a {@code NAME} that is a date of the unit's period. */
  public static final String PERIOD_PREFIX = "period.";

  /** The forms of an expression, with the precedence at which each binds. */
  public enum Kind {
    OR(1),
    AND(2),
    NOT(3),
    IS_NULL(4),
    COMPARISON(5),
    BETWEEN(5),
    IN(5),
    SUM(6),
    PRODUCT(7),
    NEGATION(8),
    /** Children: conditions and results in turn, then the {@code ELSE} result. */
    CASE(9),
    CALL(9),
    NAME(9),
    NUMBER(9),
    STRING(9),
    DATE(9),
    BOOLEAN(9),
    NULL(9);

    private final int precedence;

    Kind(int precedence) {
      this.precedence = precedence;
    }
  }

  public Syntax getChild(int index) {
    return children.get(index);
  }

  /** Returns this tree without the parentheses around an AND in an AND, or an OR in an OR. */
  Syntax flattenConnectives() {
    boolean isConnective = kind == Kind.AND || kind == Kind.OR;
    List<Syntax> operands =
        children.stream()
            .map(Syntax::flattenConnectives)
            .flatMap(child ->
                isConnective && child.kind == kind ? child.children.stream() : Stream.of(child))
            .toList();
    return new Syntax(kind, text, operands, offset, depth);
  }

  /** Returns a lower bound of the length of {@link #format}, without building that text. */
  long countCharacters() {
    return Math.max(1, text.length()) + children.stream().mapToLong(Syntax::countCharacters).sum();
  }

  /** Returns the canonical text, which parses to the same tree. */
  public String format() {
    return switch (kind) {
      case OR, AND -> joinChildren(0, " " + kind + " ", kind.precedence + 1);
      case NOT -> "NOT " + formatChild(0, kind.precedence);
      case IS_NULL -> formatChild(0, kind.precedence) + " IS NULL";
      case COMPARISON -> joinChildren(0, " " + text + " ", kind.precedence + 1);
      case BETWEEN ->
          formatChild(0, kind.precedence + 1)
              + " BETWEEN "
              + joinChildren(1, " AND ", kind.precedence + 1);
      case IN -> formatChild(0, kind.precedence + 1) + " IN (" + joinChildren(1, ", ", 0) + ")";
      case SUM, PRODUCT ->
          formatChild(0, kind.precedence) + " " + text + " " + formatChild(1, kind.precedence + 1);
      case NEGATION -> "- " + formatChild(0, kind.precedence);
      case CASE -> formatCase();
      case CALL -> text + "(" + joinChildren(0, ", ", 0) + ")";
      case STRING -> quote();
      case DATE -> "DATE " + quote();
      case NAME, NUMBER, BOOLEAN, NULL -> text;
    };
  }

  private String quote() {
    return "'" + text.replace("'", "''") + "'";
  }

  private String formatCase() {
    var result = new StringBuilder("CASE");
    for (int i = 0; i + 1 < children.size(); i += 2) {
      result.append(" WHEN ").append(formatChild(i, 0));
      result.append(" THEN ").append(formatChild(i + 1, 0));
    }
    return result.append(" ELSE ").append(children.getLast().format()).append(" END").toString();
  }

  private String formatChild(int index, int minPrecedence) {
    return children.get(index).formatAt(minPrecedence);
  }

  private String joinChildren(int start, String separator, int minPrecedence) {
    return children.stream()
        .skip(start)
        .map(child -> child.formatAt(minPrecedence))
        .collect(joining(separator));
  }

  private String formatAt(int minPrecedence) {
    return kind.precedence < minPrecedence ? "(" + format() + ")" : format();
  }
}
