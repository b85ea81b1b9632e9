package org.ruvale.circuit.expression;

import static org.ruvale.circuit.expression.SlotFormat.END;
import static org.ruvale.circuit.expression.SlotFormat.SPELLING_WIDTH;
import static org.ruvale.circuit.expression.SlotFormat.SYMBOL_COUNT;
import static org.ruvale.circuit.expression.SlotFormat.getSymbol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.query.schema.CodeLiteral;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;

/**
 * {@code has_code} and {@code has_exact_code} on secret-shared code lists, for sites that keep
 * standby shares. A list is a fixed number of slots in a {@link SlotFormat}.
 *
 * <p>The patterns form a trie whose branches are disjoint, so the branches are joined by XOR, which
 * is free. A few short prefixes need fewer gates with {@link PrefixMarkers}.
 */
public final class CodeListCircuit {
  /**
   * What remains of a range after a prefix. An empty bound no longer restricts the code.
   *
   * @param isWhole whether the code must equal both bounds, and so end with them
   */
  private record Bounds(String first, String last, boolean isWhole) {}

  /** A node of the trie: the codes that continue with a branch's symbols and match its child. */
  private record Node(List<Branch> branches) {
    static final Node ACCEPT = new Node(List.of());

    /** Returns the nodes whose result is a product, each of which communicates one bit. */
    long countInnerNodes() {
      long childCount = branches.stream().filter(x -> !x.child().branches().isEmpty()).count();
      return childCount == 0
          ? 0
          : 1 + branches.stream().mapToLong(x -> x.child().countInnerNodes()).sum();
    }
  }

  /** Bit s of {@code symbols} stands for symbol s. */
  private record Branch(long symbols, Node child) {}

  private CodeListCircuit() {}

  /**
   * Returns whether any of the {@code slots} holds a code that matches any of the {@code patterns}.
   *
   * @param slots each returns the wire of one of its planes; it is asked only for those needed
   */
  public static Bit hasCode(
      List<IntFunction<Bit>> slots, SlotFormat format, List<? extends CodePattern> patterns) {
    Map<List<Boolean>, List<Bounds>> boundsBySpelling = new LinkedHashMap<>();
    for (CodePattern pattern : patterns) {
      boundsBySpelling
          .computeIfAbsent(getRequiredSpelling(pattern, format), _ -> new ArrayList<>())
          .add(getBounds(pattern));
    }
    Map<List<Boolean>, Node> rootsBySpelling = new LinkedHashMap<>();
    boundsBySpelling.forEach((spelling, bounds) ->
        rootsBySpelling.put(spelling, buildTrie(bounds, format.codeLength())));
    // Each first character has a gate, and the root's last branch stands for the OR over the slots.
    long trieGateCount =
        rootsBySpelling.values().stream()
            .mapToLong(root -> slots.size() * (root.branches().size() + root.countInnerNodes()))
            .sum();
    Optional<PrefixMarkers> markers =
        PrefixMarkers.findPrefixes(patterns)
            .filter(x -> format.hasMarkers() && x.countGates(slots.size()) < trieGateCount);
    if (markers.isPresent()) {
      return markers.get().matchSlots(slots, format);
    }
    List<Bit> matches = new ArrayList<>();
    rootsBySpelling.forEach((spelling, root) ->
        slots.forEach(slot ->
            matches.add(
                matchNode(root, slot, format, 0).and(format.matchSpelling(spelling, slot)))));
    return Bit.orAll(matches);
  }

  private static Bounds getBounds(CodePattern pattern) {
    return switch (pattern) {
      case CodeRange(String first, String last) -> new Bounds(first, last, false);
      case CodeLiteral(String text, boolean isPrefix) ->
          new Bounds(CodeRange.normalizeCode(text), CodeRange.normalizeCode(text), !isPrefix);
    };
  }

  /** Returns the first spelling bits of every code that matches {@code pattern}. */
  private static List<Boolean> getRequiredSpelling(CodePattern pattern, SlotFormat format) {
    List<Boolean> bits = new ArrayList<>();
    if (pattern instanceof CodeLiteral(String text, boolean isPrefix)) {
      bits.addAll(SlotFormat.encodeSpelling(text));
      while (!isPrefix && bits.size() < SPELLING_WIDTH * format.spellingLength()) {
        bits.add(false);
      }
    }
    return bits;
  }

  private static Node buildTrie(List<Bounds> ranges, int remainingLength) {
    Map<List<Bounds>, Long> symbolsByRemainder = new LinkedHashMap<>();
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      symbolsByRemainder.merge(consumeSymbol(ranges, symbol), 1L << symbol, Long::sum);
    }
    long acceptedSymbols = acceptsEnd(ranges) ? 1L << END : 0;
    List<Branch> branches = new ArrayList<>();
    for (var entry : symbolsByRemainder.entrySet()) {
      List<Bounds> remainder = entry.getKey();
      if (remainder.contains(new Bounds("", "", false))
          || (remainingLength == 1 && acceptsEnd(remainder))) {
        acceptedSymbols |= entry.getValue();
      } else if (remainingLength > 1 && !remainder.isEmpty()) {
        branches.add(new Branch(entry.getValue(), buildTrie(remainder, remainingLength - 1)));
      }
    }
    branches.add(new Branch(acceptedSymbols, Node.ACCEPT));
    return new Node(branches);
  }

  private static boolean acceptsEnd(List<Bounds> ranges) {
    return ranges.stream().anyMatch(range -> range.first().isEmpty());
  }

  private static List<Bounds> consumeSymbol(List<Bounds> ranges, int symbol) {
    List<Bounds> remainder = new ArrayList<>();
    for (Bounds range : ranges) {
      if (range.isWhole() && range.first().isEmpty()) {
        continue;
      }
      int min = range.first().isEmpty() ? -1 : getSymbol(range.first().charAt(0));
      int max = range.last().isEmpty() ? SYMBOL_COUNT : getSymbol(range.last().charAt(0));
      if (min <= symbol && symbol <= max) {
        remainder.add(
            new Bounds(
                symbol == min ? range.first().substring(1) : "",
                symbol == max ? range.last().substring(1) : "",
                range.isWhole()));
      }
    }
    return remainder;
  }

  private static Bit matchNode(Node node, IntFunction<Bit> slot, SlotFormat format, int position) {
    Bit match = Bit.constant(node.branches().isEmpty());
    for (Branch branch : node.branches()) {
      Bit rest = matchNode(branch.child(), slot, format, position + 1);
      match = match.xor(format.matchSymbols(branch.symbols(), slot, position).and(rest));
    }
    return match;
  }
}
