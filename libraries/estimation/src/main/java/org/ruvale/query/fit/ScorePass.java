package org.ruvale.query.fit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.equal;
import static org.ruvale.query.expression.Expressions.multiply;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.fit.Matrices.square;
import static org.ruvale.query.fit.PassRunner.computeDeviation;
import static org.ruvale.query.fit.UnitModel.MALLOWS_ONE;
import static org.ruvale.query.fit.UnitModel.SQUARE_ONE;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.PassRunner.Measurement;
import org.ruvale.query.fit.PassRunner.Request;
import org.ruvale.query.plan.FitPass.Shape;
import org.ruvale.query.plan.ModelFit;

/**
 * One pass's noisy sums at public coefficients, in the coordinates of {@code whitening}.
 *
 * @param informationDeviation the noise of an entry outside the diagonal, like {@code
 *     sandwichDeviation}
 * @param removal the events that the weights and stops remove; in a logistic model, their residuals
 * @param removedResidual in the last pass, the sum of all removed residuals. Its mean is zero at
 *     the optimum if the model is right.
 * @param sandwich the sum of the scores' outer products, or else {@code information}
 */
record ScorePass(
    Whitening whitening,
    RealVector score,
    double scoreDeviation,
    RealMatrix information,
    double informationDeviation,
    NoisySum removal,
    NoisySum removedResidual,
    RealMatrix sandwich,
    double sandwichDeviation) {

  /** The removed residuals need less noise than the removed events. */
  private static final int RESIDUAL_FACTOR = 3;

  record NoisySum(double value, double deviation) {}

  /** Shares of rho. Only a Poisson model's last pass has a positive {@code sandwich}. */
  record Shares(double score, double information, double removal, double sandwich) {}

  /**
   * What a fit's passes have in common.
   *
   * @param typicalHazard the cumulative hazard that gives the cohort's share of events
   */
  record Model(
      ModelFit fit,
      List<Column> columns,
      Baseline baseline,
      double typicalHazard,
      PassRunner runner) {
    /** The standard deviations of weak priors: on a level, and on a number's whole range. */
    private static final double LEVEL_DEVIATION = 3;

    private static final double NUMBER_DEVIATION = 300;

    /** Returns a prior's precision; no level or knot has more than {@code maxDeviation}. */
    RealMatrix createPrior(double maxDeviation) {
      int knotCount = baseline.getKnotCount();
      RealMatrix prior = Matrices.createIdentity(knotCount + columns.size(), 0);
      for (int knot = 1; knot < knotCount; knot++) {
        double precision = 1 / square(Math.min(maxDeviation, baseline.getPriorDeviation(knot)));
        prior.addToEntry(knot - 1, knot - 1, precision);
        prior.addToEntry(knot, knot, precision);
        prior.setEntry(knot - 1, knot, -precision);
        prior.setEntry(knot, knot - 1, -precision);
      }
      for (int index = 0; index < columns.size(); index++) {
        double deviation =
            columns.get(index).isNumber()
                ? NUMBER_DEVIATION
                : Math.min(maxDeviation, LEVEL_DEVIATION);
        prior.setEntry(knotCount + index, knotCount + index, 1 / square(deviation));
      }
      return prior;
    }

    /** Returns the integer that represents 1 in each column: the knots, then the covariates. */
    long[] listRanges() {
      return LongStream.concat(
              LongStream.generate(baseline::getBasisOne).limit(baseline.getKnotCount()),
              columns.stream().mapToLong(Column::range))
          .toArray();
    }
  }

  /** {@code metric} is the information that the whitening maps to the identity. */
  static ScorePass measurePass(
      Model model,
      RealVector coefficients,
      RealMatrix metric,
      Bounds bounds,
      Precision precision,
      Shares shares,
      boolean isLast) {
    ModelFit.Design design = model.fit.design();
    int knotCount = model.baseline.getKnotCount();
    double[] knots = coefficients.getSubVector(0, knotCount).toArray();
    double[] slopes = coefficients.getSubVector(knotCount, model.columns.size()).toArray();
    double squaredBound = square(bounds.score());
    double matrixDeviation =
        Math.max(
            bounds.information() * computeDeviation(model.fit, shares.information),
            shares.sandwich > 0 ? squaredBound * computeDeviation(model.fit, shares.sandwich) : 0);
    long[] ranges = model.listRanges();
    double one =
        precision.chooseWhiteningOne(
            Longs.max(ranges),
            bounds.score() * computeDeviation(model.fit, shares.score),
            matrixDeviation);
    Whitening whitening = Whitening.roundInverseFactor(metric, ranges, knotCount, one);
    double[] rates = model.baseline.computeRates(knots);
    TimeRows rows = TimeRows.computeRows(model.baseline, rates);
    NormBound.Indexes norms = NormBound.buildIndexes(design, whitening, rows, bounds.score());
    var unit = new UnitModel(design, model.columns, slopes, norms, bounds, precision);
    UnitModel.Values values =
        design.isLogistic()
            ? unit.buildLogisticValues(knots[0])
            : unit.buildHazardValues(model.baseline, rates, model.typicalHazard);
    List<Expression> cells =
        IntStream.range(0, rows.atExit().length)
            .mapToObj(cell -> equal(values.cell(), constant(cell)))
            .toList();
    var sums = new Sums(model.columns, rows, cells);

    double scoreOne = one * precision.chooseFixedPoint().one();
    var requests = new ArrayList<Request>();
    requests.add(
        new Request(
            Shape.VECTOR,
            sums.listScores(values),
            bounds.score() * scoreOne,
            scoreOne,
            shares.score));
    requests.add(
        sums.requestMatrix(
            values.information(),
            bounds.information(),
            one * one * precision.getWeightOne(),
            shares.information));
    int residualFactor = isLast ? RESIDUAL_FACTOR : 0;
    LinearSum residual =
        LinearSum.createProduct(residualFactor, values.removedGain(), values.isRemovalFollowed())
            .addProduct(-residualFactor, values.removedLoss(), TRUE);
    requests.add(
        new Request(
            Shape.PLAIN,
            List.of(LinearSum.createProduct(1, values.removedGain(), TRUE), residual),
            MALLOWS_ONE * StrictMath.hypot(1, residualFactor),
            MALLOWS_ONE,
            shares.removal));
    if (shares.sandwich > 0) {
      requests.add(
          sums.requestMatrix(
              values.squaredResidual(), squaredBound, one * one * SQUARE_ONE, shares.sandwich));
    }
    List<Measurement> results = model.runner.measureSums(whitening.listRows(), requests);
    Measurement removal = results.get(2);
    Measurement sandwich = shares.sandwich > 0 ? results.getLast() : results.get(1);
    return new ScorePass(
        whitening,
        new ArrayRealVector(results.getFirst().values()),
        results.getFirst().deviation(),
        readMatrix(results.get(1), ranges.length),
        results.get(1).deviation() / Math.sqrt(2),
        new NoisySum(removal.values()[0], removal.deviation()),
        new NoisySum(removal.values()[1] / RESIDUAL_FACTOR, removal.deviation() / RESIDUAL_FACTOR),
        readMatrix(sandwich, ranges.length),
        sandwich.deviation() / Math.sqrt(2));
  }

  private static RealMatrix readMatrix(Measurement measurement, int size) {
    RealMatrix matrix = MatrixUtils.createRealMatrix(size, size);
    for (int row = 0, index = 0; row < size; row++) {
      for (int column = 0; column <= row; column++) {
        matrix.setEntry(row, column, measurement.values()[index]);
        matrix.setEntry(column, row, measurement.values()[index++]);
      }
    }
    return matrix;
  }

  /** The sums before the whitening. {@code cells} are the indicators of the exit's cell. */
  private record Sums(List<Column> columns, TimeRows rows, List<Expression> cells) {
    List<LinearSum> listScores(UnitModel.Values values) {
      List<LinearSum> sums =
          Stream.generate(LinearSum::new).limit(rows.atExit()[0].length + columns.size()).toList();
      addRows(sums, values.gainFactor(), values.gain());
      addRows(sums, -1, values.loss());
      for (int cell = 0; cell < cells.size(); cell++) {
        for (int knot = 0; knot < rows.atExit()[cell].length; knot++) {
          long difference = rows.atExit()[cell][knot] - rows.beforeExit()[cell][knot];
          sums.get(knot).addProduct(difference, values.earlierLoss(), cells.get(cell));
        }
      }
      return sums;
    }

    /** Adds {@code factor * weight} times the row at the exit. */
    private void addRows(List<LinearSum> sums, long factor, Expression weight) {
      int knotCount = rows.atExit()[0].length;
      for (int cell = 0; cell < cells.size(); cell++) {
        for (int knot = 0; knot < knotCount; knot++) {
          sums.get(knot).addProduct(factor * rows.atExit()[cell][knot], weight, cells.get(cell));
        }
      }
      for (int index = 0; index < columns.size(); index++) {
        sums.get(knotCount + index).addProduct(factor, weight, columns.get(index).steps());
      }
    }

    /** Requests the lower triangle of the sum of {@code weight} times the row's outer product. */
    Request requestMatrix(Expression weight, double bound, double denominator, double share) {
      int knotCount = rows.atExit()[0].length;
      var sums = new ArrayList<LinearSum>();
      for (int row = 0; row < knotCount; row++) {
        for (int knot = 0; knot <= row; knot++) {
          var sum = new LinearSum();
          for (int cell = 0; cell < cells.size(); cell++) {
            long[] means = rows.means()[cell];
            long product = means[row] * means[knot] + rows.covariances()[cell][row][knot];
            sum.addProduct(product, weight, cells.get(cell));
          }
          sums.add(sum);
        }
      }
      for (int row = 0; row < columns.size(); row++) {
        Expression steps = columns.get(row).steps();
        Expression weighted =
            columns.get(row).range() == 1 ? select(steps, weight, FALSE) : multiply(weight, steps);
        for (int knot = 0; knot < knotCount; knot++) {
          var sum = new LinearSum();
          for (int cell = 0; cell < cells.size(); cell++) {
            sum.addProduct(rows.means()[cell][knot], weighted, cells.get(cell));
          }
          sums.add(sum);
        }
        for (Column column : columns.subList(0, row + 1)) {
          sums.add(LinearSum.createProduct(1, weighted, column.steps()));
        }
      }
      return new Request(Shape.MATRIX, sums, bound * denominator, denominator, share);
    }
  }
}
