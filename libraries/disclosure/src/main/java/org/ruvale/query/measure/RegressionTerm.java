package org.ruvale.query.measure;

import java.util.List;
import org.ruvale.query.plan.Tabulation.Factor;

/**
 * A covariate or an outcome. A Boolean is a number of range 1.
 *
 * @param levels the labels of a categorical term, whose value is the level's index; else empty
 * @param excesses the bounds that a number can exceed
 */
public record RegressionTerm(
    String name, BoundedValue value, List<String> levels, List<Excess> excesses) {
  public RegressionTerm(String name, BoundedValue value, List<String> levels) {
    this(name, value, levels, List.of());
  }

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

  public Factor toFactor() {
    return new Factor(value.steps(), Math.toIntExact(value.range() + 1));
  }

  /** Returns the names of the term's coefficients. The first level is the reference. */
  public List<String> listCoefficientNames() {
    return levels.isEmpty()
        ? List.of(name)
        : levels.stream().skip(1).map(level -> name + "=" + level).toList();
  }
}
