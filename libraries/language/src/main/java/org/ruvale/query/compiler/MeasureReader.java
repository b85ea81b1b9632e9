package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.plan.QueryLimits.MAX_BASELINE_INTERVALS;
import static org.ruvale.query.plan.QueryLimits.MAX_COEFFICIENTS;
import static org.ruvale.query.plan.QueryLimits.MAX_NEWTON_FITS;
import static org.ruvale.query.plan.QueryLimits.MAX_PROBABILITIES;
import static org.ruvale.query.plan.QueryLimits.MAX_STATISTICS;
import static org.ruvale.query.plan.QueryLimits.MAX_STRATA;

import com.google.common.collect.ObjectArrays;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.measure.BoundedValue;
import org.ruvale.query.measure.Excess;
import org.ruvale.query.measure.FollowUp;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Measure.Model;
import org.ruvale.query.measure.RegressionTerm;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.syntax.DocumentNode;

/** Reads one measure, and collects the conditions for a unit to take part in it. */
final class MeasureReader {

  /** The largest table of covariate patterns that is preferred to passes over the units. */
  private static final int MAX_PATTERN_STATISTICS = 2_048;

  /** Noise on each cell of a larger table is over twice that of Newton steps on the table. */
  private static final int MAX_NOISED_LOGISTIC_STATISTICS = 1_024;

  /** The groups' steps run one after another. */
  private static final int MAX_GROUPS_OF_STEPS_ON_TABLE = 4;

  private final PersonScope scope;
  private final Expression cohort;
  private final int groupCount;
  private final List<Expression> conditions = new ArrayList<>();
  private final TimeReader times;

  /** {@code cohort} is true for every unit that the measure describes. */
  MeasureReader(PersonScope scope, Expression cohort, int groupCount) {
    this.scope = scope;
    this.cohort = cohort;
    this.groupCount = groupCount;
    times = new TimeReader(scope, cohort, conditions);
  }

  List<Expression> getConditions() {
    return conditions;
  }

  /** Returns null unless the measure has a {@code time} that can be null in the cohort. */
  Study.@Nullable NullTime getNullTime() {
    return times.getNullTime();
  }

  Measure readMeasure(DocumentNode node) {
    String type =
        node.getField("type")
            .readKeyword(
                "count",
                "rate",
                "mean",
                "quantiles",
                "incidence",
                "survival",
                "linear_regression",
                "logistic_regression",
                "poisson_regression",
                "cox_regression");
    return switch (type) {
      case "count" -> {
        checkMeasureFields(node);
        yield new Measure.Count();
      }
      case "rate" -> readRate(checkMeasureFields(node, "event", "standardize", "weight"));
      case "mean" -> readMean(checkMeasureFields(node, "value", "min", "max", "weight"));
      case "quantiles" -> readQuantiles(checkMeasureFields(node, "value", "bins", "probabilities"));
      case "incidence" ->
          times.readIncidence(checkMeasureFields(node, "time", "event", "max", "entry"));
      case "survival" ->
          times.readSurvival(
              checkMeasureFields(
                  node, "time", "event", "bins", "competing_event", "entry", "weight"),
              groupCount);
      case "linear_regression" -> readLinear(checkMeasureFields(node, "outcome", "covariates"));
      case "logistic_regression" -> {
        checkMeasureFields(node, "outcome", "covariates", "weight");
        Expression event = scope.bindCondition(node.getField("outcome")).value();
        yield SegmentReader.isRequired(node)
            ? readSegments(node, Model.LOGISTIC, event, null)
            : readModel(node, Model.LOGISTIC, event, null);
      }
      case "poisson_regression" ->
          readPoisson(
              checkMeasureFields(
                  node, "time", "event", "max", "covariates", "entry", "split_at", "weight"));
      default ->
          readCox(
              checkMeasureFields(
                  node,
                  "time",
                  "event",
                  "bins",
                  "covariates",
                  "entry",
                  "split_at",
                  "strata",
                  "weight"));
    };
  }

