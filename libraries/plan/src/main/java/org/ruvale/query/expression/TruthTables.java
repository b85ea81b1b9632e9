package org.ruvale.query.expression;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Enumerates the truth values that conditions can have together. A <i>term</i> is an expression
 * that is compared with constants, or an indivisible condition. Terms are taken as independent, and
 * only their values next to those constants are tried, so the size of their ranges does not matter.
 */
public final class TruthTables {
  /** The most assignments times expression nodes that one table evaluates. */
  private static final int MAX_EVALUATION_COUNT = 4_000;

  /** The most operations with a constant between a condition and its term. */
  private static final int MAX_TERM_DEPTH = 6;

  private final Map<Expression, Set<Expression>> termsByFact = new HashMap<>();
  private final List<Expression> facts;

  /** All tables assume {@code premise}. */
  public TruthTables(Expression premise) {
    facts = Expressions.splitOperands(Operator.AND, premise);
    facts.forEach(fact -> termsByFact.put(fact, listTermValues(listNodes(List.of(fact))).keySet()));
  }

  /**
   * Returns a superset of the possible rows, in which bit i is the value of condition i, or nothing
   * if that takes too many evaluations.
   */
  public Optional<Set<Integer>> listRows(List<Expression> conditions) {
    Set<Expression> ownTerms = listTermValues(listNodes(conditions)).keySet();
    List<Expression> premises =
        facts.stream()
            .filter(fact -> ownTerms.containsAll(termsByFact.getOrDefault(fact, Set.of())))
            .toList();
    List<Expression> nodes = listNodes(Iterables.concat(conditions, premises));
    SetMultimap<Expression, Long> termValues = listTermValues(nodes);
    List<Expression> terms = List.copyOf(termValues.keySet());
    List<List<Long>> domains = terms.stream().map(x -> List.copyOf(termValues.get(x))).toList();
    if (domains.stream().mapToDouble(List::size).reduce(nodes.size(), (a, b) -> a * b)
        > MAX_EVALUATION_COUNT) {
      return Optional.empty();
    }
    var rows = new HashSet<Integer>();
    for (List<Long> assignment : Lists.cartesianProduct(domains)) {
      var values = new HashMap<Expression, Long>();
      IntStream.range(0, terms.size()).forEach(i -> values.put(terms.get(i), assignment.get(i)));
      nodes.forEach(node -> values.put(node, evaluateNode(node, values)));
      if (premises.stream().allMatch(fact -> getValue(fact, values) == 1)) {
        rows.add(
            IntStream.range(0, conditions.size())
                .map(i -> (int) getValue(conditions.get(i), values) << i)
                .sum());
      }
    }
    return Optional.of(rows);
  }

  /**
   * Returns the connectives and their operands, operands first; too many for a table if cut off.
   */
  private static List<Expression> listNodes(Iterable<Expression> roots) {
    Traverser<Expression> traverser =
        Traverser.forGraph(node -> isConnective(node) ? node.getOperands() : List.of());
    return ImmutableList.copyOf(
        Iterables.limit(traverser.depthFirstPostOrder(roots), MAX_EVALUATION_COUNT + 1));
  }

  private static SetMultimap<Expression, Long> listTermValues(List<Expression> nodes) {
    SetMultimap<Expression, Long> termValues = LinkedHashMultimap.create();
    for (Expression node : nodes) {
      if (node.isConstant() || isConnective(node)) {
        continue;
      }
      Expression term = node;
      List<Long> breakpoints = List.of(0L);
      for (int depth = 0;
          depth < MAX_TERM_DEPTH && findVariableOperand(term).isPresent();
          depth++) {
        breakpoints = mapBreakpoints(term, breakpoints);
        term = findVariableOperand(term).orElseThrow();
      }
      if (findVariableOperand(term).isPresent()) {
        // Its breakpoints are unknown, so it gets more values than any table evaluates.
        LongStream.rangeClosed(0, MAX_EVALUATION_COUNT).forEach(x -> termValues.put(node, x));
        continue;
      }
      Interval range = term.getRange();
      for (long breakpoint : breakpoints) {
        for (long value = breakpoint - 1; value <= breakpoint + 1; value++) {
          termValues.put(term, Math.clamp(value, range.min(), range.max()));
        }
      }
    }
    return termValues;
  }

  private static boolean isConnective(Expression node) {
    return switch (node.getOperator()) {
      case NOT, AND, OR, SELECT -> true;
      default -> false;
    };
  }

  /** Returns the operand of a comparison, shift or clamp whose other operand is a constant. */
  private static Optional<Expression> findVariableOperand(Expression node) {
    List<Expression> operands = node.getOperands().stream().filter(x -> !x.isConstant()).toList();
    return switch (node.getOperator()) {
      case LESS, EQUAL, STEP, ADD, SUBTRACT, MIN, MAX ->
          operands.size() == 1 ? Optional.of(operands.getFirst()) : Optional.empty();
      default -> Optional.empty();
    };
  }

  /**
   * Returns the values of the variable operand next to which a condition can change, given those of
   * {@code node}.
   */
  private static List<Long> mapBreakpoints(Expression node, List<Long> breakpoints) {
    if (node.getOperator() == Operator.STEP) {
      return IntStream.range(0, node.getParameters().size() / 2)
          .mapToObj(index -> node.getParameters().get(2 * index + 1))
          .toList();
    }
    boolean startsWithConstant = node.getOperand(0).isConstant();
    long constant = node.getOperand(startsWithConstant ? 0 : 1).getRange().min();
    return switch (node.getOperator()) {
      case ADD -> breakpoints.stream().map(x -> x - constant).toList();
      case SUBTRACT ->
          breakpoints.stream().map(x -> startsWithConstant ? constant - x : x + constant).toList();
      case MIN, MAX -> breakpoints;
      default -> List.of(constant);
    };
  }

  private static long evaluateNode(Expression node, Map<Expression, Long> values) {
    if (node.isConstant() || values.containsKey(node)) {
      return getValue(node, values);
    }
    long[] operands = node.getOperands().stream().mapToLong(x -> evaluateNode(x, values)).toArray();
    return ExpressionInterpreter.applyOperator(node, operands);
  }

  private static long getValue(Expression node, Map<Expression, Long> values) {
    return values.getOrDefault(node, node.getRange().min());
  }
}
