package org.ruvale.mpc.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.SharedPlane;

class SharedCircuitTest {
  private static final int WORD_COUNT = 19;

  @Test
  void arithmeticEqualsJavasOperators() {
    checkOperator((a, b) -> a.add(b, 8), (a, b) -> a + b);
    checkOperator((a, b) -> a.addInFewRounds(b, 7), (a, b) -> (a + b) & 127);
    checkOperator((a, b) -> a.subtract(b, 9), (a, b) -> (a - b) & 511);
    checkOperator((a, b) -> a.multiply(b, 12), (a, b) -> a * b);
    checkOperator((a, _) -> a.multiply(a, 14), (a, _) -> a * a);
    checkOperator(
        (a, b) -> BitVector.sum(List.of(a, b, a, BitVector.constant(5)), 9),
        (a, b) -> 2 * a + b + 5);
    checkOperator((a, b) -> BitVector.of(a.lessThan(b)), (a, b) -> a < b ? 1 : 0);
    checkOperator((a, b) -> BitVector.of(b.lessThanInFewRounds(a)), (a, b) -> b < a ? 1 : 0);
    checkOperator((a, b) -> BitVector.of(a.equalTo(b)), (a, b) -> a == b ? 1 : 0);
    checkOperator((a, b) -> new BitVector(b.decode(a.getBit(0), 32)), (a, b) -> (a & 1) << b);
  }

