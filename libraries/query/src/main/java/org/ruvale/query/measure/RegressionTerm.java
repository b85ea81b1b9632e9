package org.ruvale.query.measure;

import java.util.List;
import java.util.stream.LongStream;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * A covariate or an outcome. A Boolean is a number of range 1.
 *
 * @param levels the labels of a categorical term, whose value is the level's index; else empty
 */
public record RegressionTerm(String name, BoundedValue value, List<String> levels) {
  private static final int MAX_GRID_INTERVALS = 15;

  /** Whether the term needs several indicator columns; two levels need one, like a Boolean. */
  public boolean isMultilevel() {
    return levels.size() > 2;
  }

  public boolean isDiscrete() {
    return isMultilevel() || value.range() == 1;
  }

  /** Whether the term has one coefficient for a number, rather than indicators of 0 and 1. */
  public boolean isNumber() {
    return levels.isEmpty() && (value.range() > 1 || value.offset() != 0 || value.scale() != 0);
  }

  /** Returns the steps between two levels of {@link #toFactor}; odd, so rounding has no ties. */
  public long getGridSpacing() {
    return isDiscrete() ? 1 : Math.ceilDiv(value.range(), MAX_GRID_INTERVALS) | 1;
  }

  /** Returns the levels of a discrete term, or a number rounded to a grid that starts at min. */
  public Factor toFactor() {
    long spacing = getGridSpacing();
    int levelCount = Math.toIntExact((value.range() + spacing / 2) / spacing + 1);
    if (spacing == 1) {
      return new Factor(value.steps(), levelCount);
    }
    List<Long> levels = LongStream.range(0, levelCount).boxed().toList();
    List<Long> edges = levels.stream().skip(1).map(x -> x * spacing - spacing / 2).toList();
    return new Factor(Expressions.step(value.steps(), edges, levels), levelCount);
  }

  /** Returns the names of the term's coefficients. The first level is the reference. */
  public List<String> listCoefficientNames() {
    return levels.isEmpty()
        ? List.of(name)
        : levels.stream().skip(1).map(level -> name + "=" + level).toList();
  }
}
