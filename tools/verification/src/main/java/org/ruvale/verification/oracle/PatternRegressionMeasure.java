package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.jspecify.annotations.Nullable;
import org.ruvale.verification.oracle.Likelihoods.Observation;
import tools.jackson.databind.JsonNode;

/**
 * A logistic, Poisson or Cox model: maximum likelihood on the whole cohort, with exact values. The
 * keys are the event, the factors, the numbers, and a Cox model's time.
 *
 * @param terms the event, then the covariates
 * @param period null without an {@code entry}
 * @param bins their outer edges bound the follow-up; null for a logistic model
 */
record PatternRegressionMeasure(
    List<Term> terms,
    String time,
    @Nullable RiskPeriod period,
    @Nullable Bins bins,
    boolean isCox,
    String ratioField)
    implements Measure {
  private static final double DAYS_PER_YEAR = 365.25;

  private static final double MAX_POISSON_DISPERSION = 10;

  /** The standard errors by which grouped times may move a Cox estimate in one sample. */
  private static final double MAX_GROUPING_ERROR = 0.05;

  /** Their systematic error on generated records, relative to the coefficient. */
  private static final double MAX_GROUPING_BIAS = 0.02;

  /** The standard errors by which another model's estimate may differ from the exact one. */
  private static final double TOLERANCE = 1e-3;

  /** The same where numbers are rounded, or a large cohort exhausts the fixed point's bits. */
  private static final double ROUNDED_TOLERANCE = 0.05;

  private static final double MAX_UNROUNDED_MAGNITUDE = 100;
  private static final long MAX_UNROUNDED_UNIT_COUNT = 100_000;

  /** The most that a Cox model's error allows for grouped times, relative to the coefficient. */
  private static final double MAX_BINNING_BIAS = 0.25;

  /** Below this multiple of the minimum cell size, a standard error may be up to doubled. */
  private static final double MARGINAL_SUPPORT_RATIO = 4.5;

  static PatternRegressionMeasure create(JsonNode definition, ExpressionTranslator expressions) {
    String time = expressions.translatePersonExpression(definition.path("time"));
    boolean isCox = definition.has("bins");
    Bins bins = null;
    String event = expressions.translatePersonExpression(definition.path("outcome"));
    if (definition.has("time")) {
      bins =
          new Bins(
              isCox
                  ? ExpressionTranslator.readEdges(definition)
                  : List.of(BigDecimal.ZERO, Documents.readNumber(definition.path("max"))));
      event =
          "%s AND %s %s %s"
              .formatted(
                  Measure.translateEvent(definition, expressions),
                  time,
                  isCox ? "<=" : "BETWEEN 0 AND",
                  bins.edges().getLast().toPlainString());
    }
    var terms = new ArrayList<>(Term.createCovariates(definition, expressions));
    terms.addFirst(new Term("", "coalesce(" + event + ", false)", false, 1));
    return new PatternRegressionMeasure(
        terms,
        time,
        definition.has("entry") ? RiskPeriod.create(definition, expressions) : null,
        bins,
        isCox,
        bins == null ? "odds_ratios" : isCox ? "hazard_ratios" : "rate_ratios");
  }

  @Override
  public List<String> listKeys() {
    var keys = new ArrayList<String>();
    for (boolean numeric : List.of(false, true)) {
      terms.stream()
          .filter(term -> term.numeric() == numeric)
          .forEach(term -> keys.add(term.sql()));
    }
    keys.add(
        bins == null || !isCox
            ? "0"
            : "least(%s, %s)".formatted(time, bins.edges().getLast().toPlainString()));
    return keys;
  }

  @Override
  public List<String> listSums() {
    if (period != null && bins != null) {
      return List.of(period.formatDuration(bins.edges().getLast()));
    }
    return bins == null
        ? List.of()
        : List.of(
            ExpressionTranslator.formatClamp(
                time, bins.edges().getFirst(), bins.edges().getLast()));
  }

  @Override
  public List<String> listRequiredValues() {
    String entry =
        period != null
            ? period.requiredValue()
            : bins == null ? "true" : isCox ? bins.formatEntry(time) : time;
    return Stream.concat(terms.stream().map(Term::sql), Stream.of(entry)).toList();
  }

  @Override
  public void checkCell(CellCheck cell, Strata strata) {
    int termCount = Fits.MAX_STATISTICS;
    long support = countSupport(strata);
    if (!cell.checkSuppression(termCount, support, (double) support)) {
      return;
    }
    JsonNode released = cell.node().path("coefficients");
    cell.getField("count").expectCount(strata.countUnits(), termCount);
    List<DesignColumn> columns = DesignColumn.readColumns(cell, terms, strata, !isCox);
    List<Observation> observations = listObservations(columns, strata);
    int first = isCox ? 1 : 0;
    int size = columns.size() - first;
    Likelihoods.Maximum fit = Likelihoods.findMaximum(observations, size, isCox, bins == null);
    RealVector expected = fit.coefficients();
    Fits.checkCoverage(cell, expected);
    for (int index = 0; index < released.size(); index++) {
      if (released.get(index).isNumber()) {
        double ratio = Math.exp(released.get(index).asDouble());
        cell.getField(ratioField).getElement(index).expectEstimate(ratio, 1e-6 * ratio);
      }
    }
    long levelSupport = countLevelSupport(columns, strata);
    // No level is left out then, so the fit must be the exact one.
    if (cell.noise().isExact(1e4)
        && (!cell.node().has("warning") || terms.stream().noneMatch(Term::numeric))
        && (double) levelSupport >= cell.noise().getCertainCount(1)) {
      double maxWidening =
          levelSupport < MARGINAL_SUPPORT_RATIO * CellCheck.MIN_CELL_SIZE * cell.noise().unitLimit()
              ? 2
              : 1;
      Fits.invertIfWellConditioned(fit.information())
          .ifPresent(inverse -> checkExactFit(cell, columns, expected, inverse, maxWidening));
    }
  }

  private void checkExactFit(
      CellCheck cell,
      List<DesignColumn> columns,
      RealVector expected,
      RealMatrix covariance,
      double maxWidening) {
    // With its covariance, a fit has shown that each pair of levels has enough persons.
    double unitInformation = !cell.node().path("covariance").isNull() ? 0 : bins == null ? 0.25 : 1;
    List<Integer> indexes = Fits.listExpectedIndexes(cell, covariance, unitInformation);
    if (!isCox) {
      double maxDispersion =
          maxWidening * maxWidening * (bins == null ? 1 : MAX_POISSON_DISPERSION);
      Fits.checkEstimates(
          cell, indexes, expected, covariance, maxDispersion, 0, getTolerance(columns));
      if (cell.readNumber("count") <= MAX_UNROUNDED_UNIT_COUNT
          && terms.stream().allMatch(term -> term.magnitude() <= MAX_UNROUNDED_MAGNITUDE)) {
        Fits.checkCoefficients(cell, indexes, expected, covariance, TOLERANCE);
      }
      return;
    }
    for (int index : indexes) {
      double error = Math.sqrt(cell.noise().unitLimit() * covariance.getEntry(index, index));
      double coefficient = expected.getEntry(index);
      CellCheck releasedError = cell.getField("standard_errors").getElement(index);
      releasedError.expectRange(
          0.9 * error / Fits.getMaxErrorRounding(cell),
          maxWidening
              * Fits.getMaxErrorRounding(cell)
              * Math.hypot(2 * error, MAX_BINNING_BIAS * coefficient));
      cell.getField("coefficients")
          .getElement(index)
          .expectEstimate(
              coefficient, MAX_GROUPING_ERROR * error + MAX_GROUPING_BIAS * Math.abs(coefficient));
    }
  }

  /** A model with a number or many patterns is fitted in fixed point, on rounded numbers. */
  private double getTolerance(List<DesignColumn> columns) {
    double patternCount = bins == null ? 1 : 2 * bins.getCount();
    for (int keyIndex = 1; keyIndex < terms.size(); keyIndex++) {
      patternCount *= DesignColumn.listLevels(keyIndex, columns).size();
    }
    return patternCount > (bins == null ? 512 : 1_024) || terms.stream().anyMatch(Term::numeric)
        ? ROUNDED_TOLERANCE
        : TOLERANCE;
  }

  private long countSupport(Strata strata) {
    long eventCount = strata.selectKey(0, true).countPersons();
    return bins == null
        ? Math.min(eventCount, strata.selectKey(0, false).countPersons())
        : eventCount;
  }

  /** Returns the least support of any level of a factor, or of the cohort. */
  private long countLevelSupport(List<DesignColumn> columns, Strata strata) {
    var levels = new ArrayList<>(List.of(strata));
    for (int keyIndex = 1; keyIndex < terms.size(); keyIndex++) {
      DesignColumn.listLevels(keyIndex, columns).forEach(x -> levels.add(strata.selectStrata(x)));
    }
    return levels.stream().mapToLong(this::countSupport).min().orElseThrow();
  }

  /** Returns one observation for each stratum. A Cox model's design has no intercept. */
  private List<Observation> listObservations(List<DesignColumn> columns, Strata strata) {
    var observations = new ArrayList<Observation>();
    for (Stratum stratum : strata.elements()) {
      double[] design =
          columns.stream()
              .skip(isCox ? 1 : 0)
              .mapToDouble(column -> column.readValue(stratum, terms))
              .toArray();
      observations.add(
          new Observation(
              new ArrayRealVector(design),
              stratum.unitCount(),
              stratum.isTrue(0),
              bins == null ? (double) stratum.unitCount() : stratum.sums()[0] / DAYS_PER_YEAR,
              stratum.readNumber(terms.size()),
              Double.NEGATIVE_INFINITY,
              "",
              1));
    }
    return observations;
  }
}
