package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.divide;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.remainder;
import static org.ruvale.query.expression.Expressions.step;
import static org.ruvale.query.fit.FixedPoint.addAll;
import static org.ruvale.query.fit.FixedPoint.tabulateFunction;
import static org.ruvale.query.fit.Matrices.square;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.ModelFit;

/**
 * Bounds the norm of a unit's whitened row from above, at all times of follow-up.
 *
 * <p>The row is a public part that depends on the time, plus a part p that depends on the
 * covariates. The circuit adds p up from rounded look-up tables, and squares it. The bound adds the
 * tables' largest rounding errors and the largest public part, by the triangle inequality.
 */
final class NormBound {
  /** The steps of a logarithmic index for each factor of e. */
  static final int LOG_STEP_COUNT = 16;

  /** The index of a unit whose norm has no bound. Its weight is 0. */
  static final long UNBOUNDED_INDEX = 3 * LOG_STEP_COUNT;

  /** It limits a unit's expected events to e^4. */
  private static final long MIN_INDEX = -4 * LOG_STEP_COUNT;

  /** A table costs a gate for each entry, and its sum about ten for each coordinate. */
  private static final int MAX_TABLE_SIZE = 32;

  /** The tables' rounding errors add about this share of the score's bound to a norm. */
  private static final double ROUNDING_SHARE = 0.03;

  /** The information's index is for this mixture of the longest and the most central row. */
  private static final double REFERENCE_SHARE = 0.35;

  /** Keeps the sum of the squares within 60 bits. */
  private static final double MAX_COORDINATE = 1 << 24;

  /** An edge with this many significant bits needs as many gates, and adds 1.6% to a norm. */
  private static final int EDGE_BIT_COUNT = 5;

  /** {@code addends[i]} is added to p where {@code index} is i. */
  private record Table(Expression index, List<RealVector> addends) {}

  /** The squared norm {@code knotSquares + (|p| + radius)^2}. */
  private record Envelope(double knotSquares, double radius) {
    /** Returns the supremum over p of its ratio to {@code other}: a 2 by 2 matrix's eigenvalue. */
    double boundRatio(Envelope other) {
      double shift = Math.max(0, radius - other.radius);
      double corner = (knotSquares + square(shift)) / other.knotSquares;
      return (1 + corner) / 2
          + Math.sqrt(square((1 - corner) / 2) + square(shift) / other.knotSquares);
    }
  }

  /**
   * Logarithmic bounds that depend on the covariates alone, unless they are {@link
   * #UNBOUNDED_INDEX}. C is the bound of the score.
   *
   * @param score {@code C exp(score / LOG_STEP_COUNT)} bounds the norms of the whitened rows at and
   *     before any exit, and that of their difference
   * @param information {@code C^2 exp((2 information + cellOffsets[c]) / LOG_STEP_COUNT)} bounds
   *     the Frobenius norm of cell c's whitened mean row's outer product plus its covariance
   */
  record Indexes(Expression score, Expression information, List<Long> cellOffsets) {}

  private final Whitening whitening;
  private final int knotCount;
  private final int covariateCount;
  private final List<Table> tables = new ArrayList<>();

  /** Bounds the rows at and before an exit. */
  private Envelope scoreEnvelope = new Envelope(0, 0);

  /** For each cell, bounds the mean row's outer product plus its covariance. */
  private final List<Envelope> informationEnvelopes = new ArrayList<>();

  /** The largest distance between the rows at and before an exit. */
  private double maxDifference;

  /** The largest distance of p from its rounded value. */
  private double roundingError;

  private NormBound(Whitening whitening, int knotCount) {
    this.whitening = whitening;
    this.knotCount = knotCount;
    covariateCount = whitening.entries().length - knotCount;
  }

  static Indexes buildIndexes(
      ModelFit.Design design, Whitening whitening, TimeRows timeRows, double scoreBound) {
    var bound = new NormBound(whitening, timeRows.atExit()[0].length);
    bound.addTables(design, bound.boundTimeRows(timeRows));
    return bound.buildIndexes(scoreBound * whitening.one());
  }

