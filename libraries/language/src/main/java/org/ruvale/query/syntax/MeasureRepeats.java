package org.ruvale.query.syntax;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.query.plan.QueryLimits;

/**
 * Expands {@code for_each: {NAME: [LIST, ...]}}. The measure, and each variable that depends on the
 * code list NAME, is replaced by one copy for each list, whose name ends with that of the list.
 */
public final class MeasureRepeats {
  /** The fields whose values are no expressions, unless they are entries of a user's mapping. */
  private static final Set<String> LITERAL_FIELDS =
      Set.of(
          "type",
          "aggregate",
          "from",
          "to",
          "bins",
          "min",
          "max",
          "predict",
          "model",
          "exclude_index");

  private static final Set<String> NAMED_MAPPINGS = Set.of("covariates", "strata", "by");

  private final Map<String, DocumentNode> templates;
  private final Map<String, DocumentNode> variables;
  private final Map<String, DocumentNode> measures = new LinkedHashMap<>();

  /** The name of each copied variable, and the names of its template and its list. */
  private final Map<String, List<String>> origins = new HashMap<>();

  private record Binding(String name, String list, Set<String> dependents) {}

  private MeasureRepeats(Map<String, DocumentNode> templates) {
    this.templates = templates;
    this.variables = new LinkedHashMap<>(templates);
  }

  /** Returns {@code root} itself if no measure has {@code for_each}. */
  public static DocumentNode expandDocument(DocumentNode root) {
    Map<String, DocumentNode> fields = new LinkedHashMap<>(root.getFields());
    DocumentNode source = fields.getOrDefault("measures", fields.get("measure"));
    if (source == null
        || !source.isMapping()
        || fields.keySet().containsAll(List.of("measure", "measures"))) {
      return root;
    }
    Map<String, DocumentNode> entries =
        fields.containsKey("measures") ? source.getFields() : Map.of("", source);
    if (entries.values().stream()
        .noneMatch(x -> x.isMapping() && x.findField("for_each").isPresent())) {
      return root;
    }
    DocumentNode definitions = root.getField("variables");
    if (definitions.getFields().size() > QueryLimits.MAX_VARIABLES) {
      throw definitions.createError(
          "a query has at most " + QueryLimits.MAX_VARIABLES + " variables");
    }
    var repeats = new MeasureRepeats(definitions.getFields());
    entries.forEach(repeats::addMeasure);
    fields.remove("measure");
    fields.put("measures", source.withFields(repeats.measures));
    fields.put("variables", definitions.withFields(repeats.variables));
    return root.withFields(fields);
  }

  private void addMeasure(String name, DocumentNode measure) {
    if (measure.findField("for_each").isEmpty()) {
      putMeasure(name, measure);
      return;
    }
    DocumentNode loop = measure.getField("for_each");
    if (loop.getFields().size() != 1) {
      throw loop.createError(
          "expected one name with its code lists" + FieldExamples.formatExample("for_each"));
    }
    String listName = loop.getFields().keySet().iterator().next();
    Set<String> dependents = findDependents(listName);
    DocumentNode body =
        measure.withFields(Maps.filterKeys(measure.getFields(), x -> !x.equals("for_each")));
    if (!dependsOn(body, new Binding(listName, listName + "_", dependents))) {
      throw loop.createError(
          "no variable of the measure reads the code list %s; write has_code(COLUMN, %1$s) in one"
              .formatted(listName));
    }
    variables.keySet().removeAll(dependents);
    for (DocumentNode item : loop.getField(listName).readList(1, QueryLimits.MAX_MEASURES)) {
      if (!DocumentNode.isIdentifier(item.readString())) {
        throw item.createError(
            "expected the name of a code list; define the codes under code_lists");
      }
      var binding = new Binding(listName, item.readString(), dependents);
      putMeasure(
          name.isEmpty() ? binding.list : name + "_" + binding.list, bindNode(body, binding));
      dependents.forEach(variable -> addVariable(variable, binding, item));
    }
  }

