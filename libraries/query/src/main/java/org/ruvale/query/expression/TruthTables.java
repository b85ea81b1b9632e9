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
 * Enumerates the truth values that conditions can have together. A <i>term</i> is an expression that
 * is compared with constants, or an indivisible condition. Terms are taken as independent, and only
 * their values next to those constants are tried, so the size of their ranges does not matter.
 */
public final class TruthTables {
  /** The most assignments times expression nodes that one table evaluates. */
  private static final int MAX_EVALUATION_COUNT = 4_000;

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

  /** Returns the connectives and their operands, operands first; too many for a table if cut off. */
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
      Expression term = getTerm(node);
      Interval range = term.getRange();
      listConstants(node)
          .flatMap(constant -> LongStream.rangeClosed(constant - 1, constant + 1))
          .forEach(value -> termValues.put(term, Math.clamp(value, range.min(), range.max())));
    }
    return termValues;
  }

  private static boolean isConnective(Expression node) {
    return switch (node.getOperator()) {
      case NOT, AND, OR, SELECT -> true;
      default -> false;
    };
  }

  /** Returns the non-constant operand of a comparison with a constant, or else {@code node}. */
  private static Expression getTerm(Expression node) {
    List<Expression> operands = node.getOperands().stream().filter(x -> !x.isConstant()).toList();
    return switch (node.getOperator()) {
      case LESS, EQUAL, STEP -> operands.size() == 1 ? operands.getFirst() : node;
      default -> node;
    };
  }

  private static LongStream listConstants(Expression node) {
    if (getTerm(node).equals(node)) {
      return LongStream.of(0);
    }
    return LongStream.concat(
        node.getOperands().stream().filter(Expression::isConstant).mapToLong(x -> x.getRange().min()),
        IntStream.range(0, node.getParameters().size() / 2)
            .mapToLong(index -> node.getParameters().get(2 * index + 1)));
  }

  private static long evaluateNode(Expression node, Map<Expression, Long> values) {
    if (node.isConstant() || values.containsKey(node)) {
      return getValue(node, values);
    }
    long[] operands = node.getOperands().stream().mapToLong(x -> getValue(x, values)).toArray();
    return ExpressionInterpreter.applyOperator(node, operands);
  }

  private static long getValue(Expression node, Map<Expression, Long> values) {
    return values.getOrDefault(node, node.getRange().min());
  }
}
