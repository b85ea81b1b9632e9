package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.ruvale.verification.oracle.Likelihoods.Observation;
import tools.jackson.databind.JsonNode;

/**
 * A model with weights, strata, splits or a Cox model's entry, fitted on (start, stop] rows with
 * exact times. The keys are the event, the stratum, the time, the entry, the weight, each split's
 * time, and the covariates for each subset of the splits that has passed.
 *
 * @param terms the event, then the covariates
 * @param edges their outer ones bound the follow-up; empty for a logistic model
 * @param maxWeight 1 without weights
 */
record SegmentRegressionMeasure(
    List<Term> terms,
    List<String> keys,
    List<String> requiredValues,
    int splitCount,
    List<BigDecimal> edges,
    boolean isCox,
    double maxWeight)
    implements Measure {
  private static final int FIRST_SPLIT_KEY = 5;
  private static final double DAYS_PER_YEAR = 365.25;

  /** The events have half of epsilon. */
  private static final double EPSILON_DIVISOR = 2;

  /** The standard errors by which a Cox model's intervals may move its estimate in one sample. */
  private static final double MAX_GROUPING_ERROR = 0.5;

  /** A part of a follow-up. The keys of {@code row} are its event, its factors and its numbers. */
  private record Segment(Stratum row, String stratum, double start, double stop, double weight) {}

  static SegmentRegressionMeasure create(JsonNode definition, ExpressionTranslator expressions) {
    PatternRegressionMeasure plain = PatternRegressionMeasure.create(definition, expressions);
    Bins bins = plain.bins();
    RiskPeriod period =
        bins == null
            ? new RiskPeriod("0", "-1", "true")
            : RiskPeriod.create(definition, expressions);
    String stratum =
        definition
            .path("strata")
            .valueStream()
            .map(
                x -> ", coalesce((%s)::VARCHAR, ''), '|'".formatted(expressions.translateFactor(x)))
            .collect(joining("", "concat('|'", ")"));
    String weight = Scores.translateWeight(definition, expressions);
    var keys =
        new ArrayList<>(
            List.of(
                plain.terms().getFirst().sql(), stratum, period.time(), period.entry(), weight));
    JsonNode splits = definition.path("split_at");
    splits.forEach(x ->
        keys.add(
            "coalesce(%s, -%s)"
                .formatted(
                    RiskPeriod.translateTime(x, definition, expressions), RiskPeriod.NO_ENTRY)));
    var required = new ArrayList<>(List.of(period.requiredValue(), weight));
    for (int passed = 0; passed < 1 << splits.size(); passed++) {
      for (Term term :
          plain.terms().stream().skip(1).sorted(Comparator.comparing(Term::numeric)).toList()) {
        String sql = term.sql();
        for (int split = 0; split < splits.size(); split++) {
          // A split that never happens gets a value for the subsets that the unit never reaches.
          sql =
              sql.replaceAll(
                  "\\bv_(sent_)?" + splits.get(split).asString() + "\\b",
                  (passed >> split & 1) == 1 ? "coalesce($0, 0)" : "NULL");
        }
        keys.add(sql);
        required.add(sql);
      }
    }
    return new SegmentRegressionMeasure(
        plain.terms(),
        keys,
        required,
        splits.size(),
        bins == null ? List.of() : bins.edges(),
        plain.isCox(),
        definition.has("weight") ? definition.at("/weight/max").asDouble(10) : 1);
  }

  @Override
  public List<String> listKeys() {
    return keys;
  }

  @Override
  public List<String> listRequiredValues() {
    return requiredValues;
  }

  @Override
  public void checkCell(CellCheck wholeCell, Strata strata) {
    CellCheck cell = wholeCell.splitEpsilon(EPSILON_DIVISOR);
    long support = countSupport(strata);
    if (!cell.checkSuppression(Fits.MAX_STATISTICS, support, (double) support)) {
      return;
    }
    cell.getField("count").expectCount(strata.countUnits(), Fits.MAX_STATISTICS);
    List<Segment> segments =
        strata.elements().stream().flatMap(x -> listSegments(x).stream()).toList();
    var rows = new Strata(segments.stream().map(Segment::row).toList());
    List<DesignColumn> columns = DesignColumn.readColumns(cell, terms, rows, !isCox);
    List<DesignColumn> shown = columns.subList(isCox ? 1 : 0, columns.size());
    List<Observation> observations =
        segments.stream().map(x -> createObservation(x, shown)).toList();
    Likelihoods.Maximum fit =
        Likelihoods.findMaximum(observations, shown.size(), isCox, edges.isEmpty());
    Fits.checkCoverage(cell, fit.coefficients());
    JsonNode released = cell.node().path("coefficients");
    for (int index = 0; index < shown.size(); index++) {
      if (released.path(index).isNumber()
          && countSupport(rows.selectStrata(shown.get(index)::isActive))
              < CellCheck.MIN_CELL_SIZE) {
        cell.getField("coefficients")
            .getElement(index)
            .reportMismatch("is released, but too few persons of its level have the event");
      }
    }
    boolean isComplete = released.isArray() && released.valueStream().allMatch(JsonNode::isNumber);
    // No level is left out then, so the fit must be the exact one.
    if (cell.noise().isExact(1e4)
        && (isComplete
            || (countLevelSupport(columns, rows) >= cell.noise().getCertainCount(1)
                && !hasNearlyEqualWeights(strata, cell.noise().unitLimit())))) {
      Fits.invertIfWellConditioned(fit.information())
          .ifPresent(inverse -> checkExactFit(cell, fit.coefficients(), inverse));
    }
  }

  private void checkExactFit(CellCheck cell, RealVector expected, RealMatrix inverse) {
    double weightError = maxWeight == 1 ? 0 : 2 * Scores.MAX_WEIGHT_ERROR;
    for (int index :
        Fits.listExpectedIndexes(cell, inverse, maxWeight * (edges.isEmpty() ? 0.25 : 1))) {
      double error = Math.sqrt(cell.noise().unitLimit() * inverse.getEntry(index, index));
      cell.getField("coefficients")
          .getElement(index)
          .expectEstimate(
              expected.getEntry(index), weightError + (isCox ? MAX_GROUPING_ERROR : 1e-3) * error);
    }
  }

  /** Returns the least support of any level, or of a number's values other than any one. */
  private long countLevelSupport(List<DesignColumn> columns, Strata rows) {
    var levels = new ArrayList<Predicate<Stratum>>();
    for (int keyIndex = 1; keyIndex < terms.size(); keyIndex++) {
      levels.addAll(DesignColumn.listLevels(keyIndex, columns));
    }
    for (DesignColumn number : columns.stream().filter(x -> x.numberIndex() > 0).toList()) {
      rows.elements().stream()
          .map(row -> number.readValue(row, terms))
          .distinct()
          .forEach(value -> levels.add(row -> number.readValue(row, terms) != value));
    }
    return levels.stream()
        .map(rows::selectStrata)
        .mapToLong(this::countSupport)
        .min()
        .orElseThrow();
  }

  /** The manual's limit is approximate, so a fit is expected only from twice that limit. */
  private boolean hasNearlyEqualWeights(Strata units, int unitLimit) {
    double mean =
        units.elements().stream().mapToDouble(x -> x.unitCount() * x.readNumber(4)).sum()
            / units.countUnits();
    double squares =
        units.elements().stream()
            .mapToDouble(x -> x.unitCount() * Math.pow(x.readNumber(4) - mean, 2))
            .sum();
    return squares < 2 * CellCheck.MIN_CELL_SIZE * unitLimit * Math.pow(maxWeight - 1, 2);
  }

  private long countSupport(Strata strata) {
    long eventCount = strata.selectKey(0, true).countPersons();
    return edges.isEmpty()
        ? Math.min(eventCount, strata.selectKey(0, false).countPersons())
        : eventCount;
  }

  /** Cuts the follow-up at its sorted splits, unlike the engine. */
  private List<Segment> listSegments(Stratum unit) {
    double start = unit.readNumber(3);
    double exit = unit.readNumber(2);
    var stops = new TreeSet<>(List.of(exit));
    IntStream.range(0, splitCount)
        .forEach(split -> stops.add(unit.readNumber(FIRST_SPLIT_KEY + split)));
    var segments = new ArrayList<Segment>();
    for (double stop : stops.subSet(start, false, exit, true)) {
      int passed =
          IntStream.range(0, splitCount)
              .map(split -> unit.readNumber(FIRST_SPLIT_KEY + split) < stop ? 1 << split : 0)
              .sum();
      int firstKey = FIRST_SPLIT_KEY + splitCount + passed * (terms.size() - 1);
      var labels = new ArrayList<>(unit.keys().subList(firstKey, firstKey + terms.size() - 1));
      labels.addFirst(Boolean.toString(stop == exit && unit.isTrue(0)));
      var row = new Stratum(unit.group(), labels, unit.unitCount(), unit.sums(), unit.persons());
      segments.add(new Segment(row, unit.keys().get(1), start, stop, unit.readNumber(4)));
      start = stop;
    }
    return segments;
  }

  private Observation createObservation(Segment segment, List<DesignColumn> columns) {
    double exposure = 1;
    if (!edges.isEmpty()) {
      double end = edges.getLast().doubleValue();
      exposure =
          (Math.clamp(segment.stop, 0, end) - Math.clamp(segment.start, 0, end)) / DAYS_PER_YEAR;
    }
    return new Observation(
        new ArrayRealVector(
            columns.stream().mapToDouble(x -> x.readValue(segment.row, terms)).toArray()),
        segment.row.unitCount(),
        segment.row.isTrue(0),
        exposure * segment.row.unitCount(),
        segment.stop,
        segment.start,
        segment.stratum,
        segment.weight);
  }
}
