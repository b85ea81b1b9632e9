package org.ruvale.mpc.noise;

import static org.ruvale.mpc.noise.GaussianTable.DIGIT_BITS;
import static org.ruvale.mpc.noise.GaussianTable.DIGIT_COUNT;
import static org.ruvale.mpc.noise.GaussianTable.RADIX;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.noise.NoiseKeys.RandomBits;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;

/**
 * Samples {@link GaussianTable}s on shares, in eight rounds. The circuits are the same for all
 * tables: a table enters only through maps that are linear, and so apply to each share.
 */
final class TableSampler {
  /** The bits of a magnitude from 0 to 64. */
  private static final int MAGNITUDE_BITS = 7;

  private static final List<SharedCircuit> DECODERS =
      IntStream.range(0, Party.COUNT).mapToObj(TableSampler::compileDecoder).toList();
  private static final List<SharedCircuit> COMPARATORS =
      IntStream.range(0, Party.COUNT).mapToObj(TableSampler::compileComparator).toList();

  /** The comparison of some digits of a uniform number with those of a threshold. */
  private record Comparison(Bit isLess, Bit isEqual) {}

  private TableSampler() {}

  /** Returns an additive share of one sample of each table. */
  static long[] sampleTables(Party party, GaussianTable[] tables, RandomBits randomBits) {
    int wordCount = Math.ceilDiv(tables.length, Long.SIZE);
    List<Integer> wordCounts = new ArrayList<>(List.of(wordCount));
    wordCounts.addAll(Collections.nCopies(DIGIT_BITS, DIGIT_COUNT * wordCount));
    List<SharedPlane> planes = randomBits.drawPlanes(party, wordCounts);
    return sampleTables(party, tables, planes.subList(1, planes.size()), planes.getFirst());
  }

  /**
   * Returns additive shares of the samples that these random bits select.
   *
   * @param uniformBits the bits of a digit of a uniform number, in the lanes (digit, sample)
   */
  static long[] sampleTables(
      Party party, GaussianTable[] tables, List<SharedPlane> uniformBits, SharedPlane signs) {
    List<SharedPlane> oneHot =
        DECODERS
            .get(party.getIndex())
            .evaluate(party, uniformBits, DIGIT_COUNT * signs.own().length);
    // The lanes are (sample, threshold), so one word has all comparisons of a sample.
    List<SharedPlane> comparisons = new ArrayList<>();
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      comparisons.add(selectMasks(oneHot, digit, tables, GaussianTable::lessMasks));
      comparisons.add(selectMasks(oneHot, digit, tables, GaussianTable::equalMasks));
    }
    SharedPlane unary =
        COMPARATORS.get(party.getIndex()).evaluate(party, comparisons, tables.length).getFirst();
    return convertToSigned(party, unary, signs);
  }

  /** Returns, for each sample, its table's mask at the secret value of {@code digit}. */
  private static SharedPlane selectMasks(
      List<SharedPlane> oneHot,
      int digit,
      GaussianTable[] tables,
      Function<GaussianTable, long[]> getMasks) {
    int firstLane = digit * Math.ceilDiv(tables.length, Long.SIZE) * Long.SIZE;
    SharedPlane selected = SharedPlane.allocate(tables.length);
    for (int sample = 0; sample < tables.length; sample++) {
      long[] masks = getMasks.apply(tables[sample]);
      for (int value = 0; value < RADIX; value++) {
        long mask = masks[digit * RADIX + value];
        SharedPlane isValue = oneHot.get(value);
        selected.own()[sample] ^= mask & -RingConversion.getBit(isValue.own(), firstLane + sample);
        selected.previous()[sample] ^=
            mask & -RingConversion.getBit(isValue.previous(), firstLane + sample);
      }
    }
    return selected;
  }

  /** Inverting a magnitude m gives 127 - m, so a negative sample is that inverse minus 127. */
  private static long[] convertToSigned(Party party, SharedPlane unary, SharedPlane signs) {
    int sampleCount = unary.own().length;
    List<SharedPlane> digits =
        IntStream.range(0, MAGNITUDE_BITS)
            .mapToObj(bit ->
                new SharedPlane(
                    extractBit(unary.own(), bit, signs.own()),
                    extractBit(unary.previous(), bit, signs.previous())))
            .toList();
    long[] samples = RingConversion.convertToRing(party, 0, digits, sampleCount);
    long[] isNegative = RingConversion.convertToRing(party, 0, List.of(signs), sampleCount);
    Arrays.setAll(samples, i -> samples[i] - ((1 << MAGNITUDE_BITS) - 1) * isNegative[i]);
    return samples;
  }

  /**
   * Returns a bit of each unary number XOR its sign. That bit changes at each multiple of 2^bit.
   */
  private static long[] extractBit(long[] unary, int bit, long[] signs) {
    long multiples = 0;
    for (int value = 1 << bit; value <= Long.SIZE; value += 1 << bit) {
      multiples |= 1L << (value - 1);
    }
    long[] plane = signs.clone();
    for (int sample = 0; sample < unary.length; sample++) {
      plane[sample / Long.SIZE] ^= (Long.bitCount(unary[sample] & multiples) & 1L) << sample;
    }
    return plane;
  }

  private static SharedCircuit compileDecoder(int partyIndex) {
    BitVector digit = BitVector.input(DIGIT_BITS);
    List<Bit> lowLevels = digit.resize(DIGIT_BITS / 2).decode(Bit.ONE, 1 << (DIGIT_BITS / 2));
    List<Bit> oneHot = new ArrayList<>();
    for (Bit highLevel : digit.shiftRight(DIGIT_BITS / 2).decode(Bit.ONE, 1 << (DIGIT_BITS / 2))) {
      // Exactly one low level is set, so the last product follows from the others.
      List<Bit> products = lowLevels.stream().skip(1).map(highLevel::and).toList();
      oneHot.add(products.stream().reduce(highLevel, Bit::xor));
      oneHot.addAll(products);
    }
    return new SharedCircuit(partyIndex, digit.bits(), oneHot);
  }

  /** Its inputs are the comparison of each digit, the least significant first. */
  private static SharedCircuit compileComparator(int partyIndex) {
    List<Bit> inputs = BitVector.input(2 * DIGIT_COUNT).bits();
    return new SharedCircuit(partyIndex, inputs, List.of(mergeComparisons(inputs).isLess));
  }

  private static Comparison mergeComparisons(List<Bit> digits) {
    if (digits.size() == 2) {
      return new Comparison(digits.getFirst(), digits.getLast());
    }
    Comparison low = mergeComparisons(digits.subList(0, digits.size() / 2));
    Comparison high = mergeComparisons(digits.subList(digits.size() / 2, digits.size()));
    return new Comparison(
        high.isLess.xor(high.isEqual.and(low.isLess)), high.isEqual.and(low.isEqual));
  }
}
