package org.ruvale.cli;

import picocli.CommandLine.Option;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Chooses between JSON and readable text on standard output. */
public final class OutputOption {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .build();

  @Option(names = "--json", description = "Print only JSON.")
  boolean json;

  /** Prints a map, a record or a JSON tree. */
  public void printDocument(Object document) {
    System.out.println(
        json
            ? MAPPER.writeValueAsString(document)
            : Tables.formatDocument(convertToTree(document)));
  }

  static JsonNode convertToTree(Object document) {
    return MAPPER.valueToTree(document);
  }
}