  private Measure readRate(DocumentNode node) {
    if (node.findField("weight").isPresent()) {
      checkArgument(
          node.findField("standardize").isEmpty(),
          "a rate has weight or standardize, not both; add the strata to the model of the score");
      return new Measure.WeightedMean(
          new BoundedValue(readEvent(node), 1, 0, 0), true, readWeight(node));
    }
    if (node.findField("standardize").isEmpty()) {
      return new Measure.Rate(readEvent(node));
    }
    DocumentNode standard = node.getField("standardize").checkFields("by", "weights");
    var strata = new ArrayList<Factor>();
    for (DocumentNode field : standard.getField("by").readOrderedFields().values()) {
      Categorical factor = Categorical.read(field, scope).removeExcludedLevels(getFacts());
      conditions.add(factor.present());
      strata.add(new Factor(factor.level(), factor.labels().size()));
      if (Tabulation.countCells(strata) > MAX_STRATA) {
        throw field.createError("a standardized rate has at most " + MAX_STRATA + " strata");
      }
    }
    var weights = new ArrayList<Double>();
    for (DocumentNode item : standard.getField("weights").readList(2, MAX_STRATA)) {
      weights.add(item.readNumber().doubleValue());
      if (weights.getLast() <= 0) {
        throw item.createError("expected a positive weight; exclude a stratum with cohort");
      }
    }
    if (weights.size() != Tabulation.countCells(strata)) {
      throw standard.createError(
          "by has %d strata but weights has %d values; give one for each, the last entry of by varying fastest"
              .formatted(Tabulation.countCells(strata), weights.size()));
    }
    double total = weights.stream().mapToDouble(Double::doubleValue).sum();
    return new Measure.StandardizedRate(
        readEvent(node), List.copyOf(strata), weights.stream().map(x -> x / total).toList());
  }

  private Measure readMean(DocumentNode node) {
    var mean = new Measure.Mean(readBounded(node), readExcesses(node));
    if (node.findField("weight").isEmpty()) {
      return mean;
    }
    checkArgument(
        mean.excesses().isEmpty(),
        "a weighted mean does not measure what min and max remove; bound the value in cohort, or write CASE WHEN v IS NOT NULL THEN LEAST(GREATEST(v, min), max) END");
    return new Measure.WeightedMean(mean.value(), false, readWeight(node));
  }

  private Weight readWeight(DocumentNode node) {
    return WeightReader.readWeight(node, scope, conditions);
  }

  private Measure readSegments(
      DocumentNode node, Model model, Expression event, SegmentReader.@Nullable Times period) {
    return new SegmentReader(node, scope, getFacts(), conditions, this::readTerm)
        .readModel(model, event, period, groupCount);
  }

  private List<Excess> readExcesses(DocumentNode node) {
    SqlValue value = scope.bindExpression(node.getField("value")).requireNumeric();
    BoundedValue clamped =
        BoundedValues.bound(
            value, node.getField("min").readNumber(), node.getField("max").readNumber());
    return Excesses.listExcesses(value, clamped, cohort);
  }

  private Measure readQuantiles(DocumentNode node) {
    Bins bins = Bins.read(node.getField("bins"), readNumber(node.getField("value")));
    var probabilities = new ArrayList<BigDecimal>();
    for (DocumentNode item : node.getField("probabilities").readList(1, MAX_PROBABILITIES)) {
      BigDecimal probability = item.readNumber();
      if (probability.signum() < 0 || probability.compareTo(BigDecimal.ONE) > 0) {
        throw item.createError("expected a probability from 0 to 1");
      }
      probabilities.add(probability);
    }
    return Histograms.createQuantiles(bins, probabilities);
  }

  private Measure readLinear(DocumentNode node) {
    RegressionTerm outcome = readTerm("outcome", node.getField("outcome"));
    if (outcome.isMultilevel()) {
      throw node.getField("outcome")
          .createError("expected a Boolean or {value: ..., min: ..., max: ...}");
    }
    return new Measure.LinearRegression(readCovariates(node.getField("covariates")), outcome);
  }

  private Measure readPoisson(DocumentNode node) {
    Measure.Incidence incidence = times.readIncidence(node);
    if (SegmentReader.isRequired(node)) {
      BigDecimal max = node.getField("max").readNumber();
      SqlValue time = times.readTime(node);
      time = time.withScale(Math.max(time.scale(), max.scale()));
      List<Long> edges = List.of(0L, max.movePointRight(time.scale()).longValueExact());
      return readSegments(
          node,
          Model.POISSON,
          incidence.event(),
          new SegmentReader.Times(time, times.readEntry(node, time, max), edges));
    }
    BoundedValue days = incidence.days();
    var followUp =
        new FollowUp(
            new Factor(constant(0), 1),
            add(days.steps(), constant(days.offset())),
            List.of(days.offset() + days.range()),
            days.getStepSize());
    return readModel(node, Model.POISSON, incidence.event(), followUp);
  }

