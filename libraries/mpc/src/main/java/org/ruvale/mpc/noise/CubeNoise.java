package org.ruvale.mpc.noise;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;

/**
 * Samples integer vectors on shares for the K-norm mechanism in the maximum norm.
 *
 * <p>In d dimensions, r is the sum of d + 1 geometric variables, so P(r) is proportional to {@code
 * (r + 1) ... (r + d) exp(-r / scale)}. Coordinate j, from 1, is uniform on the r + j integers
 * around 0, which cancels that product. So P(x) is proportional to {@code exp(-m / scale)}, where m
 * is the smallest r whose box contains x. Moving each coordinate by at most s changes m by at most
 * 2s, which costs an epsilon of {@code 2s / scale}.
 *
 * <p>A coordinate's total variation distance from that distribution is below 2^-96.
 */
public final class CubeNoise {
  private static final int UNIFORM_BITS = 160;
  private static final Map<Integer, SharedCircuit> SCALERS_BY_PARTY = new ConcurrentHashMap<>();

  /** One vector; its coordinates have a variance of {@code (d + 1)(d + 2) scale^2 / 12}. */
  public record Cube(int dimension, double scale) {}

  private CubeNoise() {}

  /**
   * Returns additive shares modulo 2^64 of one sample of each cube, concatenated. The samples are a
   * function of {@code noiseKeys} and {@code cubes} alone.
   */
  public static long[] sample(Party party, NoiseKeys noiseKeys, List<Cube> cubes) {
    long[] sideShares = sampleSides(party, noiseKeys.deriveKeys("sides"), cubes);
    List<SharedPlane> sides = RingConversion.convertToPlanes(party, sideShares);
    int wordCount = Math.ceilDiv(sideShares.length, Long.SIZE);
    List<SharedPlane> inputs = new ArrayList<>(sides);
    inputs.addAll(
        noiseKeys
            .deriveKeys("coordinates")
            .openStream()
            .drawPlanes(party, Collections.nCopies(UNIFORM_BITS, wordCount)));
    List<SharedPlane> positions =
        SCALERS_BY_PARTY
            .computeIfAbsent(party.getIndex(), CubeNoise::compileScaler)
            .evaluate(party, inputs, wordCount);
    long[] samples = RingConversion.convertToRing(party, 0, positions, sideShares.length);
    long[] centres =
        RingConversion.convertToRing(party, 0, sides.subList(1, Long.SIZE), sideShares.length);
    Arrays.setAll(samples, index -> samples[index] - centres[index]);
    return samples;
  }

  /** Returns additive shares of r + j for each coordinate j of each cube. */
  private static long[] sampleSides(Party party, NoiseKeys keys, List<Cube> cubes) {
    double[] scales =
        cubes.stream()
            .flatMapToDouble(x -> DoubleStream.generate(x::scale).limit(x.dimension + 1L))
            .toArray();
    long[] addends = DiscreteLaplace.sampleGeometric(party, keys, scales);
    LongStream.Builder sides = LongStream.builder();
    int offset = 0;
    for (Cube cube : cubes) {
      long share = Arrays.stream(addends, offset, offset + cube.dimension + 1).sum();
      offset += cube.dimension + 1;
      for (int coordinate = 1; coordinate <= cube.dimension; coordinate++) {
        sides.add(share + (party.getIndex() == 0 ? coordinate : 0));
      }
    }
    return sides.build().toArray();
  }

  /**
   * Compiles {@code side * uniform / 2^UNIFORM_BITS} as a Wallace tree, which needs few rounds. An
   * addend's digits are the rows of one wire, because a gate for each would take 25 ms.
   */
  private static SharedCircuit compileScaler(int partyIndex) {
    int width = Long.SIZE + UNIFORM_BITS;
    BitVector inputs = BitVector.input(width);
    Bit uniform = Bit.ZERO;
    for (int bit = 0; bit < UNIFORM_BITS; bit++) {
      uniform =
          uniform.xor(
              inputs
                  .getBit(Long.SIZE + bit)
                  .sumRows(new RowTerms.Builder(width).add(bit, 0).build()));
    }
    Deque<Bit> addends = new ArrayDeque<>();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      addends.add(shiftRows(uniform.and(inputs.getBit(bit)), bit));
    }
    while (addends.size() > 2) {
      Bit first = addends.remove();
      Bit second = addends.remove();
      Bit third = addends.remove();
      addends.add(first.xor(second).xor(third));
      addends.add(shiftRows(Bit.majority(first, second, third), 1));
    }
    BitVector product =
        splitRows(addends.remove()).addInFewRounds(splitRows(addends.remove()), width);
    return new SharedCircuit(partyIndex, inputs.bits(), product.shiftRight(UNIFORM_BITS).bits());
  }

  private static Bit shiftRows(Bit digits, int distance) {
    int rowCount = digits.getRowCount();
    return digits.sumRows(
        new RowTerms.Builder(rowCount).addRun(distance, 0, 0, rowCount - distance).build());
  }

  private static BitVector splitRows(Bit digits) {
    return BitVector.generate(digits.getRowCount(), row -> digits.sliceRows(row, row + 1));
  }
}