  /** Returns the centre of the time rows in the covariates' coordinates, which is added to p. */
  private RealVector boundTimeRows(TimeRows rows) {
    RealMatrix knotMap = MatrixUtils.createRealMatrix(knotCount + covariateCount, knotCount);
    for (int knot = 0; knot < knotCount; knot++) {
      long[] unit = new long[knotCount];
      unit[knot] = 1;
      knotMap.setColumn(knot, whitening.mapKnots(unit));
    }
    List<RealVector> atExit = mapRows(rows.atExit());
    List<RealVector> beforeExit = mapRows(rows.beforeExit());
    List<RealVector> means = mapRows(rows.means());
    RealVector centre = new ArrayRealVector(covariateCount);
    for (int index = 0; index < covariateCount; index++) {
      int coordinate = knotCount + index;
      var values = atExit.stream().mapToDouble(x -> x.getEntry(coordinate)).summaryStatistics();
      centre.setEntry(index, (values.getMin() + values.getMax()) / 2);
    }
    ToDoubleFunction<RealVector> getRadius =
        row -> centre.getDistance(row.getSubVector(knotCount, covariateCount));
    for (int cell = 0; cell < atExit.size(); cell++) {
      maxDifference = Math.max(maxDifference, atExit.get(cell).getDistance(beforeExit.get(cell)));
      for (RealVector row : List.of(atExit.get(cell), beforeExit.get(cell))) {
        scoreEnvelope =
            new Envelope(
                Math.max(scoreEnvelope.knotSquares, sumKnotSquares(row)),
                Math.max(scoreEnvelope.radius, getRadius.applyAsDouble(row)));
      }
      RealMatrix covariance =
          MatrixUtils.createRealMatrix(
              Arrays.stream(rows.covariances()[cell])
                  .map(row -> Arrays.stream(row).asDoubleStream().toArray())
                  .toArray(double[][]::new));
      double spread = knotMap.multiply(covariance).multiplyTransposed(knotMap).getFrobeniusNorm();
      informationEnvelopes.add(
          new Envelope(
              sumKnotSquares(means.get(cell)) + spread, getRadius.applyAsDouble(means.get(cell))));
    }
    return centre;
  }

  private List<RealVector> mapRows(long[][] rows) {
    return Arrays.stream(rows)
        .<RealVector>map(x -> new ArrayRealVector(whitening.mapKnots(x)))
        .toList();
  }

  private double sumKnotSquares(RealVector row) {
    return square(row.getSubVector(0, knotCount).getNorm());
  }

  private void addTables(ModelFit.Design design, RealVector centre) {
    tables.add(new Table(FALSE, List.of(centre)));
    int column = knotCount;
    for (ModelFit.Term term : design.terms()) {
      int first = column;
      if (!term.isNumber()) {
        addTable(
            term.steps(),
            level ->
                level == 0 ? new ArrayRealVector(covariateCount) : getColumn(first + level - 1));
      } else if (term.range() < MAX_TABLE_SIZE) {
        addTable(term.steps(), getColumn(first)::mapMultiply);
      } else {
        addTable(remainder(term.steps(), MAX_TABLE_SIZE), getColumn(first)::mapMultiply);
        addTable(
            divide(term.steps(), MAX_TABLE_SIZE),
            getColumn(first).mapMultiply(MAX_TABLE_SIZE)::mapMultiply);
      }
      column += term.getCoefficientCount();
    }
  }

  /** Merges the table into the last one if their product is small. */
  private void addTable(Expression index, LongFunction<RealVector> getAddend) {
    List<RealVector> addends =
        LongStream.rangeClosed(0, index.getRange().max()).mapToObj(getAddend).toList();
    List<RealVector> last = tables.getLast().addends;
    int stride = IntMath.ceilingPowerOfTwo(last.size());
    if (stride > 1 && stride * addends.size() > MAX_TABLE_SIZE) {
      tables.add(new Table(index, addends));
      return;
    }
    tables.add(
        new Table(
            add(multiply(index, constant(stride)), tables.removeLast().index),
            IntStream.range(0, stride * addends.size())
                .mapToObj(i ->
                    addends.get(i / stride).add(last.get(Math.min(i % stride, last.size() - 1))))
                .toList()));
  }

  private RealVector getColumn(long column) {
    RealVector values = new ArrayRealVector(covariateCount);
    for (int row = (int) column; row < knotCount + covariateCount; row++) {
      values.setEntry(row - knotCount, (double) whitening.entries()[row][(int) column]);
    }
    return values;
  }

