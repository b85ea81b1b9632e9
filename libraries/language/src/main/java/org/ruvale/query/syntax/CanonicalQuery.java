package org.ruvale.query.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.schema.CodePatterns;
import org.ruvale.query.schema.CodeSystem;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * What identifies a query in the ledger. It needs no compiler, so it also exists for a query that
 * this release or the current limits would refuse.
 *
 * <p>Each text is a stored format: it must never change for a document that a release accepted. A
 * field without a rule here keeps its spelling and order, which can only separate two queries.
 *
 * @param text JSON without {@code title} and {@code epoch}, with the code lists that the query uses
 * @param version2Text the identity in release 0.2.0, which kept the position of a count in {@code
 *     measures}, the parentheses in {@code (a AND b) AND c} and the decimal places of {@code bins}
 * @param version1Text the identity in release 0.1.0, which normalized code patterns. A pattern with
 *     an ambiguous x stays as typed, or {@code L01.x} would find the result of {@code L01X}. So
 *     does a list in which letter case matters.
 * @param title empty if the document has none
 * @param namesSites whether the document has {@code sites}
 */
public record CanonicalQuery(
    String text,
    String version2Text,
    String version1Text,
    String title,
    OptionalLong epoch,
    boolean namesSites) {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final int MAX_TITLE_LENGTH = 1000;

  /** Throws {@link InvalidQueryException} for a syntax error. */
  public static CanonicalQuery read(String document, QuerySettings settings) {
    DocumentNode root = DocumentReader.readDocument(document);
    Map<String, DocumentNode> fields = new TreeMap<>(root.readOrderedFields());
    fields.values().removeIf(DocumentNode::isNull);
    DocumentNode title = fields.remove("title");
    if (title != null && title.readString().length() > MAX_TITLE_LENGTH) {
      throw title.createError("a title has at most " + MAX_TITLE_LENGTH + " characters");
    }
    DocumentNode epoch = fields.remove("epoch");
    DocumentNode definitions = fields.remove("code_lists");
    Formatter formatter = new Formatter(settings, false);
    ObjectNode body = Formatter.formatMapping(fields, formatter::formatField);
    ObjectNode version2Body =
        Formatter.formatMapping(fields, new Formatter(settings, true)::formatField);
    Map<String, List<String>> codeLists =
        formatter.resolveCodeLists(
            definitions == null ? Map.of() : definitions.readOrderedFields());
    Map<String, List<String>> version1Lists = new TreeMap<>(codeLists);
    version1Lists.replaceAll((name, patterns) ->
        formatter.caseSensitiveCodeLists.contains(name)
            ? patterns
            : normalizeAsVersion1(patterns, formatter.systemsByCodeList.get(name)));
    return new CanonicalQuery(
        formatText(body, codeLists),
        formatText(version2Body, codeLists),
        formatText(version2Body, version1Lists),
        title == null ? "" : title.readString(),
        epoch == null
            ? OptionalLong.empty()
            : OptionalLong.of(epoch.readInteger(0, Long.MAX_VALUE)),
        fields.containsKey("sites"));
  }

  private static String formatText(ObjectNode body, Map<String, List<String>> codeLists) {
    Map<String, JsonNode> fields = new TreeMap<>();
    body.forEachEntry(fields::put);
    if (!codeLists.isEmpty()) {
      fields.put("code_lists", JsonMapper.shared().valueToTree(codeLists));
    }
    return JSON.objectNode().setAll(fields).toString();
  }

  private static List<String> normalizeAsVersion1(List<String> patterns, Set<CodeSystem> systems) {
    return patterns.stream()
        .map(pattern ->
            systems.stream().anyMatch(system -> CodePatterns.hasAmbiguousX(pattern, system))
                ? pattern
                : Ascii.toUpperCase(CharMatcher.anyOf(". ").removeFrom(pattern)))
        .map(pattern -> pattern.contains("-") ? pattern : pattern + "-" + pattern)
        .distinct()
        .sorted()
        .map(range -> range.replaceFirst("^(\\w+)-\\1$", "$1"))
        .toList();
  }

  private static final class Formatter {
    private static final Splitter NON_WORD = Splitter.onPattern("\\W+");

    private final QuerySettings settings;
    private final Set<String> usedCodeLists = new TreeSet<>();

    private final SetMultimap<String, CodeSystem> systemsByCodeList = HashMultimap.create();
    private final Set<String> caseSensitiveCodeLists = new TreeSet<>();
    private final boolean isVersion2;

    Formatter(QuerySettings settings, boolean isVersion2) {
      this.isVersion2 = isVersion2;
      this.settings = settings;
    }

    private JsonNode formatField(String name, DocumentNode node) {
      if (node.isList()) {
        return switch (name) {
          case "probabilities", "weights" -> formatList(node, item -> formatNumber(item, false));
          case "bins" -> formatList(node, item -> formatNumber(item, isVersion2));
          case "sites" -> formatSites(node);
          default -> formatVerbatim(node);
        };
      }
      return switch (name) {
        case "index",
            "periods",
            "measure",
            "window",
            "standardize",
            "outcome",
            "cohort",
            "where",
            "value",
            "event",
            "competing_event",
            "entry",
            "weight",
            "inverse_probability",
            "treatment",
            "time" ->
            formatDefinition(node);
        case "variables", "episodes" ->
            formatMapping(new TreeMap<>(node.readOrderedFields()), (_, x) -> formatDefinition(x));
        case "measures" ->
            formatMapping(
                isVersion2 ? node.readOrderedFields() : sortCountMeasures(node.readOrderedFields()),
                (_, x) -> formatDefinition(x));
        case "group_by", "covariates", "attrition", "by", "strata" ->
            formatMapping(node.readOrderedFields(), (_, x) -> formatDefinition(x));
        case "anchor" ->
            node.readString().matches("(?i)(start|end)_date")
                ? JSON.stringNode(Ascii.toLowerCase(node.readString()))
                : formatDefinition(node);
        case "select", "aggregate", "every", "type" ->
            JSON.stringNode(Ascii.toLowerCase(node.readString()));
        // A gateway replaces it with the released model that predict names.
        case "model" -> JSON.nullNode();
        case "exclude_index" -> node.readFlag() ? JSON.booleanNode(true) : JSON.nullNode();
        case "epsilon",
            "budget_share",
            "budget_weight",
            "limit",
            "count",
            "from",
            "to",
            "min",
            "max",
            "max_gap" ->
            formatNumber(node, false);
        default -> formatVerbatim(node);
      };
    }

    /** The order of the other measures decides which of two close counts is withheld. */
    private static Map<String, DocumentNode> sortCountMeasures(Map<String, DocumentNode> measures) {
      Map<String, DocumentNode> sorted =
          new LinkedHashMap<>(
              new TreeMap<>(Maps.filterValues(measures, Formatter::isCountMeasure)));
      sorted.putAll(measures);
      return sorted;
    }

    private static boolean isCountMeasure(DocumentNode measure) {
      return measure.isMapping()
          && measure
              .findNonNullField("type")
              .filter(type -> Ascii.equalsIgnoreCase(type.readString(), "count"))
              .isPresent();
    }

    /** Formats a mapping of fields, or an expression. */
    private JsonNode formatDefinition(DocumentNode node) {
      if (node.isMapping()) {
        return formatMapping(new TreeMap<>(node.readOrderedFields()), this::formatField);
      }
      Syntax expression = node.readExpression();
      collectCodeLists(expression);
      return JSON.stringNode((isVersion2 ? expression : expression.flattenConnectives()).format());
    }

    private void collectCodeLists(Syntax expression) {
      boolean isExact = expression.text().equals("has_exact_code");
      if (expression.kind() == Syntax.Kind.CALL
          && (isExact || expression.text().equals("has_code"))) {
        expression.children().stream()
            .skip(1)
            .filter(argument -> argument.kind() == Syntax.Kind.NAME)
            .forEach(argument -> {
              String column = expression.children().getFirst().text();
              usedCodeLists.add(argument.text());
              CodeSystem system =
                  settings.dictionary().getCodeSystem(column.replace(Syntax.INDEX_PREFIX, ""));
              systemsByCodeList.put(argument.text(), system);
              if (isExact || system == CodeSystem.READ) {
                caseSensitiveCodeLists.add(argument.text());
              }
            });
      }
      expression.children().forEach(this::collectCodeLists);
    }

    /** Returns the lists that the formatted fields use. A query's list hides the network's. */
    private Map<String, List<String>> resolveCodeLists(Map<String, DocumentNode> definitions) {
      Map<String, List<String>> lists = new TreeMap<>();
      for (String name : usedCodeLists) {
        DocumentNode definition = definitions.get(name);
        List<String> patterns =
            definition == null
                ? settings.dictionary().codeLists().get(name)
                : readItems(definition).stream().map(DocumentNode::readString).toList();
        if (patterns != null) {
          lists.put(name, patterns.stream().distinct().sorted().toList());
        }
      }
      return lists;
    }

    /** Sites keep their position in the network's list, so a new site does not change the order. */
    private JsonNode formatSites(DocumentNode node) {
      ArrayNode sites = JSON.arrayNode();
      readItems(node).stream()
          .map(DocumentNode::readString)
          .distinct()
          .sorted(Comparator.comparingInt(settings.sites()::indexOf))
          .forEach(sites::add);
      return sites;
    }

    /** A date or a name stays text. */
    private JsonNode formatNumber(DocumentNode node, boolean keepsScale) {
      try {
        return JSON.numberNode(keepsScale ? node.readExactNumber() : node.readNumber());
      } catch (InvalidQueryException notNumber) {
        return node.isMapping() ? formatVerbatim(node) : JSON.stringNode(node.readString());
      }
    }

    /** Any word of a text without a rule can name a code list. */
    private JsonNode formatVerbatim(DocumentNode node) {
      if (node.isMapping()) {
        return formatMapping(node.readOrderedFields(), (_, field) -> formatVerbatim(field));
      }
      if (node.isList()) {
        return formatList(node, this::formatVerbatim);
      }
      NON_WORD.split(node.readString()).forEach(usedCodeLists::add);
      return JSON.stringNode(node.readString());
    }

    private static JsonNode formatList(DocumentNode node, Function<DocumentNode, JsonNode> format) {
      return JSON.arrayNode()
          .addAll(
              readItems(node).stream()
                  .map(item -> item.isNull() ? JSON.nullNode() : format.apply(item))
                  .toList());
    }

    /** Leaves out null and empty fields. */
    private static ObjectNode formatMapping(
        Map<String, DocumentNode> fields, BiFunction<String, DocumentNode, JsonNode> format) {
      ObjectNode object = JSON.objectNode();
      fields.forEach((name, field) -> {
        JsonNode value = field.isNull() ? JSON.nullNode() : format.apply(name, field);
        if (!value.isNull() && !(value.isObject() && value.isEmpty())) {
          object.set(name, value);
        }
      });
      return object;
    }

    private static List<DocumentNode> readItems(DocumentNode node) {
      return node.readList(0, Integer.MAX_VALUE);
    }
  }
}
