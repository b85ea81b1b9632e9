package org.ruvale.circuit.tally;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation;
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

  /**
   * Returns the fields of each of {@link Tabulation#listParts}; a unit has their planes in order.
   */
  public static List<UnitFields> listParts(Tabulation tabulation) {
    return tabulation.listParts().stream().map(UnitFields::new).toList();
  }

  public Tabulation getTabulation() {
    return tabulation;
  }

  public List<Expression> listExpressions() {
    return expressions;
  }

  public int getPlaneCount() {
    return getFirstPlane(expressions.size()) + personHistograms.size();
  }

  /** Returns a unit's planes, as if it were its person's only one. */
  public List<Bit> flattenUnit(Unit unit) {
    List<Bit> planes = new ArrayList<>(List.of(unit.isCounted()));
    for (int field = 0; field < expressions.size(); field++) {
      int width = expressions.get(field).getRange().getWidth();
      planes.addAll(unit.values().get(field).resize(width).bits());
    }
    personHistograms.forEach(_ -> planes.add(unit.isCounted()));
    return planes;
  }

  /**
   * Returns the correct last planes of {@link #flattenUnit}, one for each histogram that counts
   * persons. Each of {@code planes} has one row for each of a person's {@code unitCount} units.
   */
  public List<Bit> markFirstUnits(List<Bit> planes, int unitCount) {
    Bit isCounted = planes.getFirst();
    List<Bit> flags = new ArrayList<>();
    for (Histogram histogram : personHistograms) {
      List<Bit> cell =
          Stream.concat(tabulation.groups().stream(), histogram.factors().stream())
              .flatMap(factor -> getValue(planes, factor.level()).bits().stream())
              .toList();
      flags.add(Repeats.removeRepeats(isCounted, new BitVector(cell), unitCount));
    }
    return flags;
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
}
