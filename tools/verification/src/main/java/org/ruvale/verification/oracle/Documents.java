package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Parses query and result documents, and gives labels one spelling. */
final class Documents {
  static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private static final Pattern DECIMAL = Pattern.compile("\\d+\\.\\d+");
  private static final YAMLMapper YAML =
      YAMLMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private Documents() {}

  static JsonNode parseQuery(String text) {
    return YAML.readTree(text);
  }

  static JsonNode parseResult(String json) {
    return JsonMapper.shared().readTree(json);
  }

  /** Returns a number, or a date as its epoch day. */
  static BigDecimal readNumber(JsonNode node) {
    return new BigDecimal(normalizeLabel(node.asString()));
  }

  /** Spells null as "null", dates as epoch days, and decimals without trailing zeros. */
  static String normalizeLabel(@Nullable String label) {
    if (label == null) {
      return "null";
    }
    String withDays =
        DATE.matcher(label)
            .replaceAll(date -> Long.toString(LocalDate.parse(date.group()).toEpochDay()));
    return DECIMAL
        .matcher(withDays)
        .replaceAll(number -> new BigDecimal(number.group()).stripTrailingZeros().toPlainString());
  }

  /** Returns the names in each cell's {@code group}. */
  static List<String> listGroupNames(JsonNode query) {
    return Stream.concat(
            query.optional("periods").map(_ -> "period").stream(),
            query.path("group_by").propertyNames().stream())
        .toList();
  }
}
