package org.ruvale.verification.oracle;

import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Expands {@code for_each} on the texts of a query, unlike the engine. */
final class Repeats {
  private static final Pattern TOKEN =
      Pattern.compile("'[^']*'|(?i:has_(exact_)?code)\\s*\\([^)]*\\)|[\\w.]+");
  private static final Set<String> KEYWORD_FIELDS = Set.of("type", "aggregate", "from", "bins");

  private Repeats() {}

  static JsonNode expandQuery(JsonNode query) {
    if (query.findValue("for_each") == null) {
      return query;
    }
    ObjectNode expanded = query.deepCopy().asObject();
    expanded.remove("measure");
    ObjectNode measures = expanded.putObject("measures");
    ObjectNode variables = expanded.withObjectProperty("variables");
    ObjectNode sources =
        query.has("measures")
            ? query.get("measures").asObject()
            : query.asObject().objectNode().set("", query.get("measure"));
    sources.forEachEntry((name, measure) -> {
      if (!measure.has("for_each")) {
        measures.set(name, measure);
      }
      measure
          .path("for_each")
          .forEachEntry((listName, lists) -> {
            Set<String> dependents = findDependents(query.path("variables"), listName);
            variables.remove(dependents);
            for (JsonNode list : lists) {
              UnaryOperator<String> bind =
                  text -> bindText(text, listName, list.asString(), dependents);
              measures.set(
                  (name.isEmpty() ? "" : name + "_") + list.asString(),
                  mapTexts(measure.deepCopy().asObject().without("for_each"), bind));
              dependents.forEach(x ->
                  variables.set(
                      x + "_" + list.asString(), mapTexts(query.path("variables").get(x), bind)));
            }
          });
    });
    return expanded;
  }

  private static Set<String> findDependents(JsonNode variables, String listName) {
    Set<String> dependents = new HashSet<>();
    for (int round = 0; round < variables.size(); round++) {
      variables.forEachEntry((name, variable) -> {
        if (!mapTexts(variable, text -> bindText(text, listName, "?", dependents))
            .equals(variable)) {
          dependents.add(name);
        }
      });
    }
    return dependents;
  }

  private static String bindText(
      String text, String listName, String list, Set<String> dependents) {
    return TOKEN
        .matcher(text)
        .replaceAll(token ->
            Matcher.quoteReplacement(
                token.group().endsWith(")")
                    ? token.group().replaceAll(",\\s*" + listName + "\\b", ", " + list)
                    : token.group() + (dependents.contains(token.group()) ? "_" + list : "")));
  }

  private static JsonNode mapTexts(JsonNode node, UnaryOperator<String> mapping) {
    if (node.isString()) {
      return JsonNodeFactory.instance.stringNode(mapping.apply(node.asString()));
    }
    if (node.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(node.valueStream().map(x -> mapTexts(x, mapping)).toList());
    }
    JsonNode copy = node.deepCopy();
    node.forEachEntry((name, field) ->
        copy.asObject()
            .set(name, KEYWORD_FIELDS.contains(name) ? field : mapTexts(field, mapping)));
    return copy;
  }
}
