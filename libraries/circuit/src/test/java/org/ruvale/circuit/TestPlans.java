package org.ruvale.circuit;

import static org.ruvale.query.expression.Expressions.FALSE;
import static org.ruvale.query.expression.Expressions.TRUE;
import static org.ruvale.query.expression.Expressions.add;
import static org.ruvale.query.expression.Expressions.and;
import static org.ruvale.query.expression.Expressions.clamp;
import static org.ruvale.query.expression.Expressions.constant;
import static org.ruvale.query.expression.Expressions.input;
import static org.ruvale.query.expression.Expressions.less;
import static org.ruvale.query.expression.Expressions.not;
import static org.ruvale.query.expression.Expressions.select;
import static org.ruvale.query.expression.Expressions.subtract;

import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.query.disclosure.CapacityBudget;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Plan.Aggregate;
import org.ruvale.query.plan.Release;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Tally;

/** Generates plans that use every construct of {@link Plan}, over one fixed set of columns. */
final class TestPlans {
  private static final int SPAN_COUNT = 3;

  /** Start date, end date, two flags, a signed number, a wide number and a category. */
  static final List<Interval> RANGES =
      List.of(
          new Interval(-500, 65_000),
          new Interval(-500, 65_000),
          Interval.BOOLEAN,
          Interval.BOOLEAN,
          new Interval(-20, 200),
          new Interval(3, 100_000_000),
          new Interval(0, 4));

  private static final Expression START = getColumn(0);
  private static final List<Expression> INDEX_VALUES =
      List.of(getColumn(1), getColumn(4), getColumn(5), getColumn(6));

  private final Random random;
  private final boolean hasIndex;
  private final int limit;
  private final List<Plan.Variable> variables = new ArrayList<>();
  private final List<Expression> unitValues = new ArrayList<>();

  private TestPlans(Random random, boolean hasIndex, int limit) {
    this.random = random;
    this.hasIndex = hasIndex;
    this.limit = limit;
  }

  static Plan generatePlan(Random random) {
    boolean hasIndex = random.nextInt(4) > 0;
    return new TestPlans(random, hasIndex, hasIndex && random.nextInt(4) == 0 ? 3 : 1).buildPlan();
  }

  /** Returns a plan with up to {@code limit} units for each person. */
  static Plan generatePlan(Random random, int limit) {
    return new TestPlans(random, true, limit).buildPlan();
  }

  /** Dates are close, so that ties and window edges are common; so are the ranges' extremes. */
  static long[] generateRecord(Random random) {
    long[] record = RANGES.stream().mapToLong(range -> generateValue(random, range)).toArray();
    if (random.nextInt(20) > 0) {
      record[0] = 32_260L + random.nextInt(20);
      record[1] = record[0] + random.nextInt(4);
    }
    return record;
  }

  static Plan createPlan(
      Plan.Index index,
      List<Plan.Variable> variables,
      Tabulation tabulation,
      List<Release> releases) {
    List<RecordExpression> columns =
        IntStream.range(0, RANGES.size())
            .mapToObj(column -> RecordExpression.of(getColumn(column)))
            .toList();
    return new Plan(
        HashCode.fromLong(1),
        List.of("a"),
        columns,
        null,
        List.of(),
        index,
        variables,
        tabulation,
        releases,
        1L << 30);
  }

  /**
   * Adds the index filter as a selection, or, without an index, a flag that the plan then requires.
   */
  static Plan addSelection(Plan plan) {
    List<Plan.Variable> variables = new ArrayList<>(plan.variables());
    Tabulation tabulation = plan.tabulation();
    Expression condition = plan.index() == null ? getColumn(2) : plan.index().filter();
    if (plan.index() == null) {
      Expression exists = input(new Input.VariableValue(variables.size()), Interval.BOOLEAN);
      variables.add(
          new Plan.Variable(Aggregate.EXISTS, condition, false, TRUE, FALSE, Interval.BOOLEAN, 0));
      tabulation = tabulation.mapFilters(filter -> and(filter, exists));
    }
    return new Plan(
        plan.digest(),
        plan.sites(),
        plan.columns(),
        new Plan.Selection(List.of(condition), CapacityBudget.allocate(100, 1e-9).createNoise()),
        plan.episodes(),
        plan.index(),
        variables,
        tabulation,
        plan.releases(),
        plan.maxPersonCount());
  }

  static int getColumnIndex(Expression column) {
    return ((Input.SharedColumn) column.getInput()).index();
  }

  static Expression getColumn(int index) {
    return input(new Input.SharedColumn(index), RANGES.get(index));
  }

