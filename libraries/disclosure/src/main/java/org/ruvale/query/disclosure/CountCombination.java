package org.ruvale.query.disclosure;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;

/**
 * The sum of the sizes of three or more {@link CountedSet}s or their complements, minus {@code
 * groupFactor} times the group's size. Each sum of counts with coefficients 1 and -1 has this form.
 * Its <i>support</i> is the set of units that add a value other than 0 to it.
 *
 * @param sets each set's {@link CountedSet#members}, in the order of the measures
 * @param complementMask bit i is set if the addend is the complement of set i
 * @param groupFactor from 1 to one less than the number of sets
 */
public record CountCombination(List<Expression> sets, int complementMask, int groupFactor) {
  public boolean usesComplement(int index) {
    return (complementMask >> index & 1) == 1;
  }

  /** Returns the largest magnitude of what one unit adds. */
  public int getMaxAddend() {
    return Math.max(groupFactor, sets.size() - groupFactor);
  }

  /** Returns whether a unit is in the support; bit i of {@code row} is its membership in set i. */
  boolean isInSupport(int row) {
    return Integer.bitCount(row ^ complementMask) != groupFactor;
  }

  /** Returns the size of the support, from the sizes of the sets' intersections. */
  LinearForm countSupport() {
    long[] coefficients =
        IntStream.range(0, 1 << sets.size()).mapToLong(row -> isInSupport(row) ? 1 : 0).toArray();
    // The Moebius transform gives the coefficient of each product of memberships.
    for (int bit = 1; bit < coefficients.length; bit *= 2) {
      for (int row = bit; row < coefficients.length; row = (row + 1) | bit) {
        coefficients[row] -= coefficients[row ^ bit];
      }
    }
    var totals = new LinkedHashMap<LinearForm.Total, Long>();
    for (int row = 0; row < coefficients.length; row++) {
      long factor = coefficients[row];
      if (factor != 0) {
        countIntersection(row)
            .coefficients()
            .forEach((total, value) -> totals.merge(total, factor * value, Math::addExact));
      }
    }
    return new LinearForm(totals);
  }

  /** Two halves of equal length keep the number of distinct product columns small. */
  private LinearForm countIntersection(int row) {
    List<Expression> factors =
        IntStream.range(0, sets.size())
            .filter(index -> (row >> index & 1) == 1)
            .mapToObj(sets::get)
            .toList();
    int middle = factors.size() / 2;
    return LinearForm.sumProducts(
        Expressions.andAll(factors.subList(middle, factors.size())),
        Expressions.andAll(factors.subList(0, middle)));
  }
}
