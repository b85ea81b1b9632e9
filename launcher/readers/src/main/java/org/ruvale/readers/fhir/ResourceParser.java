package org.ruvale.readers.fhir;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Parses blocks of whole NDJSON lines. Jackson's messages quote values, so none is passed on. */
final class ResourceParser {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.SKIP))
          .build();

  private static final String TYPE_PROPERTY = "resourceType";
  private static final Pattern TYPE_NAME = Pattern.compile("[A-Z][a-z][A-Za-z]{1,62}");
  private static final List<ObjectReader> READERS =
      Stream.of(ResourceType.values()).map(type -> MAPPER.readerFor(type.resourceClass)).toList();

  private ResourceParser() {}

  /** The content of a line. */
  sealed interface Content {}

  /** A resource of a type that the reader uses. */
  record Parsed(ResourceType type, Resource resource) implements Content {}

  /** A resource with an element of the wrong JSON type. */
  record Invalid(ResourceType type, String id, String cause) implements Content {}

  /** A resource of another type. */
  record Skipped(String typeName) implements Content {}

  /** A line that is not a resource, and ends the block. */
  record Malformed(String cause) implements Content {}

  /** The line's {@code number} counts from 1 in its block. */
  record Line(int number, Content content) {}

  /** The block has {@code lineBreakCount} line breaks. */
  record Block(List<Line> lines, int lineBreakCount) {}

  static Block parseBlock(byte[] bytes) {
    List<Line> lines = new ArrayList<>();
    try (JsonParser parser = MAPPER.createParser(bytes)) {
      while (true) {
        TokenStreamLocation start = null;
        Content content;
        try {
          if (parser.nextToken() == null) {
            return new Block(lines, parser.currentLocation().getLineNr() - 1);
          }
          start = parser.currentTokenLocation();
          content = parseResource(parser, bytes, (int) start.getByteOffset());
        } catch (JacksonException _) {
          content = new Malformed("the line is truncated, or is not JSON in UTF-8");
        }
        lines.add(
            new Line((start == null ? parser.currentLocation() : start).getLineNr(), content));
        if (content instanceof Malformed) {
          return new Block(lines, 0);
        }
      }
    }
  }

  /** Consumes the object that starts at {@code offset}, in one pass if its type comes first. */
  private static Content parseResource(JsonParser parser, byte[] bytes, int offset) {
    if (parser.currentToken() != JsonToken.START_OBJECT || offset < 0) {
      return new Malformed("expected one JSON object on each line, in UTF-8");
    }
    boolean isTypeFirst = TYPE_PROPERTY.equals(parser.nextName());
    String typeName = findTypeName(parser);
    ResourceType type = ResourceType.findType(typeName);
    if (type == null) {
      skipToEnd(parser);
      return TYPE_NAME.matcher(typeName).matches()
          ? new Skipped(typeName)
          : new Malformed("the object has no valid resourceType");
    }
    ObjectReader reader = READERS.get(type.ordinal());
    try {
      return new Parsed(
          type,
          isTypeFirst && parser.nextToken() == JsonToken.PROPERTY_NAME
              ? reader.readValue(parser)
              : reader.readValue(bytes, offset, bytes.length - offset));
    } catch (DatabindException e) {
      String id = MAPPER.readTree(bytes, offset, bytes.length - offset).path("id").asString("");
      return new Invalid(type, id, describeFailure(e));
    } finally {
      skipToEnd(parser);
    }
  }

  /** Reads from an object's first property to its type, and returns that or an empty text. */
  static String findTypeName(JsonParser parser) {
    for (; parser.currentToken() == JsonToken.PROPERTY_NAME; parser.nextToken()) {
      boolean isType = parser.currentName().equals(TYPE_PROPERTY);
      if (parser.nextToken() == JsonToken.VALUE_STRING && isType) {
        return parser.getString();
      }
      parser.skipChildren();
    }
    return "";
  }

  private static void skipToEnd(JsonParser parser) {
    while (!parser.streamReadContext().inRoot() && parser.nextToken() != null) {
      parser.skipChildren();
    }
  }

  static String describeFailure(JacksonException failure) {
    return "the element %s has the wrong JSON type"
        .formatted(
            failure.getPath().stream()
                .map(JacksonException.Reference::getPropertyName)
                .filter(Objects::nonNull)
                .collect(joining(".")));
  }
}
