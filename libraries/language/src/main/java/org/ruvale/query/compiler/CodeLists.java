package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.schema.CodePatterns.parsePattern;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The named code lists of the network and of the query, which takes precedence. */
final class CodeLists {
  static final int MAX_PATTERN_COUNT = 10_000;
  private static final int MAX_EXPANDED_PATTERN_COUNT = 100_000;

  /** Each list's patterns, as a function of the column that they are matched against. */
  private final Map<String, Function<String, List<CodeRange>>> definedLists = new TreeMap<>();

  private final Map<String, List<CodeRange>> usedLists = new TreeMap<>();
  private int expandedPatternCount;

  CodeLists(DataDictionary dictionary, Optional<DocumentNode> definitions) {
    dictionary
        .codeLists()
        .forEach((name, patterns) ->
            definedLists.put(
                name, column -> patterns.stream().map(x -> parsePattern(x, column)).toList()));
    definitions
        .map(DocumentNode::readDefinitions)
        .orElse(Map.of())
        .forEach((name, list) -> {
          List<DocumentNode> items = list.readList(1, MAX_PATTERN_COUNT);
          definedLists.put(
              name,
              column ->
                  items.stream()
                      .map(item ->
                          Errors.locate(item, () -> parsePattern(item.readString(), column)))
                      .toList());
        });
  }

  List<CodeRange> resolveList(String name, String column) {
    Function<String, List<CodeRange>> list = definedLists.get(name);
    if (list == null) {
      throw new IllegalArgumentException(
          "unknown code list "
              + name
              + " (a code needs quotes); "
              + Suggestions.suggestName(name, definedLists.keySet()));
    }
    List<CodeRange> ranges = list.apply(column);
    checkArgument(
        usedLists.getOrDefault(name, ranges).equals(ranges),
        "the code list %s has different meanings in two columns; define one list for each",
        name);
    expandedPatternCount += ranges.size();
    checkArgument(
        expandedPatternCount <= MAX_EXPANDED_PATTERN_COUNT,
        "the query's code lists expand to more than %s patterns",
        MAX_EXPANDED_PATTERN_COUNT);
    usedLists.put(name, ranges);
    return ranges;
  }

  /** Returns the lists that the query uses, so that an edited network list makes a new query. */
  ObjectNode toCanonicalJson() {
    ObjectNode lists = JsonNodeFactory.instance.objectNode();
    usedLists.forEach((name, ranges) -> {
      ArrayNode patterns = lists.putArray(name);
      ranges.stream().distinct().sorted().forEach(range -> patterns.add(range.toString()));
    });
    return lists;
  }
}
