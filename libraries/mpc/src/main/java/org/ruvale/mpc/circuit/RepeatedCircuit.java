package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.circuit.Bit.Gate;
import org.ruvale.mpc.circuit.GateGraph.Node;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A circuit that is compiled once and evaluated for several values of its parameters. The
 * <i>prologue</i> computes those values and every secret wire that depends on no parameter. The
 * <i>body</i> then runs once for each repetition. It is immutable and thread-safe.
 */
public final class RepeatedCircuit {
  private final SharedCircuit prologue;
  private final SharedCircuit body;
  private final int[] publicInputIndexes;
  private final int parameterCount;
  private final int repetitionCount;

  /**
   * Divides the gates of {@code outputs} between the prologue and the body.
   *
   * @param parameters secret input wires that are not in {@code inputs}
   * @param arguments for each repetition, one wire over {@code inputs} for each parameter
   */
  public RepeatedCircuit(
      int partyIndex,
      List<Bit> inputs,
      List<Bit> parameters,
      List<List<Bit>> arguments,
      List<Bit> outputs) {
    parameterCount = parameters.size();
    repetitionCount = arguments.size();
    publicInputIndexes =
        IntStream.range(0, inputs.size())
            .filter(index -> inputs.get(index).gate == Gate.PUBLIC_INPUT)
            .toArray();
    List<Bit> prologueOutputs = new ArrayList<>();
    for (List<Bit> values : arguments) {
      checkArgument(
          values.size() == parameterCount,
          "a repetition has %s arguments, expected %s",
          values.size(),
          parameterCount);
      for (int index = 0; index < parameterCount; index++) {
        prologueOutputs.add(values.get(index).broadcast(parameters.get(index).rowCount));
      }
    }
    var split = new Split(inputs, parameters, outputs);
    prologueOutputs.addAll(split.invariants);
    prologue = new SharedCircuit(partyIndex, inputs, prologueOutputs);
    List<Bit> bodyInputs = new ArrayList<>(parameters);
    bodyInputs.addAll(split.invariantInputs);
    IntStream.of(publicInputIndexes).mapToObj(inputs::get).forEach(bodyInputs::add);
    body = new SharedCircuit(partyIndex, bodyInputs, split.bodyOutputs);
  }

  public SharedCircuit getPrologue() {
    return prologue;
  }

  public SharedCircuit getBody() {
    return body;
  }

  public int getRepetitionCount() {
    return repetitionCount;
  }

  /** Returns the body's inputs for one repetition, given the prologue's inputs and outputs. */
  public List<SharedPlane> listBodyInputs(
      List<SharedPlane> inputs, List<SharedPlane> prologueOutputs, int repetition) {
    List<SharedPlane> planes =
        new ArrayList<>(
            prologueOutputs.subList(
                repetition * parameterCount, (repetition + 1) * parameterCount));
    planes.addAll(
        prologueOutputs.subList(repetitionCount * parameterCount, prologueOutputs.size()));
    IntStream.of(publicInputIndexes).mapToObj(inputs::get).forEach(planes::add);
    return planes;
  }

  /**
   * Copies a graph after its equal gates have merged, and replaces each <i>invariant</i>, a secret
   * wire that depends on no parameter, by an input where the body reads it. Public wires stay in
   * the body, where an AND with one is free.
   */
  private static final class Split {
    final List<Bit> invariants = new ArrayList<>();
    final List<Bit> invariantInputs = new ArrayList<>();
    final List<Bit> bodyOutputs;

    private final List<Bit> copies = new ArrayList<>();
    private final @Nullable Bit[] inputByInvariant;
    private final BitSet isSecret = new BitSet();
    private final BitSet isDependent = new BitSet();

    Split(List<Bit> inputs, List<Bit> parameters, List<Bit> outputs) {
      Stream.of(inputs, parameters).forEach(copies::addAll);
      var graph = new GateGraph(List.copyOf(copies), outputs);
      inputByInvariant = new Bit[graph.nodes.size()];
      isDependent.set(inputs.size(), graph.inputCount);
      for (int index = 0; index < graph.nodes.size(); index++) {
        Node node = graph.nodes.get(index);
        isSecret.set(index, node.gate() == Gate.INPUT || hasOperand(node, isSecret));
        if (index >= graph.inputCount) {
          isDependent.set(index, hasOperand(node, isDependent));
          copies.add(
              new Bit(
                  node.gate(),
                  node.rowCount(),
                  copyOperand(node.left(), index),
                  copyOperand(node.right(), index),
                  node.terms()));
        }
      }
      bodyOutputs = IntStream.of(graph.outputs).mapToObj(this::getBodyWire).toList();
    }

    private @Nullable Bit copyOperand(int operand, int reader) {
      if (operand == GateGraph.NO_OPERAND) {
        return null;
      }
      return isDependent.get(reader) ? getBodyWire(operand) : copies.get(operand);
    }

    private Bit getBodyWire(int index) {
      Bit copy = copies.get(index);
      if (isDependent.get(index) || !isSecret.get(index)) {
        return copy;
      }
      Bit input = inputByInvariant[index];
      if (input == null) {
        input = Bit.input(copy.rowCount);
        inputByInvariant[index] = input;
        invariants.add(copy);
        invariantInputs.add(input);
      }
      return input;
    }

    private static boolean hasOperand(Node node, BitSet nodes) {
      return (node.left() != GateGraph.NO_OPERAND && nodes.get(node.left()))
          || (node.right() != GateGraph.NO_OPERAND && nodes.get(node.right()));
    }
  }
}
