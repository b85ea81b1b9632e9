package org.ruvale.circuit.expression;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.query.schema.CodeRange;

/**
 * The planes of one slot of a secret-shared code list, which holds one code or only zeros.
 *
 * <p>The normalized code comes first. A character is two base-6 digits. In the first characters,
 * which most patterns are limited to, each digit is one-hot, so that a test for any set of
 * characters communicates one bit. The later digits are binary, which takes half the planes. The
 * spelling follows: two bits for each stored character say whether it is a lower-case letter, a dot
 * or a hyphen.
 *
 * @param codeLength the most letters and digits
 * @param spellingLength the most characters with punctuation; 0 if all codes are normalized
 * @param hasMarkers the format for ICD-10, which still holds any code. Characters 2 to 4 have a
 *     plane for each decimal digit, so that a test for digits is free, and the planes of {@link
 *     PrefixMarkers} end the slot. {@code codeLength} is then at least {@link #MAX_MARKED_LENGTH}
 */
public record SlotFormat(int codeLength, int spellingLength, boolean hasMarkers) {
  public static final int MAX_MARKED_LENGTH = 4;
  static final int MIN_MARKED_LENGTH = 3;
  static final int SYMBOL_COUNT = 36;

  /** The symbol after a code's last character. */
  static final int END = SYMBOL_COUNT;

  static final int SPELLING_WIDTH = 2;

  private static final int BASE = 6;
  private static final int ONE_HOT_LENGTH = 3;
  private static final int BINARY_DIGIT_WIDTH = 3;
  private static final int DECIMAL_DIGIT_COUNT = 10;
  private static final int LETTER_WIDTH = 5;

  private enum Encoding {
    ONE_HOT(2 * BASE),
    BINARY(2 * BINARY_DIGIT_WIDTH),
    /** A plane for each decimal digit, one for all letters, and the letter's index in binary. */
    DECIMAL(DECIMAL_DIGIT_COUNT + 1 + LETTER_WIDTH);

    final int width;

    Encoding(int width) {
      this.width = width;
    }
  }

  public int getWidth() {
    return getMarkerPlane(hasMarkers ? MAX_MARKED_LENGTH + 1 : MIN_MARKED_LENGTH, 0);
  }

  /** Returns the planes that are 1 for a code that fits this format, except its markers. */
  public int[] listSetBits(String storedCode) {
    IntStream.Builder planes = IntStream.builder();
    List<Boolean> spelling = encodeSpelling(storedCode);
    IntStream.range(0, spelling.size())
        .filter(spelling::get)
        .forEach(bit -> planes.add(getFirstPlane(codeLength) + bit));
    String code = CodeRange.normalizeCode(storedCode);
    for (int position = 0, firstPlane = 0; position < code.length(); position++) {
      Encoding encoding = getEncoding(position);
      int bits = encodeSymbol(encoding, getSymbol(code.charAt(position)));
      for (int bit = 0; bit < encoding.width; bit++) {
        if ((bits >> bit & 1) == 1) {
          planes.add(firstPlane + bit);
        }
      }
      firstPlane += encoding.width;
    }
    return planes.build().toArray();
  }

  /**
   * Passes the marker planes that are 1 for {@code code} to {@code planes}.
   *
   * @param earlierCodes those of the row's earlier slots; all codes are normalized
   */
  public void forEachMarker(String code, List<String> earlierCodes, IntConsumer planes) {
    int maxLength = hasMarkers ? Math.min(code.length(), MAX_MARKED_LENGTH) : 0;
    for (int length = MIN_MARKED_LENGTH; length <= maxLength; length++) {
      boolean isFirst = true;
      for (String earlier : earlierCodes) {
        isFirst &= !earlier.regionMatches(0, code, 0, length);
      }
      if (isFirst) {
        planes.accept(getMarkerPlane(length, getSymbol(code.charAt(0)) % BASE));
      }
    }
  }

  /**
   * Returns whether the code starts with {@code character}, and no earlier code of its row has the
   * same first {@code length} characters. A marker is a copy of the character's low digit, which
   * saves a gate.
   */
  Bit matchMarker(char character, int length, IntFunction<Bit> slot) {
    int symbol = getSymbol(character);
    return slot.apply(symbol / BASE).and(slot.apply(getMarkerPlane(length, symbol % BASE)));
  }

  /** Tests a character against a set, in which bit s stands for symbol s. */
  Bit matchSymbols(long symbols, IntFunction<Bit> slot, int position) {
    if ((symbols >> END & 1) == 1) {
      return matchSymbols(~symbols & ((1L << END) - 1), slot, position).not();
    }
    int firstPlane = getFirstPlane(position);
    IntFunction<Bit> planes = bit -> slot.apply(firstPlane + bit);
    return switch (getEncoding(position)) {
      case ONE_HOT -> matchDigitPairs(symbols, BASE, planes, digit -> planes.apply(BASE + digit));
      case BINARY ->
          matchDigitPairs(
              symbols,
              BASE,
              digit -> matchBinary(digit + 1, planes, 0, BINARY_DIGIT_WIDTH),
              digit -> matchBinary(digit + 1, planes, BINARY_DIGIT_WIDTH, BINARY_DIGIT_WIDTH));
      case DECIMAL ->
          matchDigits(symbols & ((1 << DECIMAL_DIGIT_COUNT) - 1), planes)
              .xor(matchLetters(symbols >> DECIMAL_DIGIT_COUNT, planes));
    };
  }

