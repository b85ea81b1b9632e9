package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Collects a result's warnings, at any depth, into the list that every client shows. */
public final class ResultWarnings {
  private static final int MAX_LISTED_GROUP_COUNT = 3;

  private ResultWarnings() {}

  /** Returns each distinct warning once, with the measure and the groups to which it applies. */
  public static List<String> listWarnings(JsonNode result) {
    ObjectNode scope =
        result.deepCopy().asObject().without(List.of("cells", "measures", "freshness"));
    List<String> warnings = new ArrayList<>(findWarnings(scope));
    warnings.addAll(listCellWarnings(result.path("cells")));
    result
        .path("measures")
        .forEachEntry((name, cells) ->
            listCellWarnings(cells).forEach(warning -> warnings.add(name + ": " + warning)));
    return warnings;
  }

  private static List<String> listCellWarnings(JsonNode cells) {
    Map<String, Set<String>> groupsByWarning = new LinkedHashMap<>();
    for (JsonNode cell : cells) {
      // A dimension may be named "warning", so the labels are not searched.
      for (String warning : findWarnings(cell.deepCopy().asObject().without("group"))) {
        groupsByWarning
            .computeIfAbsent(warning, _ -> new LinkedHashSet<>())
            .add(formatGroup(cell.path("group")));
      }
    }
    List<String> warnings = new ArrayList<>();
    groupsByWarning.forEach((warning, groups) -> warnings.add(warning + formatGroups(groups)));
    if (!cells.isEmpty()
        && cells.valueStream().allMatch(cell -> cell.path("suppressed").asBoolean(false))) {
      warnings.add("every cell is suppressed; a dry run shows the counts that a cell needs");
    }
    return warnings;
  }

  private static List<String> findWarnings(JsonNode node) {
    return node.findValues("warning").stream()
        .filter(JsonNode::isString)
        .map(JsonNode::asString)
        .toList();
  }

  private static String formatGroup(JsonNode group) {
    return group
        .propertyStream()
        .map(label ->
            label.getKey()
                + "="
                + (label.getValue().isNull() ? "null" : label.getValue().asString()))
        .collect(Collectors.joining(", "));
  }

  private static String formatGroups(Set<String> groups) {
    if (groups.contains("")) {
      return "";
    }
    int omittedCount = groups.size() - MAX_LISTED_GROUP_COUNT;
    return groups.stream()
        .limit(MAX_LISTED_GROUP_COUNT)
        .collect(
            Collectors.joining(
                "; ", " (", omittedCount > 0 ? "; " + omittedCount + " more)" : ")"));
  }
}