  private Measure readCox(DocumentNode node) {
    Bins bins = times.readTimeBins(node);
    checkArgument(
        bins.getCount() <= MAX_BASELINE_INTERVALS,
        "a Cox model has at most %s bins",
        MAX_BASELINE_INTERVALS);
    Expression observed = bins.closeOnRight().mapBin(bin -> bin < bins.getCount() ? 1 : 0);
    Expression event = and(readEvent(node), observed);
    SqlValue entry = times.readEntry(node, bins.value(), bins.edges().getLast());
    if (entry != null || SegmentReader.isRequired(node)) {
      double daysPerStep = BigDecimal.ONE.movePointLeft(bins.value().scale()).doubleValue();
      List<Long> edges = CoxIntervals.FOR_SEGMENTS.splitBins(bins.closeOnRight(), daysPerStep);
      return readSegments(
          node, Model.COX, event, new SegmentReader.Times(bins.value(), entry, edges));
    }
    Measure model = readModel(node, Model.COX, event, Histograms.createFollowUp(bins, event, true));
    return model instanceof Measure.NewtonRegression newton
        ? newton.withFollowUp(Histograms.createFollowUp(bins, event, false))
        : model;
  }

  private Measure readModel(
      DocumentNode node, Model model, Expression event, @Nullable FollowUp followUp) {
    List<RegressionTerm> covariates = readCovariates(node.getField("covariates"));
    double statisticCount =
        covariates.stream()
            .mapToDouble(x -> x.toFactor().levelCount())
            .reduce(followUp == null ? 2 : 4 * followUp.widths().size(), (a, b) -> a * b);

    if (followUp != null) {
      TimeReader.checkWidths(followUp.widths());
    }
    boolean usesTable =
        groupCount > MAX_NEWTON_FITS
            ? statisticCount <= MAX_STATISTICS
            : statisticCount <= MAX_PATTERN_STATISTICS
                && covariates.stream().noneMatch(RegressionTerm::isNumber);
    boolean prefersSteps =
        followUp == null
            && statisticCount > MAX_NOISED_LOGISTIC_STATISTICS
            && groupCount <= MAX_GROUPS_OF_STEPS_ON_TABLE;
    return usesTable && !prefersSteps
        ? new Measure.PatternRegression(model, covariates, event, followUp)
        : new Measure.NewtonRegression(model, covariates, event, followUp, usesTable);
  }

  private List<RegressionTerm> readCovariates(DocumentNode node) {
    var terms = new ArrayList<RegressionTerm>();
    int coefficientCount = 1;
    for (var entry : node.readOrderedFields().entrySet()) {
      terms.add(readTerm(entry.getKey(), entry.getValue()));
      coefficientCount += terms.getLast().listCoefficientNames().size();
      if (coefficientCount > MAX_COEFFICIENTS) {
        throw node.createError("a regression has at most " + MAX_COEFFICIENTS + " coefficients");
      }
    }
    if (terms.isEmpty()) {
      throw node.createError("expected at least one covariate");
    }
    return List.copyOf(terms);
  }

  private RegressionTerm readTerm(String name, DocumentNode node) {
    if (node.isMapping() && node.findField("min").or(() -> node.findField("max")).isPresent()) {
      return new RegressionTerm(
          name,
          readBounded(node.checkFields("value", "min", "max")),
          List.of(),
          readExcesses(node));
    }
    Categorical term = Categorical.read(node, scope).removeExcludedLevels(getFacts());
    conditions.add(term.present());
    return term.toTerm(name, node);
  }

  private Expression getFacts() {
    return and(cohort, scope.getDefinitions().describeSites());
  }

  private Expression readEvent(DocumentNode measure) {
    return scope.bindCondition(measure.getField("event")).value();
  }

  private SqlValue readNumber(DocumentNode node) {
    SqlValue value = scope.bindNumeric(node);
    conditions.add(value.present());
    return value;
  }

  private BoundedValue readBounded(DocumentNode node) {
    BigDecimal min = node.getField("min").readNumber();
    BigDecimal max = node.getField("max").readNumber();
    if (min.compareTo(max) >= 0) {
      throw node.createError("min (" + min + ") must be less than max (" + max + ")");
    }
    return BoundedValues.limitPrecision(
        BoundedValues.bound(readNumber(node.getField("value")), min, max));
  }

  /** Accepts the fields that all measures have, and {@code names}. */
  private static DocumentNode checkMeasureFields(DocumentNode node, String... names) {
    if (node.findField("weight").isPresent() && !List.of(names).contains("weight")) {
      throw node.getField("weight")
          .createError(
              "weight applies to a rate, a mean, a survival curve, and a logistic, Poisson or Cox model; a measure's part of the budget is its budget_weight");
    }
    return node.checkFields(
        ObjectArrays.concat(ObjectArrays.concat("type", names), "budget_weight"));
  }
}
