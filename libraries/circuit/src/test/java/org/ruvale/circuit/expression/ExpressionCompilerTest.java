package org.ruvale.circuit.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.query.expression.ColumnEncoding.DATE_RANGE;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;

class ExpressionCompilerTest {
  private static final int LANE_COUNT = 128;

  /** An expression and its value in each lane, computed with Java's own operators. */
  private record Sample(Expression expression, long[] values) {
    Sample(Expression expression, IntToLongFunction valueInLane) {
      this(expression, IntStream.range(0, LANE_COUNT).mapToLong(valueInLane).toArray());
    }
  }

  private final Map<Input, long[][]> inputPlanes = new HashMap<>();

  @Test
  void randomExpressionsEqualIntegerArithmetic() {
    int checkedCount = 0;
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      var samples = new ArrayList<Sample>();
      for (int i = 0; i < 6; i++) {
        samples.add(createRandomInput(random, i));
      }
      for (int i = 0; i < 40; i++) {
        try {
          samples.add(applyRandomOperator(random, samples));
          checkedCount++;
        } catch (ArithmeticException overflow) {
          assertThat(overflow).hasMessageFindingMatch("overflow|60 bits");
        }
      }
      checkSamples(samples);
    }
    assertThat(checkedCount).isGreaterThan(15_000);
  }

  @Test
  void yearAndMonthAreRightForEveryDay() {
    for (Interval range : List.of(DATE_RANGE, new Interval(-800_000, -700_000))) {
      long[] days = LongStream.rangeClosed(range.min(), range.max()).toArray();
      Expression date = createInput(0, range, days);
      checkSamples(
          List.of(
              new Sample(
                  Expressions.year(date),
                  LongStream.of(days).map(day -> LocalDate.ofEpochDay(day).getYear()).toArray()),
              new Sample(
                  Expressions.month(date),
                  LongStream.of(days)
                      .map(x -> LocalDate.ofEpochDay(x).getMonthValue())
                      .toArray())));
    }
  }

  @Test
  void windowsOnOneAnchorShareTheirGates() {
    Map<Input, BitVector> inputs =
        Map.of(
            new Input.SharedColumn(0), BitVector.input(16),
            new Input.IndexValue(0), BitVector.input(16));
    Expression days =
        Expressions.subtract(
            Expressions.input(new Input.SharedColumn(0), DATE_RANGE),
            Expressions.input(new Input.IndexValue(0), DATE_RANGE));
    var compiler = new ExpressionCompiler(inputs::get);
    List<Bit> outputs =
        LongStream.of(1, 31, 91)
            .mapToObj(
                x -> compiler.compileCondition(Expressions.less(days, Expressions.constant(x))))
            .toList();
    List<Bit> wires = inputs.values().stream().flatMap(x -> x.bits().stream()).toList();

    assertThat(new SharedCircuit(0, wires, outputs.subList(0, 2)).getSentBitsPerLane())
        .isLessThanOrEqualTo(31);
    assertThat(new SharedCircuit(0, wires, outputs).getSentBitsPerLane()).isLessThanOrEqualTo(40);
  }

  private Sample createRandomInput(Random random, int index) {
    long min = random.nextBoolean() ? 0 : random.nextLong(-1000, 1000);
    var range =
        new Interval(min, min + 1 + random.nextLong(1L << random.nextInt(index == 0 ? 58 : 12)));
    if (index >= 4) {
      long value = random.nextLong(-40, 40);
      return new Sample(Expressions.constant(value), _ -> value);
    }
    long[] values = random.longs(LANE_COUNT, range.min(), range.max() + 1).toArray();
    for (int lane = 0; lane < 16; lane++) {
      values[lane] = (lane >> index) % 2 == 0 ? range.min() : range.max();
    }
    return new Sample(createInput(index, range, values), values);
  }

  private static Sample applyRandomOperator(Random random, List<Sample> samples) {
    Sample first = samples.get(random.nextInt(samples.size()));
    Sample second = samples.get(random.nextInt(samples.size()));
    Sample third = samples.get(random.nextInt(samples.size()));
    Expression a = first.expression;
    Expression b = second.expression;
    long[] x = first.values;
    long[] y = second.values;
    long[] z = third.values;
    long pivot = z[random.nextInt(LANE_COUNT)];
    Expression c = Expressions.less(third.expression, Expressions.constant(pivot));
    long divisor = 1L + random.nextInt(100);
    int width = random.nextInt(10);
    List<Long> edges = random.ints(5, 0, LANE_COUNT).mapToLong(i -> x[i]).sorted().boxed().toList();
    List<Long> levels = random.longs(6, -3, 9).boxed().toList();
    return switch (random.nextInt(14)) {
      case 0 -> new Sample(Expressions.add(a, b), i -> x[i] + y[i]);
      case 1 -> new Sample(Expressions.subtract(a, b), i -> x[i] - y[i]);
      case 2 -> new Sample(Expressions.multiply(a, b), i -> x[i] * y[i]);
      case 3 -> new Sample(Expressions.less(a, b), i -> x[i] < y[i] ? 1 : 0);
      case 4 -> new Sample(Expressions.equal(a, b), i -> x[i] == y[i] ? 1 : 0);
      case 5 -> new Sample(Expressions.min(a, b), i -> Math.min(x[i], y[i]));
      case 6 -> new Sample(Expressions.max(a, b), i -> Math.max(x[i], y[i]));
      case 7 -> new Sample(Expressions.select(c, a, b), i -> z[i] < pivot ? x[i] : y[i]);
      case 8 -> new Sample(Expressions.divide(a, divisor), i -> Math.floorDiv(x[i], divisor));
      case 9 -> new Sample(Expressions.remainder(a, divisor), i -> Math.floorMod(x[i], divisor));
      case 10 ->
          new Sample(
              Expressions.wrap(a, pivot, width),
              i -> pivot + Math.floorMod(x[i] - pivot, 1L << width));
      case 11 ->
          new Sample(
              Expressions.and(c, Expressions.lessOrEqual(a, b)),
              i -> z[i] < pivot && x[i] <= y[i] ? 1 : 0);
      case 12 ->
          new Sample(
              Expressions.or(c, Expressions.equal(a, Expressions.constant(x[0]))),
              i -> z[i] < pivot || x[i] == x[0] ? 1 : 0);
      default ->
          new Sample(
              Expressions.step(a, edges, levels),
              i -> levels.get((int) edges.stream().filter(edge -> edge <= x[i]).count()));
    };
  }

  private Expression createInput(int index, Interval range, long[] values) {
    long[][] planes = new long[range.getWidth()][Math.ceilDiv(values.length, Long.SIZE)];
    for (int lane = 0; lane < values.length; lane++) {
      for (int bit = 0; bit < planes.length; bit++) {
        planes[bit][lane / Long.SIZE] |= ((values[lane] - range.min()) >>> bit & 1) << lane;
      }
    }
    inputPlanes.put(new Input.SharedColumn(index), planes);
    return Expressions.input(new Input.SharedColumn(index), range);
  }

  private void checkSamples(List<Sample> samples) {
    int laneCount = samples.getFirst().values.length;
    long[][][] results =
        ExpressionCircuit.compile(samples.stream().map(Sample::expression).toList())
            .evaluate(inputPlanes::get, Math.ceilDiv(laneCount, Long.SIZE));
    for (int i = 0; i < results.length; i++) {
      Sample sample = samples.get(i);
      long[] actual = new long[laneCount];
      for (int lane = 0; lane < laneCount; lane++) {
        actual[lane] = sample.expression.getRange().min();
        for (int bit = 0; bit < results[i].length; bit++) {
          actual[lane] += (results[i][bit][lane / Long.SIZE] >>> lane & 1) << bit;
        }
      }
      assertThat(actual).as(sample.expression::toString).isEqualTo(sample.values);
      assertThat(sample.expression.getRange().contains(Interval.enclose(actual))).isTrue();
    }
  }
}