  private static long generateValue(Random random, Interval range) {
    return switch (random.nextInt(8)) {
      case 0 -> range.min();
      case 1 -> range.max();
      default -> random.nextLong(range.min(), range.max() + 1);
    };
  }

  private Plan buildPlan() {
    Plan.Index index = null;
    if (hasIndex) {
      index =
          new Plan.Index(
              pickFlag(), START, limit == 1 && random.nextBoolean(), limit, INDEX_VALUES);
      IntStream.range(1, INDEX_VALUES.size())
          .forEach(value -> unitValues.add(getIndexValue(value)));
    }
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      addVariable();
    }
    List<Tally> tallies = Stream.generate(this::pickTally).limit(1 + random.nextInt(3)).toList();
    Expression filter = random.nextBoolean() ? TRUE : not(less(pick(unitValues), constant(1)));
    return createPlan(index, variables, new Tabulation(filter, pickFactors(), tallies), List.of());
  }

  private void addVariable() {
    Expression filter =
        hasIndex && random.nextBoolean() ? and(pickFlag(), pickWindow()) : pickFlag();
    boolean excludesIndex = hasIndex && random.nextBoolean();
    Aggregate aggregate = pick(List.of(Aggregate.values()));
    Expression value = getColumn(4 + random.nextInt(3));
    Interval recordCounts = new Interval(0, Plan.MAX_RECORDS_PER_PERSON);
    Expression exists = declare(Aggregate.EXISTS, filter, excludesIndex, TRUE, Interval.BOOLEAN);
    unitValues.add(
        switch (aggregate) {
          case EXISTS -> exists;
          case COUNT -> declare(aggregate, filter, excludesIndex, TRUE, recordCounts);
          case SUM ->
              declare(
                  aggregate, filter, excludesIndex, value, value.getRange().multiply(recordCounts));
          case MIN_SPAN -> {
            Expression count = declare(Aggregate.COUNT, filter, excludesIndex, TRUE, recordCounts);
            Interval spans = new Interval(0, value.getRange().max() - value.getRange().min());
            yield select(
                less(count, constant(SPAN_COUNT)),
                FALSE,
                declare(aggregate, filter, excludesIndex, value, spans));
          }
          case MIN, MAX, FIRST, LAST ->
              select(
                  exists,
                  declare(aggregate, filter, excludesIndex, value, value.getRange()),
                  FALSE);
        });
  }

  private Expression declare(
      Aggregate aggregate,
      Expression filter,
      boolean excludesIndex,
      Expression value,
      Interval range) {
    Expression orderKey =
        aggregate == Aggregate.FIRST || aggregate == Aggregate.LAST ? START : FALSE;
    variables.add(
        new Plan.Variable(
            aggregate,
            filter,
            excludesIndex,
            value,
            orderKey,
            range,
            aggregate == Aggregate.MIN_SPAN ? SPAN_COUNT : 0));
    return input(new Input.VariableValue(variables.size() - 1), range);
  }

  private Expression pickFlag() {
    return pick(List.of(TRUE, getColumn(2), not(getColumn(3)), and(getColumn(2), getColumn(3))));
  }

  private Expression pickWindow() {
    Expression days = subtract(START, getIndexValue(0));
    Expression upperBound = less(days, constant(random.nextInt(-2, 8)));
    return random.nextBoolean() ? upperBound : and(upperBound, not(less(days, constant(-3))));
  }

  private Tally pickTally() {
    if (random.nextBoolean()) {
      return new Tabulation.Histogram(pickFactors(), limit > 1 && random.nextBoolean());
    }
    Expression left = pickOperand();
    return new Tabulation.ProductSum(left, pick(List.of(TRUE, constant(3), left, pickOperand())));
  }

  private Expression pickOperand() {
    long minimum = pick(List.of(0L, 0L, 7L));
    long span = pick(List.of(1L, 200L, 4_095L, 100_000_000L));
    return clamp(add(pick(unitValues), constant(minimum)), new Interval(minimum, minimum + span));
  }

  private List<Factor> pickFactors() {
    return Stream.generate(
            () -> {
              int levelCount = pick(List.of(1, 2, 3, 5, 11));
              Interval levels = new Interval(levelCount == 5 ? 1 : 0, levelCount - 1);
              return new Factor(clamp(pick(unitValues), levels), levelCount);
            })
        .limit(random.nextInt(3))
        .toList();
  }

  private static Expression getIndexValue(int index) {
    return input(new Input.IndexValue(index), INDEX_VALUES.get(index).getRange());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
