package org.ruvale.mpc.circuit;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.Bit.Gate;
import org.ruvale.mpc.circuit.GateGraph.Node;

/**
 * Compiles a gate graph for one party.
 *
 * <p>The product of two replicated values is computed locally as a 3-of-3 additive share, and
 * linear gates work on additive shares too. Only resharing, which makes a value replicated again,
 * communicates. The compiler delays it to the node where the fewest rows need it, and schedules
 * each node in its earliest round. Both decisions are the same for all parties.
 */
final class ProgramCompiler {
  private static final int NONE = -1;
  private static final int REQUIRED = Integer.MAX_VALUE;

  /** The registers of a node. A public node has its plane in {@code own}. */
  private static final class Value {
    boolean isPublic;
    int own = NONE;
    int previous = NONE;
    int replicatedRound;
    int additive = NONE;
    int additiveRound;

    boolean isReplicated() {
      return own != NONE;
    }

    int getLastRound() {
      return Math.max(replicatedRound, additiveRound);
    }

    /** Prefers the replicated share, so that the older additive one can be released. */
    int getAdditive(int round) {
      return isReplicated() && replicatedRound <= round ? own : additive;
    }
  }

  private final GateGraph graph;
  private final int partyIndex;
  private final Value[] values;
  private final Instructions instructions;
  private int registerCount;

  private ProgramCompiler(GateGraph graph, int partyIndex, boolean isPlaintext) {
    this.graph = graph;
    this.partyIndex = partyIndex;
    this.values = new Value[graph.nodes.size()];
    this.instructions = new Instructions(2 * values.length);
    this.registerCount = 2 * graph.inputCount;
    for (int index = 0; index < values.length; index++) {
      Node node = graph.nodes.get(index);
      values[index] = new Value();
      values[index].isPublic =
          isPlaintext
              || (node.gate() != Gate.INPUT && isPublic(node.left()) && isPublic(node.right()));
    }
  }

  static Program compilePlaintext(List<Bit> inputs, List<Bit> outputs) {
    return new ProgramCompiler(new GateGraph(inputs, outputs), 0, true).compile(true);
  }

  static Program compileShared(int partyIndex, List<Bit> inputs, List<Bit> outputs) {
    return new ProgramCompiler(new GateGraph(inputs, outputs), partyIndex, false).compile(false);
  }

  private Program compile(boolean isPlaintext) {
    boolean[] isResharePoint = chooseResharePoints();
    for (int index = 0; index < values.length; index++) {
      Node node = graph.nodes.get(index);
      Value value = values[index];
      if (index < graph.inputCount) {
        value.own = 2 * index;
        value.previous = 2 * index + 1;
        value.additive = value.own;
      } else if (value.isPublic) {
        emitPublic(node, value);
      } else if (isMultiplication(node)) {
        emitMultiplication(node, value);
      } else {
        emitLinear(node, value);
      }
      if (!value.isReplicated() && isResharePoint[index]) {
        value.own = emit(Opcode.RESHARE, value.additiveRound, node, value.additive);
        value.previous = registerCount++;
        value.replicatedRound = value.additiveRound + 1;
      }
    }
    int[] outputRegisters = new int[2 * graph.outputs.length];
    int[] outputRowCounts = new int[graph.outputs.length];
    for (int output = 0; output < graph.outputs.length; output++) {
      Node node = graph.nodes.get(graph.outputs[output]);
      Value value = values[graph.outputs[output]];
      for (int share = 0; share < 2; share++) {
        int register = value.isPublic || share == 0 ? value.own : value.previous;
        boolean isZero = value.isPublic && !isPlaintext && partyIndex != share;
        outputRegisters[2 * output + share] = isZero ? emit(Opcode.ZERO, 0, node) : register;
      }
      outputRowCounts[output] = node.rowCount();
    }
    return new Program(
        instructions,
        graph.nodes.stream().limit(graph.inputCount).mapToInt(Node::rowCount).toArray(),
        registerCount,
        outputRegisters,
        outputRowCounts,
        computePeakRowCount());
  }

  /**
   * Returns the most rows that are alive between two rounds. It is computed from the nodes and not
   * from the instructions, so that it is the same for all parties.
   */
  private long computePeakRowCount() {
    int endRound = Arrays.stream(values).mapToInt(Value::getLastRound).max().orElse(0) + 1;
    int[] lastRounds = new int[values.length];
    for (int output : graph.outputs) {
      lastRounds[output] = endRound;
    }
    long[] changes = new long[endRound + 1];
    for (int index = values.length - 1; index >= graph.inputCount; index--) {
      Node node = graph.nodes.get(index);
      for (int operand : new int[] {node.left(), node.right()}) {
        if (operand != GateGraph.NO_OPERAND) {
          lastRounds[operand] = Math.max(lastRounds[operand], values[index].getLastRound());
        }
      }
      changes[values[index].additiveRound] += 2L * node.rowCount();
      changes[Math.max(lastRounds[index], values[index].additiveRound)] -= 2L * node.rowCount();
    }
    long peak = 0;
    long rowCount = 0;
    for (long change : changes) {
      rowCount += change;
      peak = Math.max(peak, rowCount);
    }
    return peak;
  }

