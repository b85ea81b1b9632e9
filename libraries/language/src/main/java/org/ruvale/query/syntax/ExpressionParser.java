package org.ruvale.query.syntax;

import static org.ruvale.query.plan.QueryLimits.MAX_EXPRESSION_DEPTH;
import static org.ruvale.query.plan.QueryLimits.MAX_EXPRESSION_TOKENS;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.syntax.Syntax.Kind;

/** A recursive-descent parser of the SQL subset. */
final class ExpressionParser {
  static final Set<String> RESERVED_WORDS =
      Set.of(
          "AND", "OR", "NOT", "BETWEEN", "IN", "IS", "NULL", "CASE", "WHEN", "THEN", "ELSE", "END",
          "TRUE", "FALSE");
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
  private static final Pattern TOKEN =
      Pattern.compile(
          "[A-Za-z_]\\w*+|(?:\\d++(?:\\.\\d*+)?|\\.\\d++)(?:[eE][+-]?\\d(?!\\d))?|(?:'[^']*+')++|<>|!=|<=|>=|--|[^\\s\\p{Z}]");

  private final DocumentNode source;
  private final List<Token> tokens = new ArrayList<>();
  private int tokenIndex;
  private int nestingDepth;
  private int nodeCount;

  private record Token(String text, int offset) {
    String getKeyword() {
      return Ascii.toUpperCase(text);
    }

    boolean isString() {
      return text.length() > 1 && text.startsWith("'");
    }

    String unquote() {
      return text.substring(1, text.length() - 1).replace("''", "'");
    }
  }

