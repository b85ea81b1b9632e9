package org.ruvale.query.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Operator;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Tabulation;

/**
 * Derives the columns, index and variables that a tabulation needs; unused variables cost nothing.
 * The parts of person expressions that depend on the index record alone move to the sites when that
 * leaves fewer bits to share and select.
 */
record Planner(
    EpisodeDefinitions episodes,
    Optional<IndexDefinition> index,
    Reductions definitions,
    Expression startDate) {
  /** The parts of a {@link Plan} that precede disclosure control. */
  record Dataflow(
      List<RecordExpression> columns,
      List<Expression> selection,
      List<Plan.Episodes> episodes,
      Optional<Plan.Index> index,
      List<Plan.Variable> variables,
      Tabulation tabulation) {}

  /**
   * Lowers a tabulation.
   *
   * @param logical over site inputs of the index record and {@link Variables}' inputs
   * @param conditions from {@link SelectionReader}
   */
  Dataflow planDataflow(Tabulation logical, List<List<Expression>> conditions) {
    Tabulation tabulation = logical.mapFilters(Planner::groupIndexConjuncts);
    List<Expression> roots = tabulation.listExpressions();
    var columns = new SharedColumns(episodes);
    Map<Expression, Expression> replacements = new HashMap<>();
    for (Expression value : chooseIndexValues(roots)) {
      replacements.put(value, columns.shareIndexValue(value));
    }
    var reductions = new ArrayList<Reduction>();
    Map<Expression, Expression> renumbered = new HashMap<>();
    for (Expression input : definitions.listRequiredInputs(roots)) {
      renumbered.put(
          input, Expressions.input(new Input.VariableValue(reductions.size()), input.getRange()));
      reductions.add(
          definitions
              .findReduction(input)
              .orElseThrow()
              .mapExpressions(
                  root -> Expressions.replace(root, x -> Optional.ofNullable(renumbered.get(x)))));
    }
    replacements.putAll(renumbered);
    List<Window> windows = reductions.stream().flatMap(x -> x.window().stream()).toList();
    List<Plan.Variable> variables =
        reductions.stream().map(x -> planVariable(x, windows, columns)).toList();
    List<Expression> selection =
        conditions.stream()
            .flatMap(
                x -> x.stream().map(columns::shareRecordValue).reduce(Expressions::or).stream())
            .toList();
    Optional<Plan.Index> plannedIndex = index.map(x -> planIndex(x, columns));
    Map<Expression, Expression> lowered = new HashMap<>();
    return new Dataflow(
        columns.getColumns(),
        selection,
        columns.getEpisodes(),
        plannedIndex,
        variables,
        tabulation.mapExpressions(root ->
            lowered.computeIfAbsent(
                root,
                _ -> Expressions.replace(root, x -> Optional.ofNullable(replacements.get(x))))));
  }

  /** Call it last: it takes the index values that all other parts of the plan requested. */
  private Plan.Index planIndex(IndexDefinition definition, SharedColumns columns) {
    return new Plan.Index(
        columns.shareRecordValue(definition.filter()),
        columns.shareRecordValue(definition.simplify(startDate)),
        definition.last(),
        definition.limit(),
        columns.getIndexValues());
  }

  /** Order keys and windows use the stored dates' low bits, which are cached across queries. */
  private Plan.Variable planVariable(
      Reduction reduction, List<Window> allWindows, SharedColumns columns) {
    Expression inWindow =
        reduction
            .window()
            .map(window -> planWindow(window, allWindows, columns))
            .orElse(Expressions.TRUE);
    boolean ordered =
        reduction.aggregate() == Plan.Aggregate.FIRST
            || reduction.aggregate() == Plan.Aggregate.LAST;
    return new Plan.Variable(
        reduction.aggregate(),
        Expressions.and(columns.shareRecordValue(reduction.filter()), inWindow),
        // A person with one record then needs no gate for the variable.
        reduction.excludeIndex()
            || reduction
                .window()
                .filter(window -> window.excludesAnchorRecord(startDate))
                .isPresent(),
        columns.shareRecordValue(reduction.value()),
        ordered
            ? columns.shareRecordValue(definitions.inferDates(reduction).narrow(startDate))
            : Expressions.FALSE,
        reduction.range(),
        reduction.spanCount());
  }

  /** The windows of one anchor share a modulus. If one needs all bits, they share those. */
  private Expression planWindow(Window window, List<Window> allWindows, SharedColumns columns) {
    Optional<WindowModulus> modulus =
        WindowModulus.find(
            DateBounds.infer(index.orElseThrow().filter(), window.anchor()),
            allWindows.stream().filter(x -> x.anchor().equals(window.anchor())).toList());
    return Expressions.and(
        window.contains(
            columns.shareRecordValue(startDate),
            columns.shareIndexValue(window.anchor()),
            modulus.map(WindowModulus::width)),
        columns.shareRecordValue(modulus.map(x -> x.testDate(startDate)).orElse(Expressions.TRUE)));
  }

  /** Reorders a conjunction so that its conditions on the index record become one bit. */
  private static Expression groupIndexConjuncts(Expression filter) {
    Set<Expression> dependent = findVariableDependents(List.of(filter));
    var conjuncts = new LinkedHashSet<>(List.of(filter));
    for (Expression node : Expression.listNodes(List.of(filter)).reversed()) {
      if (node.getOperator() == Operator.AND
          && dependent.contains(node)
          && conjuncts.remove(node)) {
        conjuncts.addAll(node.getOperands());
      }
    }
    Expression onIndex =
        Expressions.andAll(conjuncts.stream().filter(x -> !dependent.contains(x)).toList());
    return Expressions.andAll(
        Stream.concat(Stream.of(onIndex), conjuncts.stream().filter(dependent::contains)).toList());
  }

  /** Returns the largest subexpressions of the index record, or their inputs if those are less. */
  private static List<Expression> chooseIndexValues(List<Expression> roots) {
    Set<Expression> dependent = findVariableDependents(roots);
    List<Expression> computed =
        Stream.concat(
                roots.stream(),
                Expression.listNodes(roots).stream()
                    .filter(dependent::contains)
                    .flatMap(node -> node.getOperands().stream()))
            .filter(node -> !dependent.contains(node) && !node.isConstant())
            .distinct()
            .toList();
    // A date that the index narrows appears under its WRAP only, which replaces the input.
    List<Expression> nodes = Expression.listNodes(computed);
    var stored = new ArrayList<>(Expression.listInputs(computed));
    nodes.stream()
        .filter(node -> node.getOperator() == Operator.WRAP)
        .forEach(node -> stored.replaceAll(x -> x.equals(node.getOperand(0)) ? node : x));
    return sumWidths(computed) <= sumWidths(stored) ? computed : stored;
  }

  private static Set<Expression> findVariableDependents(List<Expression> roots) {
    Set<Expression> dependent = new HashSet<>();
    for (Expression node : Expression.listNodes(roots)) {
      if ((node.getOperator() == Operator.INPUT && node.getInput() instanceof Input.VariableValue)
          || node.getOperands().stream().anyMatch(dependent::contains)) {
        dependent.add(node);
      }
    }
    return dependent;
  }

  private static int sumWidths(List<Expression> expressions) {
    return expressions.stream().mapToInt(x -> x.getRange().getWidth()).sum();
  }
}
