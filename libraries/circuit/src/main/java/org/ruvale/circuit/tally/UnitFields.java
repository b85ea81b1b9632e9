package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * The planes that the record circuits pass to the tally for each unit: whether it counts, the
 * values of the tabulation's distinct expressions, and, for each histogram that counts persons,
 * whether it is its person's first unit in its group and cell.
 */
public final class UnitFields {
  /** One unit, with one value for each of {@link #listExpressions}: zero unless it counts. */
  public record Unit(Bit isCounted, List<BitVector> values) {}

  private final Tabulation tabulation;
  private final List<Expression> expressions;
  private final List<Histogram> personHistograms = new ArrayList<>();

  public UnitFields(Tabulation tabulation) {
    Set<Expression> distinct = new LinkedHashSet<>();
    tabulation.groups().forEach(factor -> distinct.add(factor.level()));
    for (Tabulation.Tally tally : tabulation.tallies()) {
      switch (tally) {
        case ProductSum sum -> distinct.addAll(List.of(sum.left(), sum.right()));
        case Histogram histogram -> {
          histogram.factors().forEach(factor -> distinct.add(factor.level()));
          if (histogram.countsPersons()) {
            personHistograms.add(histogram);
          }
        }
      }
    }
    distinct.addAll(tabulation.listFitColumns());
    this.tabulation = tabulation;
    this.expressions = List.copyOf(distinct);
  }

  public List<Expression> listExpressions() {
    return expressions;
  }

  public int getPlaneCount() {
    return getFirstPlane(expressions.size()) + personHistograms.size();
  }

  /** Returns the planes of each of one person's units in turn. */
  public List<Bit> flattenUnits(List<Unit> units) {
    List<Bit> planes = new ArrayList<>();
    for (int position = 0; position < units.size(); position++) {
      Unit unit = units.get(position);
      planes.add(unit.isCounted());
      for (int field = 0; field < expressions.size(); field++) {
        int width = expressions.get(field).getRange().getWidth();
        planes.addAll(unit.values().get(field).resize(width).bits());
      }
      for (Histogram histogram : personHistograms) {
        List<Bit> repeats =
            units.subList(0, position).stream()
                .map(earlier -> earlier.isCounted().and(isSameCell(earlier, unit, histogram)))
                .toList();
        planes.add(unit.isCounted().and(Bit.orAll(repeats).not()));
      }
    }
    return planes;
  }

  /** Returns the planes of {@code expression} minus the minimum of its range. */
  BitVector getValue(List<Bit> planes, Expression expression) {
    int field = expressions.indexOf(expression);
    return new BitVector(planes.subList(getFirstPlane(field), getFirstPlane(field + 1)));
  }

  /** Returns the plane of the units that {@code tally} counts. */
  Bit getMask(List<Bit> planes, Tabulation.Tally tally) {
    int position = tally instanceof Histogram histogram ? personHistograms.indexOf(histogram) : -1;
    return planes.get(position < 0 ? 0 : getFirstPlane(expressions.size()) + position);
  }

  private int getFirstPlane(int field) {
    return 1 + expressions.stream().limit(field).mapToInt(e -> e.getRange().getWidth()).sum();
  }

  private Bit isSameCell(Unit left, Unit right, Histogram histogram) {
    List<Bit> equalities = new ArrayList<>();
    for (List<Factor> factors : List.of(tabulation.groups(), histogram.factors())) {
      for (Factor factor : factors) {
        int field = expressions.indexOf(factor.level());
        equalities.add(left.values().get(field).equalTo(right.values().get(field)));
      }
    }
    return Bit.andAll(equalities);
  }
}