  private void putMeasure(String name, DocumentNode measure) {
    if (measures.put(name, measure) != null || measures.size() > QueryLimits.MAX_MEASURES) {
      throw measure.createError(
          "for_each must give at most %d measures, with distinct names, but the last is %s"
              .formatted(QueryLimits.MAX_MEASURES, name));
    }
  }

  private void addVariable(String template, Binding binding, DocumentNode item) {
    String name = template + "_" + binding.list;
    List<String> origin = List.of(template, binding.name, binding.list);
    if (templates.containsKey(name) || !origin.equals(origins.computeIfAbsent(name, _ -> origin))) {
      throw item.createError(
          "the copy of the variable %s has the name of another, %s; rename one"
              .formatted(template, name));
    }
    if (origins.size() > QueryLimits.MAX_VARIABLES) {
      throw item.createError(
          "a query has at most "
              + QueryLimits.MAX_VARIABLES
              + " variables, with the copies of for_each");
    }
    variables.computeIfAbsent(
        name, _ -> bindNode(requireNonNull(templates.get(template)), binding));
  }

  private Set<String> findDependents(String listName) {
    var binding = new Binding(listName, listName + "_", new TreeSet<>());
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          binding.dependents.addAll(
              templates.entrySet().stream()
                  .filter(x -> dependsOn(x.getValue(), binding))
                  .map(Map.Entry::getKey)
                  .toList());
    }
    return binding.dependents;
  }

  private static boolean dependsOn(DocumentNode node, Binding binding) {
    var changed = new AtomicBoolean();
    var _ =
        mapExpressions(
            node,
            false,
            syntax -> {
              changed.compareAndSet(false, !bindSyntax(syntax, binding, false).equals(syntax));
              return syntax;
            });
    return changed.get();
  }

  private static DocumentNode bindNode(DocumentNode node, Binding binding) {
    return mapExpressions(node, false, syntax -> bindSyntax(syntax, binding, false));
  }

  /** Copies {@code node}. With {@code hasNames}, the user has chosen the names of its fields. */
  private static DocumentNode mapExpressions(
      DocumentNode node, boolean hasNames, UnaryOperator<Syntax> mapping) {
    if (node.isMapping()) {
      var fields = new LinkedHashMap<>(node.getFields());
      fields.replaceAll((name, field) ->
          !hasNames && LITERAL_FIELDS.contains(name)
              ? field
              : mapExpressions(field, !hasNames && NAMED_MAPPINGS.contains(name), mapping));
      return node.withFields(fields);
    }
    if (node.isList()) {
      return node.withItems(
          node.readList(0, Integer.MAX_VALUE).stream()
              .map(x -> mapExpressions(x, false, mapping))
              .toList());
    }
    if (node.isNull()) {
      return node;
    }
    Syntax syntax = node.readExpression();
    Syntax mapped = mapping.apply(syntax);
    return node.withText(mapped.equals(syntax) ? node.readString() : mapped.format());
  }

  private static Syntax bindSyntax(Syntax syntax, Binding binding, boolean isCodeList) {
    String text = syntax.text();
    if (syntax.kind() == Syntax.Kind.NAME && isCodeList && text.equals(binding.name)) {
      text = binding.list;
    } else if (syntax.kind() == Syntax.Kind.NAME
        && !isCodeList
        && binding.dependents.contains(text)) {
      text += "_" + binding.list;
    }
    boolean takesLists = syntax.kind() == Syntax.Kind.CALL && text.matches("has_(exact_)?code");
    List<Syntax> children =
        IntStream.range(0, syntax.children().size())
            .mapToObj(index ->
                takesLists && index == 0
                    ? syntax.getChild(0)
                    : bindSyntax(syntax.getChild(index), binding, takesLists))
            .toList();
    return new Syntax(syntax.kind(), text, children, syntax.offset(), syntax.depth());
  }
}
