package org.ruvale.query.plan;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * Sums over the units that pass {@code filter}, for each group. All expressions are over {@code
 * IndexValue} and {@code VariableValue} inputs. Groups and cells are numbered in row-major order:
 * the first factor is the most significant, and no factors give one group or cell.
 *
 * @param periods if not empty, the tabulation of each level of the first group factor, without that
 *     factor and without fits. The other components then give only the layout of the totals.
 */
public record Tabulation(
    Expression filter,
    List<Factor> groups,
    List<Tally> tallies,
    List<ModelFit> fits,
    List<Tabulation> periods) {
  public Tabulation(
      Expression filter, List<Factor> groups, List<Tally> tallies, List<ModelFit> fits) {
    this(filter, groups, tallies, fits, List.of());
  }

  public Tabulation(Expression filter, List<Factor> groups, List<Tally> tallies) {
    this(filter, groups, tallies, List.of());
  }

  /** Returns the distinct expressions that the fits read of a unit, without constants. */
  public List<Expression> listFitColumns() {
    return new Tabulation(Expressions.TRUE, groups, List.of(), fits)
        .listExpressions().stream().filter(x -> !x.isConstant()).toList();
  }

  /** Returns the tabulations whose totals, concatenated, are those of this one. */
  public List<Tabulation> listParts() {
    return periods.isEmpty() ? List.of(this) : periods;
  }

  /** Returns the fits whose steps sum over the units. */
  public List<ModelFit> listUnitFits() {
    return fits.stream().filter(fit -> !fit.usesTable()).toList();
  }

  public int getGroupCount() {
    return countCells(groups);
  }

  /** Returns the number of totals of one group: all tallies' cells, concatenated in order. */
  public int getTotalCount() {
    return tallies.stream().mapToInt(Tally::getCellCount).sum();
  }

  /** Returns this tabulation with {@code mapping}'s result for its filter and each period's. */
  public Tabulation mapFilters(UnaryOperator<Expression> mapping) {
    return new Tabulation(
        mapping.apply(filter),
        groups,
        tallies,
        fits,
        periods.stream().map(x -> x.mapFilters(mapping)).toList());
  }

  /** Returns the distinct expressions of the filter, the groups, the tallies and the fits. */
  public List<Expression> listExpressions() {
    var expressions = new LinkedHashSet<Expression>();
    mapExpressions(expression -> {
      expressions.add(expression);
      return expression;
    });
    return List.copyOf(expressions);
  }

  public Tabulation mapExpressions(UnaryOperator<Expression> mapping) {
    UnaryOperator<List<Factor>> mapFactors =
        factors ->
            factors.stream().map(x -> new Factor(mapping.apply(x.level), x.levelCount)).toList();
    UnaryOperator<Tally> mapTally =
        tally ->
            switch (tally) {
              case Histogram x -> new Histogram(mapFactors.apply(x.factors), x.countsPersons);
              case ProductSum x -> new ProductSum(mapping.apply(x.left), mapping.apply(x.right));
            };
    return new Tabulation(
        mapping.apply(filter),
        mapFactors.apply(groups),
        tallies.stream().map(mapTally).toList(),
        fits.stream().map(x -> x.mapExpressions(mapping)).toList(),
        periods.stream().map(x -> x.mapExpressions(mapping)).toList());
  }

  public static int countCells(List<Factor> factors) {
    int cellCount = 1;
    for (Factor factor : factors) {
      cellCount = Math.multiplyExact(cellCount, factor.levelCount);
    }
    return cellCount;
  }

  /** Returns the levels of each cell, in row-major order. */
  public static List<long[]> listCells(List<Factor> factors) {
    return Lists.cartesianProduct(
            factors.stream().map(x -> LongStream.range(0, x.levelCount).boxed().toList()).toList())
        .stream()
        .map(Longs::toArray)
        .toList();
  }

  /** A level from 0 to {@code levelCount - 1}; the expression's range lies inside these bounds. */
  public record Factor(Expression level, int levelCount) {}

  /** A vector of totals for each group. */
  public sealed interface Tally {
    int getCellCount();
  }

  /**
   * Counts the units in each cell.
   *
   * @param countsPersons count each person once in each (group, cell) that has any of their units;
   *     set only when the index limit exceeds 1
   */
  public record Histogram(List<Factor> factors, boolean countsPersons) implements Tally {
    @Override
    public int getCellCount() {
      return countCells(factors);
    }
  }

  /** Sums {@code left * right} modulo 2^64. Both are non-negative; a plain sum has right = 1. */
  public record ProductSum(Expression left, Expression right) implements Tally {
    @Override
    public int getCellCount() {
      return 1;
    }
  }
}
