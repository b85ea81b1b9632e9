package org.ruvale.query.syntax;

import static org.ruvale.query.plan.QueryLimits.MAX_DOCUMENT_LENGTH;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.InvalidQueryException;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A value of the query document. Each {@code read} method checks the value's type and records its
 * canonical spelling, so that {@link #toCanonicalJson} reflects exactly what the compiler read.
 */
public final class DocumentNode {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_]\\w{0,63}");
  private static final int MAX_DIGITS = 30;

  /** Is formatted only for an error, since each of many nodes would repeat long keys. */
  private final Supplier<String> path;

  private final int line;
  private final JsonToken token;
  private final String text;
  private final Map<String, DocumentNode> fields;
  private final List<DocumentNode> items;
  private @Nullable JsonNode canonicalValue;
  private boolean ordered;

  /** The characters of all parsed expressions of the document, which share it. */
  private final AtomicLong expandedLength;

  private @Nullable Syntax expression;

  DocumentNode(
      Supplier<String> path,
      int line,
      JsonToken token,
      String text,
      Map<String, DocumentNode> fields,
      List<DocumentNode> items,
      AtomicLong expandedLength) {
    this.path = path;
    this.line = line;
    this.token = token;
    this.text = text;
    this.fields = fields;
    this.items = items;
    this.expandedLength = expandedLength;
  }

  public static boolean isIdentifier(String name) {
    return IDENTIFIER.matcher(name).matches()
        && !ExpressionParser.RESERVED_WORDS.contains(Ascii.toUpperCase(name));
  }

  /** Refuses a canonical text that {@link DocumentReader} would not read back. */
  public static String formatCanonical(JsonNode canonicalJson) {
    String text = canonicalJson.toString();
    DocumentReader.checkLength(text);
    return text;
  }

  public boolean isMapping() {
    return token == JsonToken.START_OBJECT;
  }

  boolean isList() {
    return token == JsonToken.START_ARRAY;
  }

  boolean isNull() {
    return token == JsonToken.VALUE_NULL;
  }

  /** Checks that this is a mapping with no field outside {@code names}. */
  public DocumentNode checkFields(String... names) {
    List<String> allowed = List.of(names);
    getFields()
        .forEach((name, field) -> {
          if (!allowed.contains(name)) {
            throw field.createError("unknown field; " + Suggestions.suggestName(name, allowed));
          }
        });
    return this;
  }

  /** Finds a field of this mapping. An empty one is refused: it may be an unfinished filter. */
  public Optional<DocumentNode> findField(String name) {
    DocumentNode field = getFields().get(name);
    if (field != null && field.token == JsonToken.VALUE_NULL) {
      throw field.createError(
          "the field is empty; remove it, or give it a value" + FieldExamples.formatExample(name));
    }
    return Optional.ofNullable(field);
  }

  /** Finds a field that does not change the result, so that an empty one is absent. */
  public Optional<DocumentNode> findNonNullField(String name) {
    return Optional.ofNullable(getFields().get(name))
        .filter(field -> field.token != JsonToken.VALUE_NULL);
  }

  public DocumentNode getField(String name) {
    return findField(name)
        .orElseThrow(() ->
            createError(
                "the field '" + name + "' is required" + FieldExamples.formatExample(name)));
  }

  /** Reads a mapping from names to definitions, whose order has no meaning. */
  public Map<String, DocumentNode> readDefinitions() {
    getFields()
        .forEach((name, field) -> {
          if (!isIdentifier(name)) {
            throw field.createError(
                "a name has up to 64 letters, digits and underscores, does not start with a"
                    + " digit and is not an SQL keyword");
          }
        });
    return new TreeMap<>(fields);
  }

  /** Reads a mapping whose order is part of the query. */
  public Map<String, DocumentNode> readOrderedFields() {
    ordered = true;
    return Collections.unmodifiableMap(getFields());
  }

  public List<DocumentNode> readList(int minSize, int maxSize) {
    if (token != JsonToken.START_ARRAY || items.size() < minSize || items.size() > maxSize) {
      throw createError(
          "expected a list of " + minSize + " to " + maxSize + " values" + formatExample());
    }
    return items;
  }

  public String readString() {
    if (token.isStructStart() || token == JsonToken.VALUE_NULL) {
      throw createError("expected a single value");
    }
    canonicalValue = JSON.stringNode(text);
    return text;
  }

  /** Reads one of the lower-case {@code keywords}, in any letter case. */
  public String readKeyword(String... keywords) {
    String keyword = Ascii.toLowerCase(readString());
    if (!List.of(keywords).contains(keyword)) {
      throw createError(
          "unknown value '" + text + "'; " + Suggestions.suggestName(keyword, List.of(keywords)));
    }
    canonicalValue = JSON.stringNode(keyword);
    return keyword;
  }

  /** Reads a flag whose default is false. */
  public boolean readFlag() {
    boolean value = readKeyword("true", "false").equals("true");
    canonicalValue = value ? JSON.booleanNode(true) : null;
    return value;
  }

  /** Reads a number without trailing zeros. */
  public BigDecimal readNumber() {
    BigDecimal value = readExactNumber().stripTrailingZeros();
    value = value.setScale(Math.max(0, value.scale()));
    canonicalValue = JSON.numberNode(value);
    return value;
  }

  /** Reads a number with the decimal places that the document gives it. */
  public BigDecimal readExactNumber() {
    try {
      if (readString().length() <= 3 * MAX_DIGITS) {
        var value = new BigDecimal(text);
        if (Math.abs((long) value.scale()) <= MAX_DIGITS && value.precision() <= MAX_DIGITS) {
          canonicalValue = JSON.numberNode(value);
          return value;
        }
      }
    } catch (NumberFormatException e) {
      throw createError("expected a number but found '" + text + "'");
    }
    throw createError("expected a number of at most " + MAX_DIGITS + " digits");
  }

  public long readInteger(long min, long max) {
    BigDecimal value = readNumber();
    if (value.scale() > 0
        || value.compareTo(BigDecimal.valueOf(min)) < 0
        || value.compareTo(BigDecimal.valueOf(max)) > 0) {
      throw createError("expected an integer from " + min + " to " + max);
    }
    return value.longValue();
  }

  public Syntax readExpression() {
    if (expression == null) {
      expression = parseExpression();
    }
    canonicalValue = JSON.stringNode(expression.format());
    return expression;
  }

  /**
   * Workers read the canonical text, in which each {@code WHEN} repeats the subject of its CASE.
   */
  private Syntax parseExpression() {
    Syntax syntax = new ExpressionParser(this, readString()).parse();
    String reason = "with the subject of each CASE repeated in each of its WHEN branches, ";
    if (expandedLength.addAndGet(syntax.countCharacters()) > MAX_DOCUMENT_LENGTH) {
      throw createError(
          reason + "the document is longer than " + MAX_DOCUMENT_LENGTH + " characters");
    }
    String canonicalText = syntax.format();
    try {
      var _ =
          canonicalText.equals(text) ? syntax : new ExpressionParser(this, canonicalText).parse();
    } catch (InvalidQueryException e) {
      throw createError(reason + "the expression has too many tokens or levels; define a variable");
    }
    return syntax;
  }

  /** Returns the values that were read, with sorted keys; unread and empty fields are left out. */
  public JsonNode toCanonicalJson() {
    if (token == JsonToken.START_ARRAY) {
      ArrayNode array = JSON.arrayNode();
      items.forEach(item -> array.add(item.toCanonicalJson()));
      return array;
    }
    if (!isMapping()) {
      return canonicalValue == null ? JSON.nullNode() : canonicalValue;
    }
    ObjectNode object = JSON.objectNode();
    (ordered ? fields : new TreeMap<>(fields))
        .forEach((name, field) -> {
          JsonNode value = field.toCanonicalJson();
          if (!value.isNull() && !(value.isObject() && value.isEmpty())) {
            object.set(name, value);
          }
        });
    return object;
  }

  /** Returns a mapping at the position of this node. */
  public DocumentNode withFields(Map<String, DocumentNode> newFields) {
    return new DocumentNode(
        path, line, JsonToken.START_OBJECT, text, newFields, List.of(), expandedLength);
  }

  public DocumentNode withField(String name, DocumentNode field) {
    var newFields = new LinkedHashMap<>(getFields());
    newFields.put(name, field);
    return withFields(newFields);
  }

  DocumentNode withItems(List<DocumentNode> newItems) {
    return new DocumentNode(path, line, token, text, Map.of(), newItems, expandedLength);
  }

  DocumentNode withText(String newText) {
    return new DocumentNode(path, line, token, newText, Map.of(), List.of(), expandedLength);
  }

  public InvalidQueryException createError(String reason) {
    return new InvalidQueryException(formatPosition(), reason);
  }

  /** Creates an error at the character with index {@code offset} of this node's expression. */
  public InvalidQueryException createError(int offset, String reason) {
    return new InvalidQueryException(formatPosition() + ", character " + (offset + 1), reason);
  }

  private String formatExample() {
    String path = this.path.get();
    boolean isVariable = path.matches("variables\\.\\w+");
    return FieldExamples.formatExample(
        isVariable ? "variables" : path.substring(path.lastIndexOf('.') + 1));
  }

  private String formatPosition() {
    return path.get().isEmpty() ? "query" : path.get() + " (line " + line + ")";
  }

  Map<String, DocumentNode> getFields() {
    if (!isMapping()) {
      throw createError("expected a mapping of names to values" + formatExample());
    }
    return fields;
  }
}