  private Indexes buildIndexes(double integerBound) {
    double magnitude =
        tables.stream()
            .mapToDouble(
                x -> x.addends.stream().mapToDouble(RealVector::getLInfNorm).max().orElse(0))
            .sum();
    // A rounding error has a root mean square of 0.29.
    double unit =
        Math.max(
            magnitude / MAX_COORDINATE,
            ROUNDING_SHARE * integerBound / (0.29 * tables.size() * Math.sqrt(covariateCount)));
    Expression squares = buildSquares(unit);
    // A long follow-up has the most hazard, and its mean row is near the centre.
    Envelope last = informationEnvelopes.getLast();
    var reference =
        new Envelope(
            last.knotSquares
                + REFERENCE_SHARE * Math.max(0, scoreEnvelope.knotSquares - last.knotSquares),
            last.radius);
    return new Indexes(
        buildIndex(squares, unit, integerBound, scoreEnvelope, maxDifference),
        buildIndex(squares, unit, integerBound, reference, 0),
        informationEnvelopes.stream().map(x -> computeLogIndex(x.boundRatio(reference))).toList());
  }

  static long computeLogIndex(double value) {
    return (long) Math.ceil(LOG_STEP_COUNT * StrictMath.log(value));
  }

  private Expression buildIndex(
      Expression squares, double unit, double integerBound, Envelope envelope, double minNorm) {
    var edges = new ArrayList<Long>();
    var indexes = new ArrayList<Long>();
    for (long index = MIN_INDEX; index < UNBOUNDED_INDEX; index++) {
      double norm = integerBound * StrictMath.exp((double) index / LOG_STEP_COUNT);
      double length =
          Math.sqrt(Math.max(0, square(norm) - envelope.knotSquares))
              - envelope.radius
              - roundingError;
      if (length > 0 && norm >= minNorm) {
        // The squares are below this edge, so they are at most (length / unit)^2.
        long edge = 1 + (long) square(length / unit);
        edges.add(edge & -Math.max(1, Long.highestOneBit(edge) >> (EDGE_BIT_COUNT - 1)));
        indexes.add(index);
      }
    }
    indexes.add(UNBOUNDED_INDEX);
    return step(squares, edges, indexes);
  }

  /**
   * Returns the squared norm of p in multiples of {@code unit}, and adds its rounding error to
   * {@link #roundingError}. A coordinate is {@code v + m} for its minimum m. Its square is {@code
   * v^2 + 2 m v + m^2}, of which the first term needs no sign, and the others are sums of tables.
   */
  private Expression buildSquares(double unit) {
    long[][][] values = new long[tables.size()][covariateCount][];
    long[] minima = new long[covariateCount];
    for (int table = 0; table < values.length; table++) {
      List<RealVector> addends = tables.get(table).addends;
      roundingError +=
          addends.stream()
              .mapToDouble(x -> x.getDistance(x.map(value -> unit * Math.round(value / unit))))
              .max()
              .orElseThrow();
      for (int index = 0; index < covariateCount; index++) {
        int coordinate = index;
        long[] rounded =
            addends.stream().mapToLong(x -> Math.round(x.getEntry(coordinate) / unit)).toArray();
        long minimum = Longs.min(rounded);
        minima[index] += minimum;
        values[table][index] = Arrays.stream(rounded).map(value -> value - minimum).toArray();
      }
    }
    var addends = new ArrayList<Expression>();
    for (int table = 0; table < values.length; table++) {
      long[][] coordinates = values[table];
      addends.add(
          tabulateFunction(
              tables.get(table).index,
              entry ->
                  IntStream.range(0, covariateCount)
                      .mapToLong(i -> 2 * minima[i] * coordinates[i][(int) entry])
                      .sum()));
    }
    for (int index = 0; index < covariateCount; index++) {
      var parts = new ArrayList<Expression>();
      for (int table = 0; table < values.length; table++) {
        long[] entries = values[table][index];
        parts.add(tabulateFunction(tables.get(table).index, entry -> entries[(int) entry]));
      }
      Expression value = addAll(parts);
      addends.add(multiply(value, value));
    }
    return add(addAll(addends), constant(Arrays.stream(minima).map(x -> x * x).sum()));
  }
}