  ExpressionParser(DocumentNode source, String text) {
    this.source = source;
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      tokens.add(new Token(matcher.group(), matcher.start()));
      checkSize(tokens.size(), matcher.start());
    }
    tokens.add(new Token("", text.length()));
  }

  Syntax parse() {
    Syntax result = parseExpression();
    if (tokenIndex + 1 < tokens.size()) {
      throw createError("an operator or the end of the expression");
    }
    return result;
  }

  private Syntax parseExpression() {
    return parseNested(
        () -> parseConnective(Kind.OR, () -> parseConnective(Kind.AND, this::parseNot)));
  }

  private Syntax parseNested(Supplier<Syntax> parser) {
    checkDepth(++nestingDepth, peekToken().offset);
    Syntax result = parser.get();
    nestingDepth--;
    return result;
  }

  private Syntax parseConnective(Kind kind, Supplier<Syntax> operandParser) {
    var operands = new ArrayList<>(List.of(operandParser.get()));
    int offset = peekToken().offset;
    while (acceptToken(kind.name())) {
      operands.add(operandParser.get());
    }
    return operands.size() == 1 ? operands.getFirst() : createNode(kind, "", operands, offset);
  }

  private Syntax parseNot() {
    int offset = peekToken().offset;
    if (acceptToken("NOT")) {
      return createNode(Kind.NOT, "", List.of(parseNested(this::parseNot)), offset);
    }
    Syntax result = parsePredicate();
    while (acceptToken("IS")) {
      boolean negated = acceptToken("NOT");
      expectToken("NULL");
      result = negateIf(negated, createNode(Kind.IS_NULL, "", List.of(result), offset));
    }
    return result;
  }

  private Syntax parsePredicate() {
    Syntax left = parseSum();
    Token operator = peekToken();
    if (COMPARISONS.contains(operator.text)) {
      tokenIndex++;
      String text = operator.text.equals("!=") ? "<>" : operator.text;
      return createNode(Kind.COMPARISON, text, List.of(left, parseSum()), operator.offset);
    }
    boolean negated = acceptToken("NOT");
    var operands = new ArrayList<>(List.of(left));
    if (acceptToken("BETWEEN")) {
      operands.add(parseSum());
      expectToken("AND");
      operands.add(parseSum());
      return negateIf(negated, createNode(Kind.BETWEEN, "", operands, operator.offset));
    }
    if (acceptToken("IN")) {
      operands.addAll(parseArguments());
      return negateIf(negated, createNode(Kind.IN, "", operands, operator.offset));
    }
    if (negated) {
      throw createError("BETWEEN or IN");
    }
    return left;
  }

  private Syntax parseSum() {
    Syntax result = parseProduct();
    for (Token token = peekToken(); acceptToken("+") || acceptToken("-"); token = peekToken()) {
      result = createNode(Kind.SUM, token.text, List.of(result, parseProduct()), token.offset);
    }
    return result;
  }

  private Syntax parseProduct() {
    Syntax result = parsePrimary();
    for (Token token = peekToken(); acceptToken("*"); token = peekToken()) {
      result = createNode(Kind.PRODUCT, "*", List.of(result, parsePrimary()), token.offset);
    }
    return result;
  }

  private Syntax parsePrimary() {
    Token token = peekToken();
    if (acceptToken("-")) {
      return createNode(Kind.NEGATION, "", List.of(parseNested(this::parsePrimary)), token.offset);
    }
    if (acceptToken("(")) {
      Syntax result = parseExpression();
      expectToken(")");
      return result;
    }
    if (acceptToken("CASE")) {
      return parseCase(token.offset);
    }
    if (acceptToken("TRUE") || acceptToken("FALSE")) {
      return createNode(Kind.BOOLEAN, token.getKeyword(), List.of(), token.offset);
    }
    if (acceptToken("NULL")) {
      return createNode(Kind.NULL, "NULL", List.of(), token.offset);
    }
    if (token.isString()) {
      tokenIndex++;
      return createNode(Kind.STRING, token.unquote(), List.of(), token.offset);
    }
    if (token.text.matches("\\.?\\d.*")) {
      tokenIndex++;
      return createNode(Kind.NUMBER, token.text, List.of(), token.offset);
    }
    if (!DocumentNode.isIdentifier(token.text)) {
      throw createError("a value");
    }
    tokenIndex++;
    if (token.getKeyword().equals("INTERVAL") && peekToken().isString()) {
      throw source.createError(token.offset, "add days as a number, as in start_date + 30");
    }
    if (peekToken().text.equals("(")) {
      return createNode(Kind.CALL, Ascii.toLowerCase(token.text), parseArguments(), token.offset);
    }
    if (token.getKeyword().equals("DATE") && peekToken().isString()) {
      return createNode(Kind.DATE, tokens.get(tokenIndex++).unquote(), List.of(), token.offset);
    }
    return createNode(Kind.NAME, parseName(token), List.of(), token.offset);
  }

  /** Returns the identifier {@code first}, or the qualified name that starts with it. */
  private String parseName(Token first) {
    if (!acceptToken(".")) {
      return first.text;
    }
    String prefix = Ascii.toLowerCase(first.text) + ".";
    if (!prefix.equals(Syntax.INDEX_PREFIX) && !prefix.equals(Syntax.PERIOD_PREFIX)) {
      throw source.createError(
          first.offset,
          "only index and period can qualify a name, as in index.site and period.start_date");
    }
    if (!DocumentNode.isIdentifier(peekToken().text)) {
      throw createError("a column");
    }
    return prefix + tokens.get(tokenIndex++).text;
  }

  private Syntax parseCase(int offset) {
    List<Syntax> subject =
        peekToken().getKeyword().equals("WHEN") ? List.of() : List.of(parseExpression());
    int subjectNodeCount = subject.isEmpty() ? 0 : countNodes(subject.getFirst());
    var children = new ArrayList<Syntax>();
    expectToken("WHEN");
    do {
      Syntax condition = parseExpression();
      if (!subject.isEmpty()) {
        nodeCount += subjectNodeCount;
        List<Syntax> operands = List.of(subject.getFirst(), condition);
        condition = createNode(Kind.COMPARISON, "=", operands, condition.offset());
      }
      expectToken("THEN");
      children.addAll(List.of(condition, parseExpression()));
    } while (acceptToken("WHEN"));
    children.add(
        acceptToken("ELSE") ? parseExpression() : createNode(Kind.NULL, "NULL", List.of(), offset));
    expectToken("END");
    return createNode(Kind.CASE, "", children, offset);
  }

  private List<Syntax> parseArguments() {
    expectToken("(");
    var arguments = new ArrayList<Syntax>();
    do {
      arguments.add(parseExpression());
    } while (acceptToken(","));
    expectToken(")");
    return arguments;
  }

  private static int countNodes(Syntax syntax) {
    return 1 + syntax.children().stream().mapToInt(ExpressionParser::countNodes).sum();
  }

  private Syntax negateIf(boolean negated, Syntax operand) {
    return negated ? createNode(Kind.NOT, "", List.of(operand), operand.offset()) : operand;
  }

  private Syntax createNode(Kind kind, String text, List<Syntax> children, int offset) {
    int depth = 1 + children.stream().mapToInt(Syntax::depth).max().orElse(0);
    checkDepth(depth, offset);
    checkSize(++nodeCount, offset);
    return new Syntax(kind, text, List.copyOf(children), offset, depth);
  }

  private void checkDepth(int depth, int offset) {
    if (depth > MAX_EXPRESSION_DEPTH) {
      throw source.createError(
          offset, "the expression is nested deeper than " + MAX_EXPRESSION_DEPTH + " levels");
    }
  }

  private void checkSize(int count, int offset) {
    if (count > MAX_EXPRESSION_TOKENS) {
      throw source.createError(
          offset, "the expression has more than " + MAX_EXPRESSION_TOKENS + " tokens");
    }
  }

  private Token peekToken() {
    return tokens.get(tokenIndex);
  }

  private boolean acceptToken(String keyword) {
    boolean matches = peekToken().getKeyword().equals(keyword);
    if (matches) {
      tokenIndex++;
    }
    return matches;
  }

  private void expectToken(String keyword) {
    if (!acceptToken(keyword)) {
      throw createError("'" + keyword + "'");
    }
  }

  private InvalidQueryException createError(String expected) {
    Token token = peekToken();
    String hint =
        switch (token.getKeyword()) {
          case "'" -> "; the string has no closing quote";
          case "\"" -> "; write strings in single quotes";
          case "/", "%" -> "; division is not supported, so multiply the other side instead";
          case "=" -> "; write equality as a single =";
          case "&", "|", "!" -> "; write AND, OR and NOT";
          case "<", "<=", ">", ">=" -> "; join two comparisons with AND, or use BETWEEN";
          case "--" -> "; write a comment outside the expression, after #";
          case "TRUE", "FALSE" -> "; write COALESCE(condition, FALSE) to count null as false";
          case "LIKE" -> "; match codes with has_code(column, 'prefix')";
          default -> "";
        };
    String found = token.text.isEmpty() ? "the end of the expression" : token.text;
    return source.createError(token.offset, "expected " + expected + " but found " + found + hint);
  }
}
