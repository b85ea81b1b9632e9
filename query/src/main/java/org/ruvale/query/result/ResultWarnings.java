package org.ruvale.query.result;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Collects a result's warnings, at any depth, into the list that every client shows. */
public final class ResultWarnings {
  private static final int MAX_LISTED_GROUP_COUNT = 3;

  private ResultWarnings() {}

  /** Returns each distinct warning once, followed by the groups to which it applies. */
  public static List<String> listWarnings(JsonNode result) {
    Map<String, Set<String>> groupsByWarning = new LinkedHashMap<>();
    collectWarnings(result, "", groupsByWarning);
    List<String> warnings = new ArrayList<>();
    groupsByWarning.forEach((warning, groups) -> warnings.add(warning + formatGroups(groups)));
    JsonNode cells = result.path("cells");
    if (!cells.isEmpty()
        && cells.valueStream().allMatch(cell -> cell.path("suppressed").asBoolean(false))) {
      warnings.add("every cell is suppressed; a dry run shows the counts that a cell needs");
    }
    return warnings;
  }

  private static void collectWarnings(
      JsonNode node, String outerGroup, Map<String, Set<String>> groupsByWarning) {
    String group = node.path("group").isObject() ? formatGroup(node.path("group")) : outerGroup;
    if (node.path("warning").isString()) {
      groupsByWarning
          .computeIfAbsent(node.path("warning").asString(), _ -> new LinkedHashSet<>())
          .add(group);
    }
    // A dimension may be named "warning", so the labels are not searched.
    node.valueStream()
        .filter(child -> child.isContainer() && !child.equals(node.path("group")))
        .forEach(child -> collectWarnings(child, group, groupsByWarning));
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
