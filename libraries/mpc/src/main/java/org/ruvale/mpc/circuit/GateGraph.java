package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.mpc.circuit.Bit.Gate;

/**
 * The gates that some outputs depend on, in topological order, with equal gates merged. The order
 * depends only on the structure of the graph, so all parties obtain the same one. The inputs come
 * first.
 */
final class GateGraph {
  static final int NO_OPERAND = -1;
  private static final int ABSENT = -2;

  /** A gate whose operands are indices of earlier nodes. */
  record Node(Gate gate, int rowCount, int left, int right, @Nullable RowTerms terms) {}

  final List<Node> nodes = new ArrayList<>();
  final int inputCount;
  final int[] outputs;

  private final Object2IntMap<Bit> indexByBit =
      new Object2IntOpenCustomHashMap<>(new Bit.Identity());
  private final Object2IntMap<Node> indexByNode = new Object2IntOpenHashMap<>();

  GateGraph(List<Bit> inputs, List<Bit> outputs) {
    indexByBit.defaultReturnValue(ABSENT);
    indexByNode.defaultReturnValue(ABSENT);
    for (Bit input : inputs) {
      checkArgument(isInput(input), "inputs[%s] is not an input wire", nodes.size());
      checkArgument(
          indexByBit.put(input, nodes.size()) == ABSENT, "inputs[%s] is repeated", nodes.size());
      nodes.add(new Node(input.gate, input.rowCount, NO_OPERAND, NO_OPERAND, null));
    }
    this.inputCount = inputs.size();
    this.outputs = outputs.stream().mapToInt(this::addGates).toArray();
  }

  /** The stack is a path of wires without a node, so it has none twice. */
  private int addGates(Bit output) {
    int index = getIndex(output);
    Deque<Bit> stack = new ArrayDeque<>(index == ABSENT ? List.of(output) : List.of());
    while (!stack.isEmpty()) {
      Bit bit = stack.element();
      int left = getIndex(bit.left);
      int right = left == ABSENT ? NO_OPERAND : getIndex(bit.right);
      if (left == ABSENT || right == ABSENT) {
        stack.push(requireNonNull(left == ABSENT ? bit.left : bit.right));
      } else {
        checkArgument(!isInput(bit), "an output depends on an input that is not in inputs");
        index = addNode(bit, left, right);
        indexByBit.put(stack.pop(), index);
      }
    }
    return index;
  }

  private int addNode(Bit bit, int left, int right) {
    boolean isCommutative =
        bit.gate == Gate.XOR || (bit.gate == Gate.PRODUCT && isElementwise(bit, left, right));
    Node node =
        isCommutative && left > right
            ? new Node(bit.gate, bit.rowCount, right, left, bit.terms)
            : new Node(bit.gate, bit.rowCount, left, right, bit.terms);
    int existing = indexByNode.putIfAbsent(node, nodes.size());
    if (existing != ABSENT) {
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
    return bit == null ? NO_OPERAND : indexByBit.getInt(bit);
  }

  private static boolean isInput(Bit bit) {
    return bit.gate == Gate.INPUT || bit.gate == Gate.PUBLIC_INPUT;
  }
}
