package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.circuit.Bit.Gate;

/**
 * The gates that some outputs depend on, in topological order, with equal gates merged. The order
 * depends only on the structure of the graph, so all parties obtain the same one. The inputs come
 * first.
 */
final class GateGraph {
  static final int NO_OPERAND = -1;

  /** A gate whose operands are indices of earlier nodes. */
  record Node(Gate gate, int rowCount, int left, int right, @Nullable RowTerms terms) {}

  final List<Node> nodes = new ArrayList<>();
  final int inputCount;
  final int[] outputs;

  private final IdentityHashMap<Bit, Integer> indexByBit = new IdentityHashMap<>();
  private final Map<Node, Integer> indexByNode = new HashMap<>();

  GateGraph(List<Bit> inputs, List<Bit> outputs) {
    for (Bit input : inputs) {
      checkArgument(isInput(input), "inputs[%s] is not an input wire", nodes.size());
      checkArgument(
          indexByBit.put(input, nodes.size()) == null, "inputs[%s] is repeated", nodes.size());
      nodes.add(new Node(input.gate, input.rowCount, NO_OPERAND, NO_OPERAND, null));
    }
    this.inputCount = inputs.size();
    this.outputs = outputs.stream().mapToInt(this::addGates).toArray();
  }

  private int addGates(Bit output) {
    Deque<Bit> stack = new ArrayDeque<>();
    stack.push(output);
    while (!stack.isEmpty()) {
      Bit bit = stack.element();
      if (indexByBit.containsKey(bit)) {
        stack.pop();
      } else if (bit.left != null && !indexByBit.containsKey(bit.left)) {
        stack.push(bit.left);
      } else if (bit.right != null && !indexByBit.containsKey(bit.right)) {
        stack.push(bit.right);
      } else {
        checkArgument(!isInput(bit), "an output depends on an input that is not in inputs");
        indexByBit.put(stack.pop(), addNode(bit));
      }
    }
    return getIndex(output);
  }

  private int addNode(Bit bit) {
    int left = getIndex(bit.left);
    int right = getIndex(bit.right);
    boolean isCommutative =
        bit.gate == Gate.XOR || (bit.gate == Gate.PRODUCT && isElementwise(bit, left, right));
    Node node =
        isCommutative && left > right
            ? new Node(bit.gate, bit.rowCount, right, left, bit.terms)
            : new Node(bit.gate, bit.rowCount, left, right, bit.terms);
    Integer existing = indexByNode.putIfAbsent(node, nodes.size());
    if (existing != null) {
      return existing;
    }
    nodes.add(node);
    return nodes.size() - 1;
  }

  private boolean isElementwise(Bit product, int left, int right) {
    return nodes.get(left).rowCount() == product.rowCount
        && nodes.get(right).rowCount() == product.rowCount
        && product.terms != null
        && product.terms.isAssignment
        && product.terms.runs.length == RowTerms.RUN_STRIDE;
  }

  private int getIndex(@Nullable Bit bit) {
    return bit == null ? NO_OPERAND : indexByBit.getOrDefault(bit, NO_OPERAND);
  }

  private static boolean isInput(Bit bit) {
    return bit.gate == Gate.INPUT || bit.gate == Gate.PUBLIC_INPUT;
  }
}
