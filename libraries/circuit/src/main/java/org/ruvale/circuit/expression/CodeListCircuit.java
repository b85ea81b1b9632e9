package org.ruvale.circuit.expression;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.query.schema.CodeLiteral;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.CodeRange;

/**
 * {@code has_code} and {@code has_exact_code} on secret-shared code lists, for sites that keep
 * standby shares. A list is a fixed number of slots, and a slot holds one code or only zeros.
 *
 * <p>A character is two base-6 digits. In the first characters, which most patterns are limited to,
 * each digit is one-hot, so that a test for any set of characters communicates one bit. The later
 * digits are binary, which takes half the planes. The patterns form a trie whose branches are
 * disjoint, so the branches are joined by XOR, which is free.
 *
 * <p>Those characters are the normalized code. Its spelling follows them: two bits for each stored
 * character say whether it is a lower-case letter, a dot or a hyphen.
 */
public final class CodeListCircuit {
  private static final int BASE = 6;
  private static final int SYMBOL_COUNT = BASE * BASE;
  private static final int ONE_HOT_LENGTH = 3;
  private static final int BINARY_DIGIT_WIDTH = 3;

  /** The symbol after a code's last character. */
  private static final int END = SYMBOL_COUNT;

  private static final int SPELLING_WIDTH = 2;

  /**
   * The sizes of a slot.
   *
   * @param codeLength the most letters and digits
   * @param spellingLength the most characters with punctuation; 0 if all codes are normalized
   */
  public record SlotFormat(int codeLength, int spellingLength) {
    public int getWidth() {
      return getFirstPlane(codeLength) + SPELLING_WIDTH * spellingLength;
    }
  }

  /**
   * What remains of a range after a prefix. An empty bound no longer restricts the code.
   *
   * @param isWhole whether the code must equal both bounds, and so end with them
   */
  private record Bounds(String first, String last, boolean isWhole) {}

  /** A node of the trie: the codes that continue with a branch's symbols and match its child. */
  private record Node(List<Branch> branches) {
    static final Node ACCEPT = new Node(List.of());
  }

  /** Bit s of {@code symbols} stands for symbol s. */
  private record Branch(long symbols, Node child) {}

  private CodeListCircuit() {}

  /** Returns the first plane of the normalized code's character at {@code position}. */
  private static int getFirstPlane(int position) {
    int oneHotLength = Math.min(position, ONE_HOT_LENGTH);
    return 2 * (oneHotLength * BASE + (position - oneHotLength) * BINARY_DIGIT_WIDTH);
  }

  /** Returns the planes of a slot that are 1 for a code that fits {@code format}. */
  public static int[] listSetBits(String storedCode, SlotFormat format) {
    IntStream.Builder planes = IntStream.builder();
    List<Boolean> spelling = encodeSpelling(storedCode);
    IntStream.range(0, spelling.size())
        .filter(spelling::get)
        .forEach(bit -> planes.add(getFirstPlane(format.codeLength()) + bit));
    String code = CodeRange.normalizeCode(storedCode);
    for (int position = 0; position < code.length(); position++) {
      int symbol = getSymbol(code.charAt(position));
      int firstPlane = getFirstPlane(position);
      if (position < ONE_HOT_LENGTH) {
        planes.add(firstPlane + symbol / BASE).add(firstPlane + BASE + symbol % BASE);
      } else {
        int bits = (symbol / BASE + 1) | (symbol % BASE + 1) << BINARY_DIGIT_WIDTH;
        IntStream.range(0, 2 * BINARY_DIGIT_WIDTH)
            .filter(bit -> (bits >> bit & 1) == 1)
            .forEach(bit -> planes.add(firstPlane + bit));
      }
    }
    return planes.build().toArray();
  }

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
    List<Bit> matches = new ArrayList<>();
    boundsBySpelling.forEach((spelling, bounds) -> {
      Node root = buildTrie(bounds, format.codeLength());
      slots.forEach(
          slot -> matches.add(matchNode(root, slot, 0).and(matchSpelling(spelling, slot, format))));
    });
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
      bits.addAll(encodeSpelling(text));
      while (!isPrefix && bits.size() < SPELLING_WIDTH * format.spellingLength()) {
        bits.add(false);
      }
    }
    return bits;
  }

  private static List<Boolean> encodeSpelling(String code) {
    List<Boolean> bits = new ArrayList<>();
    code.chars()
        .forEach(character -> {
          bits.add(Character.isLowerCase(character) || character == '-');
          bits.add(!Character.isLetterOrDigit(character));
        });
    return bits;
  }

  /** The bits past the slot's spelling are 0 in every code that fits it. */
  private static Bit matchSpelling(List<Boolean> bits, IntFunction<Bit> slot, SlotFormat format) {
    return Bit.andAll(
        IntStream.range(0, bits.size())
            .mapToObj(bit ->
                (bit < SPELLING_WIDTH * format.spellingLength()
                        ? slot.apply(getFirstPlane(format.codeLength()) + bit)
                        : Bit.ZERO)
                    .xor(Bit.constant(!bits.get(bit))))
            .toList());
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

  private static Bit matchNode(Node node, IntFunction<Bit> slot, int position) {
    Bit match = Bit.constant(node.branches().isEmpty());
    for (Branch branch : node.branches()) {
      Bit rest = matchNode(branch.child(), slot, position + 1);
      match = match.xor(matchSymbols(branch.symbols(), slot, position).and(rest));
    }
    return match;
  }

  private static Bit matchSymbols(long symbols, IntFunction<Bit> slot, int position) {
    if ((symbols >> END & 1) == 1) {
      return matchSymbols(~symbols & ((1L << END) - 1), slot, position).not();
    }
    int allDigits = (1 << BASE) - 1;
    Map<Integer, Integer> highDigitsByLowDigits = new LinkedHashMap<>();
    for (int high = 0; high < BASE; high++) {
      highDigitsByLowDigits.merge(
          (int) (symbols >> (high * BASE)) & allDigits, 1 << high, Integer::sum);
    }
    highDigitsByLowDigits.remove(0);
    Bit match = Bit.ZERO;
    for (var entry : highDigitsByLowDigits.entrySet()) {
      Bit low =
          entry.getKey() == allDigits ? Bit.ONE : matchDigits(entry.getKey(), slot, position, 1);
      match = match.xor(matchDigits(entry.getValue(), slot, position, 0).and(low));
    }
    return match;
  }

  /** Tests the high ({@code digitIndex} 0) or the low digit of a character against a set. */
  private static Bit matchDigits(int digits, IntFunction<Bit> slot, int position, int digitIndex) {
    boolean isOneHot = position < ONE_HOT_LENGTH;
    int firstPlane = getFirstPlane(position) + digitIndex * (isOneHot ? BASE : BINARY_DIGIT_WIDTH);
    Bit match = Bit.ZERO;
    for (int digit = 0; digit < BASE; digit++) {
      if ((digits >> digit & 1) == 1) {
        match =
            match.xor(
                isOneHot
                    ? slot.apply(firstPlane + digit)
                    : matchBinary(digit + 1, slot, firstPlane));
      }
    }
    return match;
  }

  private static Bit matchBinary(int value, IntFunction<Bit> slot, int firstPlane) {
    return Bit.andAll(
        IntStream.range(0, BINARY_DIGIT_WIDTH)
            .mapToObj(
                bit -> slot.apply(firstPlane + bit).xor(Bit.constant((value >> bit & 1) == 0)))
            .toList());
  }

  private static int getSymbol(char character) {
    return Character.digit(character, SYMBOL_COUNT);
  }
}
