package org.ruvale.query.fit;

/**
 * The largest whitened norms of one unit's addends. The noise is proportional to them.
 *
 * @param score bounds the L2 norm of its score
 * @param information bounds the Frobenius norm of its information
 */
record Bounds(double score, double information) {
  /** Returns the bounds for rows that are {@code factor} times as long. */
  Bounds scaleRows(double factor) {
    return new Bounds(factor * score, factor * factor * information);
  }

  Bounds raiseTo(Bounds other) {
    return new Bounds(Math.max(score, other.score), Math.max(information, other.information));
  }

  Bounds lowerTo(Bounds other) {
    return new Bounds(Math.min(score, other.score), Math.min(information, other.information));
  }
}
