package org.ruvale.mpc.noise;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.mpc.noise.Probabilities.CONTEXT;
import static org.ruvale.mpc.noise.Probabilities.PRECISION_BITS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.noise.NoiseKeys.RandomBits;
import org.ruvale.mpc.party.BitMatrix;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;

/**
 * Samples integers with P(x) proportional to {@code exp(-|x| / scale)}, on shares.
 *
 * <p>A sample is the difference of two geometric variables. The binary digits of a geometric
 * variable are independent coins: digit i is 1 with probability {@code 1 / (1 + exp(2^i / scale))}.
 * A coin compares 128 secret random bits with that probability, and the digits end where it falls
 * below 2^-128. A sample has at most 114 coins, so its total variation distance from the ideal
 * distribution is below 2^-120.
 */
public final class DiscreteLaplace {
  /** The largest scale; its samples have 57 bits. */
  public static final double MAX_SCALE = 1.5e15;

  /** An exponent at which a coin's probability is below 2^-128. */
  private static final BigDecimal MAX_EXPONENT = BigDecimal.valueOf(89);

  private static final int MAX_LANES_PER_PASS = 1 << 18;
  private static final List<SharedCircuit> COMPARATORS =
      IntStream.range(0, Party.COUNT).mapToObj(DiscreteLaplace::compileComparator).toList();

  private static final LoadingCache<Double, List<BigInteger>> THRESHOLDS_BY_SCALE =
      CacheBuilder.newBuilder()
          .maximumSize(1_024)
          .build(CacheLoader.from(DiscreteLaplace::computeThresholds));

  /** A coin that adds {@code weight} to a statistic with probability threshold / 2^128. */
  private record Coin(int statistic, long weight, BigInteger threshold) {}

  private DiscreteLaplace() {}

  /**
   * Returns additive shares modulo 2^64 of independent samples, at {@code [statistic][cell]}. The
   * samples are a function of {@code noiseKeys}, {@code scales} and {@code cellCount} alone.
   *
   * @param noiseKeys keys for this one set of statistics; each party lacks one of the three keys
   */
  public static long[][] sample(Party party, NoiseKeys noiseKeys, double[] scales, int cellCount) {
    return sumGeometrics(party, noiseKeys, scales, cellCount, 1, -1);
  }

  /**
   * Returns additive shares of one non-negative sample with P(x) proportional to {@code exp(-x /
   * scale)} for each scale.
   */
  static long[] sampleGeometric(Party party, NoiseKeys noiseKeys, double[] scales) {
    return Arrays.stream(sumGeometrics(party, noiseKeys, scales, 1, 1))
        .mapToLong(x -> x[0])
        .toArray();
  }

  private static long[][] sumGeometrics(
      Party party, NoiseKeys noiseKeys, double[] scales, int cellCount, long... signs) {

    List<Coin> coins = new ArrayList<>();
    for (int statistic = 0; statistic < scales.length; statistic++) {
      List<BigInteger> thresholds = THRESHOLDS_BY_SCALE.getUnchecked(scales[statistic]);
      for (int digit = 0; digit < thresholds.size(); digit++) {
        for (long sign : signs) {
          coins.add(new Coin(statistic, sign << digit, thresholds.get(digit)));
        }
      }
    }
    RandomBits randomBits = noiseKeys.openStream();
    long[][] samples = new long[scales.length][cellCount];
    for (List<Coin> pass : Lists.partition(coins, Math.max(1, MAX_LANES_PER_PASS / cellCount))) {
      long[] outcomes = tossCoins(party, pass, cellCount, randomBits);
      for (int lane = 0; lane < outcomes.length; lane++) {
        Coin coin = pass.get(lane / cellCount);
        samples[coin.statistic()][lane % cellCount] += coin.weight() * outcomes[lane];
      }
    }
    return samples;
  }

  /** Returns each digit's probability times 2^128, rounded down. */
  static List<BigInteger> computeThresholds(double scale) {
    checkArgument(scale > 0 && scale <= MAX_SCALE, "scale %s is outside (0, %s]", scale, MAX_SCALE);
    List<BigInteger> thresholds = new ArrayList<>();
    BigDecimal exponent = BigDecimal.ONE.divide(new BigDecimal(scale), CONTEXT);
    BigDecimal power = Probabilities.computeExponential(exponent.min(MAX_EXPONENT));
    while (exponent.compareTo(MAX_EXPONENT) < 0) {
      thresholds.add(Probabilities.toThreshold(BigDecimal.ONE, BigDecimal.ONE.add(power)));
      exponent = exponent.add(exponent);
      power = power.multiply(power, CONTEXT);
    }
    return thresholds;
  }

  /** Returns additive shares of the outcomes, in (coin, cell) order. */
  private static long[] tossCoins(
      Party party, List<Coin> coins, int cellCount, RandomBits randomBits) {
    int laneCount = coins.size() * cellCount;
    int wordCount = Math.ceilDiv(laneCount, Long.SIZE);
    Iterator<SharedPlane> randomPlanes =
        randomBits.drawPlanes(party, Collections.nCopies(PRECISION_BITS, wordCount)).iterator();
    List<SharedPlane> inputs = new ArrayList<>();
    for (int shift = 0; shift < PRECISION_BITS; shift += Long.SIZE) {
      long[] thresholds = new long[laneCount];
      for (int coin = 0; coin < coins.size(); coin++) {
        long word = coins.get(coin).threshold().shiftRight(shift).longValue();
        Arrays.fill(thresholds, coin * cellCount, (coin + 1) * cellCount, word);
      }
      for (long[] threshold : BitMatrix.convertToPlanes(thresholds)) {
        inputs.add(randomPlanes.next());
        inputs.add(SharedPlane.wrapPublic(threshold));
      }
    }
    List<SharedPlane> outcomes =
        COMPARATORS.get(party.getIndex()).evaluate(party, inputs, wordCount);
    return RingConversion.convertToRing(party, 0, outcomes, laneCount);
  }

  private static SharedCircuit compileComparator(int partyIndex) {
    BitVector random = BitVector.input(PRECISION_BITS);
    BitVector threshold = BitVector.generate(PRECISION_BITS, bit -> Bit.publicInput(1));
    List<Bit> inputs = new ArrayList<>();
    for (int bit = 0; bit < PRECISION_BITS; bit++) {
      inputs.add(random.getBit(bit));
      inputs.add(threshold.getBit(bit));
    }
    return new SharedCircuit(partyIndex, inputs, List.of(random.lessThanInFewRounds(threshold)));
  }
}
