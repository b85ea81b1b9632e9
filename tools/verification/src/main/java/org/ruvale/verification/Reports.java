package org.ruvale.verification;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Formats the report records of this module's commands. */
public final class Reports {
  private Reports() {}

  /** Returns one line of JSON, or YAML for reading, with snake_case names and without nulls. */
  public static String formatReport(Object report, boolean json) {
    MapperBuilder<? extends ObjectMapper, ?> builder =
        json
            ? JsonMapper.builder()
            : YAMLMapper.builder()
                .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
                .enable(YAMLWriteFeature.MINIMIZE_QUOTES);
    builder.propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    builder.changeDefaultPropertyInclusion(
        inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL));
    return builder.build().writeValueAsString(report).strip();
  }
}