  @Test
  void randomGraphsOfPublicAndSecretWiresEqualPlaintext() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      List<Bit> inputs = List.of(Bit.input(4), Bit.input(4), Bit.input(), Bit.publicInput(4));
      List<Bit> wires = new ArrayList<>(inputs);
      wires.addAll(List.of(Bit.ZERO, Bit.ONE));
      for (int gate = 0; gate < 60; gate++) {
        Bit left = wires.get(random.nextInt(wires.size()));
        Bit right = wires.get(random.nextInt(wires.size()));
        wires.add(
            switch (random.nextInt(6)) {
              case 0 -> left.and(right);
              case 1 -> left.or(right);
              case 2 -> left.not();
              case 3 -> left.sumRows(Rows.createGather(4, _ -> random.nextInt(5) - 1));
              case 4 -> left.sumProducts(right, Rows.createReduction(4));
              default -> left.xor(right);
            });
      }
      List<Bit> outputs = random.ints(12, 0, wires.size()).mapToObj(wires::get).toList();
      evaluateBothWays(inputs, outputs, Shares.generatePlanes(random, 4, 4 * WORD_COUNT));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6, 7, 8, 33, 1_000})
  void countsRowsWithAboutOneBitForEachRow(int rowCount) {
    Bit input = Bit.input(rowCount);
    BitVector count = Rows.countRows(input, rowCount);
    long[][] planes = Shares.generatePlanes(new Random(1), 1, rowCount * WORD_COUNT);
    for (int row = 0; row < rowCount; row++) {
      planes[0][row * WORD_COUNT] |= 1;
    }
    long[][] counts = evaluateBothWays(List.of(input), count.bits(), planes);
    for (int lane = 0; lane < 64 * WORD_COUNT; lane++) {
      long expected = 0;
      for (int row = 0; row < rowCount; row++) {
        expected += Shares.readLane(planes, 0, 1, row * 64 * WORD_COUNT + lane);
      }
      assertThat(Shares.readLane(counts, 0, count.getWidth(), lane)).isEqualTo(expected);
    }
    assertThat(new SharedCircuit(0, List.of(input), count.bits()).getSentBitsPerLane())
        .isLessThan(rowCount * 21 / 20 + 30);
  }

  /** The operands' bits differ at most indexes, so that long carries are common. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 7, 11, 12, 13, 16, 17, 31, 62})
  void blockAddersAndComparatorsEqualJavasOperators(int width) {
    BitVector inputs = BitVector.input(2 * width);
    BitVector left = inputs.resize(width);
    BitVector right = inputs.shiftRight(width);
    List<Bit> outputs = new ArrayList<>(left.addInBlocks(right, width + 1).bits());
    outputs.add(left.lessThan(right.map(Bit::not)));
    Random random = new Random(width);
    long[][] planes = Shares.generatePlanes(random, 2 * width, WORD_COUNT);
    for (int bit = 0; bit < width; bit++) {
      for (int word = 0; word < WORD_COUNT; word++) {
        planes[width + bit][word] =
            ~planes[bit][word] ^ random.longs(3).reduce(-1, (x, y) -> x & y);
      }
    }

    long[][] results = evaluateBothWays(inputs.bits(), outputs, planes);

    for (int lane = 0; lane < 64 * WORD_COUNT; lane++) {
      long a = Shares.readLane(planes, 0, width, lane);
      long b = Shares.readLane(planes, width, width, lane);
      assertThat(Shares.readLane(results, 0, width + 1, lane)).isEqualTo(a + b);
      assertThat(Shares.readLane(results, width + 1, 1, lane))
          .isEqualTo(a < (1L << width) - 1 - b ? 1 : 0);
    }
    assertThat(new SharedCircuit(0, inputs.bits(), outputs).getRoundCount())
        .isLessThanOrEqualTo((int) (2 * Math.sqrt(width + 1)));
  }

  @Test
  void sumOfProductsCostsOneBitAndAComparisonOneForEachBit() {
    BitVector inputs = BitVector.input(32);
    BitVector left = inputs.resize(16);
    BitVector right = inputs.shiftRight(16);
    Bit innerProduct = Bit.ZERO;
    for (int bit = 0; bit < 16; bit++) {
      innerProduct = innerProduct.xor(left.getBit(bit).and(right.getBit(bit)));
    }
    assertThat(new SharedCircuit(0, inputs.bits(), List.of(innerProduct)).getSentBitsPerLane())
        .isOne();
    assertThat(
            new SharedCircuit(0, inputs.bits(), List.of(left.lessThan(right))).getSentBitsPerLane())
        .isEqualTo(16);
  }

  @Test
  void rejectsAnUnlistedInput() {
    assertThatThrownBy(() -> new PlaintextCircuit(List.of(), List.of(Bit.input().not())))
        .hasMessageContaining("not in inputs");
  }

  private static void checkOperator(
      BinaryOperator<BitVector> operator, LongBinaryOperator expected) {
    BitVector inputs = BitVector.input(12);
    BitVector result = operator.apply(inputs.resize(7), inputs.shiftRight(7));
    long[][] planes = Shares.generatePlanes(new Random(1), 12, WORD_COUNT);
    long[][] outputs = evaluateBothWays(inputs.bits(), result.bits(), planes);
    for (int lane = 0; lane < 64 * WORD_COUNT; lane++) {
      assertThat(Shares.readLane(outputs, 0, result.getWidth(), lane))
          .isEqualTo(
              expected.applyAsLong(
                  Shares.readLane(planes, 0, 7, lane), Shares.readLane(planes, 7, 5, lane)));
    }
  }

  private static long[][] evaluateBothWays(List<Bit> inputs, List<Bit> outputs, long[][] planes) {
    long[][] expected = new PlaintextCircuit(inputs, outputs).evaluate(planes, WORD_COUNT);
    List<List<SharedPlane>> results =
        new InMemoryNetwork()
            .runParties(party -> {
              List<SharedPlane> shares =
                  new ArrayList<>(Shares.sharePlanes(planes, party.getIndex(), 1));
              for (int input = 0; input < planes.length; input++) {
                if (inputs.get(input).gate == Bit.Gate.PUBLIC_INPUT) {
                  shares.set(input, SharedPlane.wrapPublic(planes[input]));
                }
              }
              return new SharedCircuit(party.getIndex(), inputs, outputs)
                  .evaluate(party, shares, WORD_COUNT);
            });
    for (int output = 0; output < expected.length; output++) {
      assertThat(Shares.reconstructPlane(results, output)).isEqualTo(expected[output]);
    }
    return expected;
  }
}
