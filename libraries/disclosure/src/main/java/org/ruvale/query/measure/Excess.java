package org.ruvale.query.measure;

import org.ruvale.query.expression.Expression;

/**
 * What clamping removes from a value at one bound.
 *
 * @param sign 1 for {@code max}, and -1 for {@code min}
 * @param isPositive whether the unit's value is outside the bound
 * @param steps the excess, rounded down to a multiple of {@code stepSize}, and capped at {@code
 *     stepCount}
 * @param stepSize in the value's own unit
 */
public record Excess(
    int sign, Expression isPositive, Expression steps, long stepCount, double stepSize) {}
