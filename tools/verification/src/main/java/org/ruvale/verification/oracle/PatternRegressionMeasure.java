package org.ruvale.verification.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A logistic, Poisson or Cox model: maximum likelihood on the whole cohort, with exact values. The
 * keys are the event, the factors, the numbers, and the interval in which follow-up ends.
 *
 * @param terms the event, then the covariates
 * @param bins the intervals of constant baseline hazard; null for a logistic model
 */
record PatternRegressionMeasure(
    List<Term> terms, String time, @Nullable Bins bins, boolean isCox, String ratioField)
    implements Measure {
  private static final int ITERATION_COUNT = 40;
  private static final double DAYS_PER_YEAR = 365.25;

  private static final double MAX_POISSON_DISPERSION = 10;

  /** The most that a Cox model's error allows for its intervals, relative to the coefficient. */
  private static final double MAX_BINNING_BIAS = 0.25;

  /** Keeps the fit finite where a level has no events or no units. */
  private static final double RIDGE = 1e-7;

  private record Observation(RealVector design, double events, double exposure) {}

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
                  isCox ? "<" : "<=",
                  bins.edges().getLast().toPlainString());
    }
    var terms = new ArrayList<>(Term.createCovariates(definition, expressions));
    terms.addFirst(new Term("", "coalesce(" + event + ", false)", false, 1));
    return new PatternRegressionMeasure(
        terms,
        time,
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
        bins == null
            ? "0"
            : "greatest(0, least(%s, %d))".formatted(bins.formatIndex(time), bins.getCount() - 1));
    return keys;
  }

  @Override
  public List<String> listSums() {
    return bins == null
        ? List.of()
        : List.of(
            ExpressionTranslator.formatClamp(
                time, bins.edges().getFirst(), bins.edges().getLast()));
  }

  @Override
  public List<String> listRequiredValues() {
    String entry = bins == null ? "true" : isCox ? bins.formatEntry(time) : time;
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
    int size = observations.getFirst().design.getDimension();
    RealVector coefficients = new ArrayRealVector(size);
    RealMatrix information = MatrixUtils.createRealMatrix(size, size);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      RealVector score = coefficients.mapMultiply(-RIDGE);
      information = MatrixUtils.createRealIdentityMatrix(size).scalarMultiply(RIDGE);
      for (Observation next : observations) {
        double rate = Math.exp(next.design.dotProduct(coefficients));
        double mean = bins == null ? rate / (1 + rate) : rate;
        double weight = next.exposure * (bins == null ? mean * (1 - mean) : mean);
        score.combineToSelf(1, next.events - next.exposure * mean, next.design);
        information = information.add(next.design.outerProduct(next.design.mapMultiply(weight)));
      }
      RealVector step = new LUDecomposition(information, 0).getSolver().solve(score);
      double change =
          observations.stream()
              .mapToDouble(x -> Math.abs(x.design.dotProduct(step)))
              .max()
              .orElseThrow();
      coefficients = coefficients.add(step.mapDivide(Math.max(1, change / 2)));
      if (change < 1e-10) {
        break;
      }
    }
    int first = isCox ? 1 : 0;
    int last = columns.size() - 1;
    RealVector expected = coefficients.getSubVector(first, last + 1 - first);
    Fits.checkCoverage(cell, expected);
    for (int index = 0; index < released.size(); index++) {
      if (released.get(index).isNumber()) {
        double ratio = Math.exp(released.get(index).asDouble());
        cell.getField(ratioField).getElement(index).expectEstimate(ratio, 1e-6 * ratio);
      }
    }
    if (cell.noise().isExact(1e4) && hasOnlyCommonLevels(cell, columns, strata)) {
      Fits.invertIfWellConditioned(information)
          .ifPresent(inverse ->
              Fits.checkEstimates(
                  cell,
                  expected,
                  inverse.getSubMatrix(first, last, first, last),
                  bins == null || bins.getCount() > 1 ? 1 : MAX_POISSON_DISPERSION,
                  bins != null && bins.getCount() > 1 ? MAX_BINNING_BIAS : 0,
                  getTolerance(columns)));
    }
  }

  /** A model with a number or many patterns is fitted in fixed point, on rounded numbers. */
  private double getTolerance(List<DesignColumn> columns) {
    double patternCount = bins == null ? 1 : 2 * bins.getCount();
    for (int keyIndex = 1; keyIndex < terms.size(); keyIndex++) {
      patternCount *= DesignColumn.listLevels(keyIndex, columns).size();
    }
    return patternCount > (bins == null ? 512 : 1_024) || terms.stream().anyMatch(Term::numeric)
        ? 0.05
        : 1e-3;
  }

  private long countSupport(Strata strata) {
    long eventCount = strata.selectKey(0, true).countPersons();
    return bins == null
        ? Math.min(eventCount, strata.selectKey(0, false).countPersons())
        : eventCount;
  }

  /** Then no level is left out, so the fit must be the exact one. */
  private boolean hasOnlyCommonLevels(CellCheck cell, List<DesignColumn> columns, Strata strata) {
    var levels = new ArrayList<Strata>();
    for (int keyIndex = 1; keyIndex < terms.size(); keyIndex++) {
      DesignColumn.listLevels(keyIndex, columns).forEach(x -> levels.add(strata.selectStrata(x)));
    }
    for (int interval = 0; bins != null && interval < bins.getCount(); interval++) {
      levels.add(strata.selectKey(terms.size(), interval));
    }
    return (!cell.node().has("warning") || terms.stream().noneMatch(Term::numeric))
        && levels.stream()
            .allMatch(x -> (double) countSupport(x) >= cell.noise().getCertainCount(1));
  }

  /** A stratum has one observation for each interval that its units enter. */
  private List<Observation> listObservations(List<DesignColumn> columns, Strata strata) {
    int factorCount = (int) terms.stream().filter(term -> !term.numeric()).count();
    var observations = new ArrayList<Observation>();
    for (Stratum stratum : strata.elements()) {
      int exit = (int) stratum.readNumber(terms.size());
      double count = (double) stratum.unitCount();
      for (int interval = 0; interval <= exit; interval++) {
        RealVector design =
            new ArrayRealVector(columns.size() + (bins == null ? 0 : bins.getCount() - 1));
        for (int index = 0; index < columns.size(); index++) {
          int number = columns.get(index).numberIndex();
          design.setEntry(
              index,
              number > 0
                  ? stratum.readNumber(factorCount + number - 1)
                  : columns.get(index).isActive(stratum) ? 1 : 0);
        }
        design.setEntry(interval == 0 ? 0 : columns.size() + interval - 1, 1);
        double exposure = count;
        if (bins != null) {
          double ends = interval < exit ? count * bins.getEdge(interval + 1) : stratum.sums()[0];
          exposure = (ends - count * bins.getEdge(interval)) / DAYS_PER_YEAR;
        }
        observations.add(
            new Observation(design, interval == exit && stratum.isTrue(0) ? count : 0, exposure));
      }
    }
    return observations;
  }
}