  /** The bits past the slot's spelling are 0 in every code that fits it. */
  Bit matchSpelling(List<Boolean> bits, IntFunction<Bit> slot) {
    return Bit.andAll(
        IntStream.range(0, bits.size())
            .mapToObj(bit ->
                (bit < SPELLING_WIDTH * spellingLength
                        ? slot.apply(getFirstPlane(codeLength) + bit)
                        : Bit.ZERO)
                    .xor(Bit.constant(!bits.get(bit))))
            .toList());
  }

  static List<Boolean> encodeSpelling(String code) {
    List<Boolean> bits = new ArrayList<>();
    code.chars()
        .forEach(character -> {
          bits.add(Character.isLowerCase(character) || character == '-');
          bits.add(!Character.isLetterOrDigit(character));
        });
    return bits;
  }

  static int getSymbol(char character) {
    return Character.digit(character, SYMBOL_COUNT);
  }

  private Encoding getEncoding(int position) {
    if (hasMarkers && position > 0 && position < MAX_MARKED_LENGTH) {
      return Encoding.DECIMAL;
    }
    return position < ONE_HOT_LENGTH ? Encoding.ONE_HOT : Encoding.BINARY;
  }

  /** Returns the first plane of the normalized code's character at {@code position}. */
  private int getFirstPlane(int position) {
    int plane = 0;
    for (int earlier = 0; earlier < position; earlier++) {
      plane += getEncoding(earlier).width;
    }
    return plane;
  }

  private int getMarkerPlane(int length, int digit) {
    return getFirstPlane(codeLength)
        + SPELLING_WIDTH * spellingLength
        + (length - MIN_MARKED_LENGTH) * BASE
        + digit;
  }

  private static int encodeSymbol(Encoding encoding, int symbol) {
    return switch (encoding) {
      case ONE_HOT -> 1 << (symbol / BASE) | 1 << (BASE + symbol % BASE);
      case BINARY -> (symbol / BASE + 1) | (symbol % BASE + 1) << BINARY_DIGIT_WIDTH;
      case DECIMAL ->
          symbol < DECIMAL_DIGIT_COUNT
              ? 1 << symbol
              : (2 * (symbol - DECIMAL_DIGIT_COUNT) + 1) << DECIMAL_DIGIT_COUNT;
    };
  }

  /** Bit i of {@code letters} stands for the i-th letter. */
  private static Bit matchLetters(long letters, IntFunction<Bit> planes) {
    if (letters == 0) {
      return Bit.ZERO;
    }
    Bit isLetter = planes.apply(DECIMAL_DIGIT_COUNT);
    int lowPlane = DECIMAL_DIGIT_COUNT + 1;
    int highWidth = LETTER_WIDTH - BINARY_DIGIT_WIDTH;
    return Long.bitCount(letters) == SYMBOL_COUNT - DECIMAL_DIGIT_COUNT
        ? isLetter
        : matchDigitPairs(
            letters,
            1 << BINARY_DIGIT_WIDTH,
            digit ->
                matchBinary(digit, planes, lowPlane + BINARY_DIGIT_WIDTH, highWidth).and(isLetter),
            digit -> matchBinary(digit, planes, lowPlane, BINARY_DIGIT_WIDTH));
  }

  /** Tests a number of two digits against a set. Without a number, no high digit matches. */
  private static Bit matchDigitPairs(
      long numbers, int base, IntFunction<Bit> highDigits, IntFunction<Bit> lowDigits) {
    long allDigits = (1L << base) - 1;
    Map<Long, Long> highDigitsByLowDigits = new LinkedHashMap<>();
    for (int high = 0; high < base; high++) {
      highDigitsByLowDigits.merge(numbers >> (high * base) & allDigits, 1L << high, Long::sum);
    }
    highDigitsByLowDigits.remove(0L);
    Bit match = Bit.ZERO;
    for (var entry : highDigitsByLowDigits.entrySet()) {
      Bit low = entry.getKey() == allDigits ? Bit.ONE : matchDigits(entry.getKey(), lowDigits);
      match = match.xor(matchDigits(entry.getValue(), highDigits).and(low));
    }
    return match;
  }

  private static Bit matchDigits(long digits, IntFunction<Bit> matchDigit) {
    Bit match = Bit.ZERO;
    for (long rest = digits; rest != 0; rest &= rest - 1) {
      match = match.xor(matchDigit.apply(Long.numberOfTrailingZeros(rest)));
    }
    return match;
  }

  private static Bit matchBinary(int value, IntFunction<Bit> planes, int firstPlane, int width) {
    return Bit.andAll(
        IntStream.range(0, width)
            .mapToObj(
                bit -> planes.apply(firstPlane + bit).xor(Bit.constant((value >> bit & 1) == 0)))
            .toList());
  }
}
