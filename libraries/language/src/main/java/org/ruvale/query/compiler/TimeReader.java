package org.ruvale.query.compiler;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.or;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Implications;
import org.ruvale.query.measure.Measure;
import org.ruvale.query.measure.Study;
import org.ruvale.query.measure.Weight;
import org.ruvale.query.syntax.DocumentNode;

/** Reads the {@code time} and {@code entry} of one measure, and the measures without covariates. */
final class TimeReader {
  /** The noise of each cell is propagated to each edge. */
  private static final int MAX_CURVE_BINS = 120;

  /** The widest interval of a Poisson or Cox model, in time steps. */
  private static final long MAX_FOLLOW_UP_WIDTH = 1 << 24;

  private final PersonScope scope;
  private final Expression cohort;
  private final List<Expression> conditions;
  private Study.@Nullable NullTime nullTime;

  /** {@code conditions} receives the conditions for a unit to take part. */
  TimeReader(PersonScope scope, Expression cohort, List<Expression> conditions) {
    this.scope = scope;
    this.cohort = cohort;
    this.conditions = conditions;
  }

  /** Returns null unless the measure has a {@code time} that can be null in the cohort. */
  Study.@Nullable NullTime getNullTime() {
    return nullTime;
  }

  Measure readSurvival(DocumentNode node, int groupCount) {
    Bins bins = readTimeBins(node);

    Expression competingEvent =
        node.findField("competing_event").map(x -> scope.bindCondition(x).value()).orElse(null);
    SqlValue entry = readEntry(node, bins.value(), bins.edges().getLast());
    Weight weight = WeightReader.readWeight(node, scope, conditions);
    if (competingEvent == null && entry == null && !weight.isPresent()) {
      return Histograms.createLifeTable(bins, readEvent(node), groupCount, 1, false);
    }
    checkArgument(
        bins.getCount() <= MAX_CURVE_BINS,
        "with competing_event, entry or weight, a curve has at most %s bins",
        MAX_CURVE_BINS);
    // Entries and competing events have an unknown order within a subinterval, as censorings do.
    Measure.Survival table =
        Histograms.createLifeTable(
            bins, readEvent(node), groupCount, entry == null ? 3 : 5, entry != null);
    return new Measure.RiskCurve(
        table,
        competingEvent,
        entry == null ? null : Histograms.createEntryFactor(bins, table, entry.value()),
        weight);
  }

  Measure.Incidence readIncidence(DocumentNode node) {
    SqlValue time = readTime(node);
    BigDecimal max = node.getField("max").readNumber();
    checkArgument(max.signum() > 0, "max must be a positive number of days");
    // An event at a negative time precedes the follow-up, which has no person time for it.
    Expression observed =
        and(
            SqlOperators.compare(">=", time, SqlValue.ofLiteral(BigDecimal.ZERO)).value(),
            SqlOperators.compare("<=", time, SqlValue.ofLiteral(max)).value());
    SqlValue entry = readEntry(node, time, max);
    if (entry != null) {
      time =
          SqlOperators.subtract(
              SqlOperators.findExtreme(List.of(time, SqlValue.ofLiteral(max)), false),
              SqlOperators.findExtreme(List.of(entry, SqlValue.ofLiteral(BigDecimal.ZERO)), true));
    }
    return new Measure.Incidence(
        BoundedValues.bound(time, BigDecimal.ZERO, max), and(readEvent(node), observed));
  }

  /** Leaves out the units whose time is before the first edge. */
  Bins readTimeBins(DocumentNode node) {
    Bins bins = Bins.read(node.getField("bins"), readTime(node));
    Expression hasEntered = bins.mapBin(bin -> bin >= 0 ? 1 : 0);
    addTimeCondition(hasEntered);
    return bins;
  }

  /** Refuses a time that is null for every censored unit, which would leave only the events. */
  SqlValue readTime(DocumentNode measure) {
    SqlValue time = scope.bindNumeric(measure.getField("time"));
    conditions.add(time.present());
    if (new NullTimes(scope.getDefinitions(), cohort)
        .excludesCensoredUnits(time.present(), readEvent(measure))) {
      throw measure
          .getField("time")
          .createError(
              "the time is null without the event, so everyone without it would be left out; give the"
                  + " end of follow-up, as in COALESCE(death_date, '2025-12-31') - diagnosis_date with"
                  + " start_date <= '2025-12-31' in the where of death_date, or exclude the persons"
                  + " without a time in cohort");
    }
    if (!Implications.provesImplication(cohort, time.present())) {
      nullTime = new Study.NullTime(time.present(), readEvent(measure));
    }
    return time;
  }

  /** Leaves out the units that enter at or after their exit or {@code end}. */
  @Nullable SqlValue readEntry(DocumentNode node, SqlValue exit, BigDecimal end) {
    if (node.findField("entry").isEmpty()) {
      return null;
    }
    SqlValue entry = SegmentReader.readTime(node.getField("entry"), node, scope, exit);
    addTimeCondition(
        and(
            SqlOperators.compare("<", entry, exit).value(),
            SqlOperators.compare("<", entry, SqlValue.ofLiteral(end)).value()));
    return entry;
  }

  static void checkWidths(List<Long> widths) {
    checkArgument(
        Collections.max(widths) <= MAX_FOLLOW_UP_WIDTH,
        "an interval has more than %s time steps; shorten it, or use fewer decimals",
        MAX_FOLLOW_UP_WIDTH);
  }

  /** Keeps the units with a null time, which are counted apart. */
  private void addTimeCondition(Expression condition) {
    conditions.add(nullTime == null ? condition : or(not(nullTime.hasTime()), condition));
  }

  private Expression readEvent(DocumentNode measure) {
    return scope.bindCondition(measure.getField("event")).value();
  }
}