  /**
   * Marks the operands of multiplications and the outputs, and each node whose own rows are cheaper
   * to reshare than those of the linear gates that read it.
   */
  private boolean[] chooseResharePoints() {
    int[] downstreamRows = new int[values.length];
    for (int output : graph.outputs) {
      downstreamRows[output] = REQUIRED;
    }
    boolean[] isResharePoint = new boolean[values.length];
    for (int index = values.length - 1; index >= 0; index--) {
      Node node = graph.nodes.get(index);
      isResharePoint[index] = downstreamRows[index] > node.rowCount();
      long cost =
          isMultiplication(node) ? REQUIRED : Math.min(downstreamRows[index], node.rowCount());
      for (int operand : new int[] {node.left(), node.right()}) {
        if (operand != GateGraph.NO_OPERAND) {
          downstreamRows[operand] = (int) Math.min(REQUIRED, downstreamRows[operand] + cost);
        }
      }
    }
    return isResharePoint;
  }

  private void emitPublic(Node node, Value value) {
    value.own =
        switch (node.gate()) {
          case CONSTANT -> emit(Opcode.ZERO, 0, node);
          case NOT -> emit(Opcode.NOT, 0, node, values[node.left()].own);
          case SUM -> emit(Opcode.SUM, 0, node, values[node.left()].own);
          case XOR -> emit(Opcode.XOR, 0, node, values[node.left()].own, values[node.right()].own);
          case PRODUCT ->
              emit(Opcode.AND, 0, node, values[node.left()].own, values[node.right()].own);
          case INPUT, PUBLIC_INPUT -> throw new IllegalStateException("an input has no gate");
        };
    value.additive = value.own;
  }

  private void emitMultiplication(Node node, Value value) {
    Value left = values[node.left()];
    Value right = values[node.right()];
    int round = Math.max(left.replicatedRound, right.replicatedRound);
    value.additive =
        emit(Opcode.MULTIPLY, round, node, left.own, left.previous, right.own, right.previous);
    value.additiveRound = round;
  }

  /** Emits the replicated and the additive form; {@link Program} drops the one that is unused. */
  private void emitLinear(Node node, Value value) {
    Value left = values[node.left()];
    Value right = node.right() == GateGraph.NO_OPERAND ? left : values[node.right()];
    if (left.isReplicated() && right.isReplicated()) {
      int round = Math.max(left.replicatedRound, right.replicatedRound);
      value.replicatedRound = round;
      value.own = emitOnShare(node, round, left.own, right.own, partyIndex == 0);
      value.previous =
          emitOnShare(
              node,
              round,
              left.isPublic ? left.own : left.previous,
              right.isPublic ? right.own : right.previous,
              partyIndex == 1);
    }
    int round = Math.max(left.additiveRound, right.additiveRound);
    value.additiveRound = round;
    value.additive =
        value.isReplicated() && value.replicatedRound <= round
            ? value.own
            : emitOnShare(
                node, round, left.getAdditive(round), right.getAdditive(round), partyIndex == 0);
  }

  /** Applies a linear gate to one share. A public addend goes into share 0 alone. */
  private int emitOnShare(Node node, int round, int left, int right, boolean isShareZero) {
    return switch (node.gate()) {
      case NOT -> isShareZero ? emit(Opcode.NOT, round, node, left) : left;
      case SUM -> emit(Opcode.SUM, round, node, left);
      case PRODUCT -> emit(Opcode.AND, round, node, left, right);
      case XOR -> {
        if (!isShareZero && (isPublic(node.left()) || isPublic(node.right()))) {
          yield isPublic(node.left()) ? right : left;
        }
        yield emit(Opcode.XOR, round, node, left, right);
      }
      case CONSTANT, INPUT, PUBLIC_INPUT ->
          throw new IllegalStateException(node.gate() + " is not a linear gate");
    };
  }

  private int emit(Opcode opcode, int round, Node node, int... operands) {
    boolean hasTerms = opcode == Opcode.SUM || opcode == Opcode.AND || opcode == Opcode.MULTIPLY;
    RowTerms terms = hasTerms ? requireNonNull(node.terms()) : null;
    instructions.addInstruction(opcode, round, registerCount, node.rowCount(), operands, terms);
    return registerCount++;
  }

  private boolean isMultiplication(Node node) {
    return node.gate() == Gate.PRODUCT && !isPublic(node.left()) && !isPublic(node.right());
  }

  private boolean isPublic(int operand) {
    return operand == GateGraph.NO_OPERAND || values[operand].isPublic;
  }
}
