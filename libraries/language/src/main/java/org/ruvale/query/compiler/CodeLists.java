package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.query.schema.CodePatterns.Argument;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.syntax.DocumentNode;
import org.ruvale.query.syntax.Suggestions;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The named code lists of the network and of the query, which takes precedence. */
final class CodeLists {
  static final int MAX_PATTERN_COUNT = 10_000;
  private static final int MAX_EXPANDED_PATTERN_COUNT = 100_000;

  /** A pattern as typed, and its position unless the network defines it. */
  private record Entry(String text, Optional<DocumentNode> node) {
    Argument parseText(Function<String, Argument> parse) {
      return node.map(item -> Errors.locate(item, () -> parse.apply(text)))
          .orElseGet(() -> parse.apply(text));
    }
  }

  private final Map<String, Supplier<List<Entry>>> definedLists = new TreeMap<>();
  private final Map<String, Set<String>> canonicalLists = new TreeMap<>();
  private int expandedPatternCount;

  CodeLists(DataDictionary dictionary, Optional<DocumentNode> definitions) {
    dictionary
        .codeLists()
        .forEach((name, patterns) ->
            definedLists.put(
                name, () -> Lists.transform(patterns, text -> new Entry(text, Optional.empty()))));
    definitions
        .map(DocumentNode::readDefinitions)
        .orElse(Map.of())
        .forEach((name, list) -> {
          List<DocumentNode> items = list.readList(1, MAX_PATTERN_COUNT);
          definedLists.put(
              name,
              () ->
                  Lists.transform(items, item -> new Entry(item.readString(), Optional.of(item))));
        });
  }

  /** Returns the list's patterns, as {@code parse} reads them for one function and column. */
  List<Argument> resolveList(String name, Function<String, Argument> parse) {
    Supplier<List<Entry>> list = definedLists.get(name);
    if (list == null) {
      throw new IllegalArgumentException(
          "unknown code list "
              + name
              + " (a code needs quotes); "
              + Suggestions.suggestName(name, definedLists.keySet()));
    }
    List<Entry> entries = list.get();
    expandedPatternCount += entries.size();
    checkArgument(
        expandedPatternCount <= MAX_EXPANDED_PATTERN_COUNT,
        "the query's code lists expand to more than %s patterns",
        MAX_EXPANDED_PATTERN_COUNT);
    List<Argument> arguments = entries.stream().map(entry -> entry.parseText(parse)).toList();
    // Workers compile the canonical list, so one with two readings stays as it was typed.
    canonicalLists.merge(
        name,
        new TreeSet<>(Lists.transform(arguments, Argument::text)),
        (earlier, current) ->
            earlier.equals(current)
                ? earlier
                : new TreeSet<>(Lists.transform(entries, Entry::text)));
    return arguments;
  }

  /** Returns the lists that the query uses, so that an edited network list makes a new query. */
  ObjectNode toCanonicalJson() {
    ObjectNode lists = JsonNodeFactory.instance.objectNode();
    canonicalLists.forEach((name, patterns) -> patterns.forEach(lists.putArray(name)::add));
    return lists;
  }
}
