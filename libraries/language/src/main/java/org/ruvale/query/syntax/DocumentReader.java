package org.ruvale.query.syntax;

import static org.ruvale.query.plan.QueryLimits.MAX_DOCUMENT_LENGTH;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.ruvale.query.InvalidQueryException;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ScannerException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/** Reads a YAML or JSON query into {@link DocumentNode}s that know their position. */
public final class DocumentReader {
  private static final ObjectMapper JSON = new JsonMapper();
  private static final ObjectMapper YAML = new YAMLMapper();
  private static final int MAX_DEPTH = 8;

  private static final Pattern SPACES = Pattern.compile("\\p{Zs}");
  private static final Pattern TEXT_OR_SPACES =
      Pattern.compile("(?m)(?<=^title:\\p{Zs}).++|\"[^\"\\n]*+\"|'[^'\\n]*+'|(?<spaces>\\p{Zs}++)");

  private DocumentReader() {}

  public static DocumentNode readDocument(String text) {
    checkLength(text);
    String content = text.startsWith("\uFEFF") ? text.substring(1) : text;
    try {
      return readDocument(JSON, content);
    } catch (JacksonException notJson) {
      // YAML accepts almost all JSON, but not tab indentation or every escape sequence.
      try {
        return readDocument(YAML, replaceTypographicSpaces(content));
      } catch (JacksonException e) {
        throw new InvalidQueryException(
            describePosition(e),
            "not valid YAML or JSON; put an expression in double quotes if it starts with a quote"
                + " or has a comma inside braces: "
                + describeProblem(e));
      }
    }
  }

  /**
   * Word processors and web pages put no-break spaces where YAML needs plain ones: around the text
   * of a line, and beside punctuation. Those in a title or in quotes are the user's text.
   */
  private static String replaceTypographicSpaces(String text) {
    return TEXT_OR_SPACES
        .matcher(text)
        .replaceAll(match -> {
          boolean isSyntax =
              match.group("spaces") != null
                  && (match.start() == 0
                      || match.end() == text.length()
                      || "\r\n:,-{[".indexOf(text.charAt(match.start() - 1)) >= 0
                      || "\r\n,}]#".indexOf(text.charAt(match.end())) >= 0);
          return isSyntax ? SPACES.matcher(match.group()).replaceAll(" ") : "$0";
        });
  }

  /** SnakeYAML's whole message has several lines, with excerpts of the document. */
  private static String describeProblem(JacksonException failure) {
    return failure.getCause() instanceof MarkedYamlEngineException yamlFailure
        ? yamlFailure.getProblem()
        : String.valueOf(failure.getOriginalMessage()).strip();
  }

  /** Jackson reports the last valid token, which may be lines before a character such as a tab. */
  private static String describePosition(JacksonException failure) {
    if (failure.getCause() instanceof ScannerException scannerFailure) {
      Optional<Mark> mark = scannerFailure.getContextMark().or(scannerFailure::getProblemMark);
      if (mark.isPresent()) {
        return "line " + (mark.get().getLine() + 1);
      }
    }
    TokenStreamLocation location = failure.getLocation();
    return location == null ? "query" : "line " + Math.max(1, location.getLineNr());
  }

  private static DocumentNode readDocument(ObjectMapper mapper, String text) {
    try (JsonParser parser = mapper.createParser(text)) {
      if (parser.nextToken() == null) {
        throw new InvalidQueryException("query", "the document is empty");
      }
      DocumentNode root = readNode(parser, () -> "", 0, new AtomicLong());
      if (parser.nextToken() != null) {
        throw root.createError("expected one document but found more");
      }
      return root;
    }
  }

  static void checkLength(String text) {
    if (text.length() > MAX_DOCUMENT_LENGTH) {
      throw new InvalidQueryException(
          "query", "the document is longer than " + MAX_DOCUMENT_LENGTH + " characters");
    }
  }

  private static DocumentNode readNode(
      JsonParser parser, Supplier<String> path, int depth, AtomicLong expandedLength) {
    JsonToken token = Objects.requireNonNullElse(parser.currentToken(), JsonToken.VALUE_NULL);
    var fields = new LinkedHashMap<String, DocumentNode>();
    var items = new ArrayList<DocumentNode>();
    int line = parser.currentTokenLocation().getLineNr();
    var node =
        new DocumentNode(path, line, token, "" + parser.getString(), fields, items, expandedLength);
    if (depth > MAX_DEPTH) {
      throw node.createError("the document is nested deeper than " + MAX_DEPTH + " levels");
    }
    if (parser instanceof YAMLParser yaml && yaml.isCurrentAlias()) {
      throw node.createError("YAML aliases are not supported; use code_lists or repeat the text");
    }
    if (parser instanceof YAMLParser yaml
        && yaml.getRawTag() != null
        && yaml.getRawTag().startsWith("!")) {
      throw node.createError("YAML reads a leading ! as a tag; write NOT for a negation");
    }
    while (token == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      DocumentNode field =
          readNode(
              parser, () -> depth == 0 ? name : path.get() + "." + name, depth + 1, expandedLength);
      if (fields.put(name, field) != null) {
        throw field.createError("the field appears twice");
      }
    }
    while (token == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
      int index = items.size();
      items.add(readNode(parser, () -> path.get() + "[" + index + "]", depth + 1, expandedLength));
    }
    return node;
  }
}
